# An upgraded connection ended cleanly after 65,536 bytes

**Found by** an independent tester of the connectors.

**Symptom.** Node.js sent an `Upgrade` request with a chunked body, and 1 MB after the 101. The origin read 65,536 bytes and EOF, in 3 of 3 runs, with no fault and no error.

**Cause.** Parsing the last chunk left the input limited to the size of a head. The limit's EOF was forwarded as the application's FIN.

**Fix.** Every copy that runs until a FIN uses `copyUntilClose`, which removes the limit. It has no cost.

**Test.** `TestUpgradeAfterAChunkedBodyCarriesMoreThanAHead`.
