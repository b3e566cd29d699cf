# After a freeze, a Chromium relay sent nothing

**Found by** an independent tester of volunteer relays.

**Symptom.** After a SIGSTOP of 42 s, with a round trip of 300 ms, the page showed four connections and sent only SACKs for about as long again. Without the standby
2, 4 and 4 of 4 chats broke. An outage of the same length broke none, and neither did 0.3.2.

**Cause.** Inferred from `bufferedAmount`, and not traced in dcSCTP: a SACK that waited in the socket is a round-trip sample as long as the freeze. What the browser sends
before ICE is writable again is lost and fills its window. The client restarted the association only after the timeout, which was now 40 s.

**Fix.** The client also restarts it when the first packet after its own datagram comes 3 s later than a round trip, unless the uplink is throttled.
Silence alone is no sign, since an idle carrier is silent. The tester's script then broke 0 of 16 chats in four runs, and 3 of 4 with 0.4.0.

**Cost.** If the last datagram before an idle period is lost, the association restarts without need.

**Test.** `TestFreezeOfBrowserCausesRestart`.
