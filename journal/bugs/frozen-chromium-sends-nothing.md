# After a freeze, a Chromium relay sent nothing

**Found by** an independent tester of volunteer relays.

**Symptom.** After a SIGSTOP of 42 s, with a round trip of 300 ms, the page showed four connections and sent only SACKs for about as long again. Without the standby
2, 4 and 4 of 4 chats broke. An outage of the same length broke none, and neither did 0.3.2.

**Cause.** Inferred from `bufferedAmount`, and not traced in dcSCTP: a SACK that waited in the socket is a round-trip sample as long as the freeze. What the browser sends
before ICE is writable again is lost and fills its window. The client restarted the association only after the timeout, which was now 40 s.

**Fix.** The client also restarts it when the first packet after its own datagram comes 3 s later than a round trip, unless the uplink is throttled.
Silence alone is no sign, since an idle carrier is silent. The tester's script then broke 0 of 16 chats in four runs, and 3 of 4 with 0.4.0.

**Cost.** If the last datagram before an idle period is lost, the association restarts without need.
An independent tester compared real Chromium relays on a loaded host, with 6 Mbit/s and the same loss each way:

| Round trip, loss | Download in kB/s, 0.4.0 | Now |
|---|---|---|
| 200 ms, 5% | 606, 604, 606 | 579, 605, 598 |
| 300 ms, 10% | 226 to 505, median 417 of 8 | 226 to 518, median 422 of 8 |
| 600 ms, 15% | 5 to 402, median 120 of 5 | 27 to 329, median 269 of 5 |

At 300 ms and 10%, the median page of 300 kB after 4 s of idle time took 2.3 s with 0.4.0, 2.7 s now, and 2.4 s with only this fix removed (28 pages each).
Twelve pages beside starting browsers took 2.7 s with 0.4.0 and 4.5 s now. So the needless restarts may cost a page a few tenths of a second on such a link.

**Test.** `TestFreezeOfBrowserCausesRestart`.
