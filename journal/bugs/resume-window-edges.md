# A limit: a queue of over a minute breaks a session

**Found by** a lab run with a deep queue.

**Symptom.** A link that falls from 8 Mbit/s to 32 kbit/s behind a queue of 100 s breaks the session, 40-47 s after the last byte. At 1 kbit/s for 80 s
it is 54 s after the last byte. Two violations of P1 in a run at full size were never diagnosed. [Outages of just under a minute](resume-grace-too-short.md) and
[a pause](paused-client-keeps-dead-paths.md) have their own files.

**Cause.** The client must report a break within 65 s of the last exchange in both directions. Behind the deep queue no reply arrives for longer,
although old data does. In a run of 140 s, the last path became suspect 13 s after the change, and a front next answered 118 s after it.

**Fix.** None. Until the queue has drained, the client receives the same packets as it would with its uplink cut, so any rule that saves this session
misses the 65 s in that case. Counting one-way data as connectivity would not be enough either. The relays' ICE checks wait in the same queue, so the carriers end
within about 40 s, in a browser sooner, and the bridge's window ends before a front can be reached. The sender cannot prevent the queue: the data in flight at
the old rate takes over a minute at the new one.

We ran the test's case twice, once with the uplink also cut at the change. The client received the same 394 packets at the same times, and the first difference came after 100.8 s.
No fix is left that keeps the 65 s.

**Test.** `TestQueueOfOverAMinuteLooksLikeACutUplink` runs both cases and requires equal counters and end times. The standby does not change the argument: its packets wait in the same queue.
