# UDP at `session_max_mbit` exceeded the limit and left uploads in debt

**Found by** an independent test of [the fix for small writes](upload-limit-delays-messages.md), which made an older fault worse.

**Symptom.** Beside UDP at the full rate, a session sent 1.22 times its limit. After four minutes of that, an upload of 30 kB waited 52 s.

**Cause.** Datagrams passed at the full rate and small writes at a further quarter. Both were charged to the streams' bucket, whose debt grew without a bound.

**Fix.** While that bucket is in debt, datagrams and small writes together get four fifths of the rate. The session then sent 1.00 times its limit and the upload took 0.1 s, in one run.
At first small writes were charged to the datagrams' bucket even when it was empty, so a call at 70% of the limit lost 18%. Such writes now wait with the uploads.

**Cost.** A call that needs over four fifths of the limit loses datagrams beside an upload.
Beside a call and eight uploads at 1 Mbit/s, a message waits up to 5 s instead of 1 s.

**Test.** `TestDatagramsAtTheUploadLimitLeaveNoDebt`, `TestMessagesDoNotDisplaceDatagrams`.
