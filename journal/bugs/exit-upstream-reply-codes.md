# An upstream proxy's denial or timeout was reported as an unreachable host

**Found by** an independent test of the bridge.

**Symptom.** The proxy's SOCKS5 replies 2 and 6 reached the user as 4.

**Cause.** Only reply 5 was recognized.

**Fix.** Replies 2 and 6 are passed on.

**Test.** `TestUpstreamProxyGetsTheCheckedAddress`.
