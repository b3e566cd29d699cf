# One line of a public list sent all IPv4 around the tunnel

**Found by** an independent tester of direct routes.

**Symptom.** With `::ffff:0:0/96` in the list, every public IPv4 site saw the user's address under `--tun` (3 of 3 runs), while the log said that all traffic
but the direct routes was tunneled. The line is in IANA's registry, and so in lists of "private and reserved ranges". A cut line, `198.18.4.0/1`, covered half of IPv4.

**Cause.** The parser unmapped both ends of a range, which gave 0.0.0.0-255.255.255.255. It masked host bits at any prefix length.

**Fix.** The whole mapped block stays an IPv6 range, and matches nothing. A prefix with host bits that is shorter than /8, or /16 in IPv6, covers only its address.
The page refuses to save it, and a start logs its line. The error for a bad line also omits a URL's user and password.

An independent tester of the operator's tools then found the same mistake in the deny list, where that line reset every IPv4 stream on every bridge. The list of trusted proxies had it too.
Both now use `netpolicy.UnmapPrefix`.

**Options.** Unmapping no range would change saved lists with `::ffff:10.0.0.0/104`. Refusing host bits would refuse `192.168.1.77/24`, which people copy from
their interface, and a saved list must still open. A cut line without host bits, such as `192.0.0.0/2`, looks the same as an intended one.

**Test.** `TestMappedPrefixCoversNoIPv4Address`, `TestCutPrefixCoversOneAddressAndCannotBeSaved`, `TestBadLineOmitsCredentials`,
`TestMappedBlockDeniesNoIPv4Address`, `TestMappedBlockTrustsNoIPv4Address`.

**Cost.** A saved `10.1.2.3/0` no longer covers everything.
