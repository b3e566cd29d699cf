# Beside UDP near `session_max_mbit`, messages wait behind uploads

**Found by** an independent test of the core, in 0.3.1. It is a cost of [the fix for UDP above the limit](udp-exceeds-upload-limit.md).

**Symptom.** At a limit of 1 Mbit/s, beside UDP at about 0.9 Mbit/s and six uploads, a chat that sends every 0.5 s had gaps of 3.4 s.
Without the UDP it had none over 2 s, the smallest that was recorded. With two such flows, a call and accumulating uploads, a gap reached 7.9 s. No byte was lost.

**Cause.** `reserveWrite` lets a small write pass only while the datagrams' bucket is half full. Beside uploads, UDP above four fifths of the limit keeps it empty.
The write then waits for a chunk of 16 KiB from every upload, at a fifth of the limit: 0.65 s for each at 1 Mbit/s.

**Fix.** The report proposed a small guaranteed rate for messages, such as a twentieth of the limit, which needs no spare tokens.
A trial removed the gaps in one run, but a call at 70-78% of the limit then lost up to 3.8% beside continuous small writes, so it was not kept.
The guaranteed rate is now a hundredth of the limit, and comes out of the uploads' fifth instead of the datagrams' bucket, so no call pays for it.

**Test.** `TestUploadsDoNotDelayMessagesBesideDatagramsNearTheLimit`. Its write of 100 bytes waited 3.9 s, and now does not wait.
