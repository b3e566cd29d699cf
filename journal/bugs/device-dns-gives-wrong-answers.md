# The device's DNS merged names, outlived TTLs and hid named servers

**Found by** independent testers of the connectors and of clocks.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Names that differ only in bytes above 127 shared a cache entry. A query for `banK.test` with a KELVIN SIGN made `bank.test` NXDOMAIN (3 of 3) | `strings.ToLower` folds Unicode, and maps each invalid byte to U+FFFD | `lookup.FoldCase`, which the exit uses too. `dns.CanonicalName` would also replace invalid bytes | `TestCacheFoldsOnlyASCIILetters` |
| After the clock stepped back an hour, a name with a TTL of 5 s kept its old address (2 of 2) | The expiry was a wall time, for the sake of sleeping systems | An entry expires when either clock says so. Refusing only a remaining time above the TTL would miss a shorter step | `TestCachedAnswerExpiresByEitherClock` |
| With `optimistic_connect`, `dig @ns1.zone.test` got the exit's empty answer for `+norecurse`, and no zone transfer (3 of 3) | The server's name had a placeholder, which is no public address | The destination is translated first, and the query goes to the name | `TestIterativeQueryReachesTheServerBehindAPlaceholder` |

**Cost.** None.
