# Opening the network could disable sockets that were not bound

**Found by** an independent test of [the fix for bound sockets](tun-reset-discloses-destinations.md), which caused it.

**Symptom.** `reset-tun` without root failed, but disabled the user's connected IPv6 UDP sockets. A client that started while another was still stopping lost such sockets too.

**Cause.** Only the preceding abort tells bound sockets from connected ones, and it needs root. The check for a running client was made once, before up to 2 s of retries.

**Fix.** The reset ends at its first refusal, and repeats that check at each retry. A start between a check and the next step is not excluded.

**Test.** `TestUnprivilegedResetTUNDisablesNoSocket` (tag `lab`). The second case has none; it disabled 13 sockets in 3 of 3 runs, and none in 4 with the fix.
