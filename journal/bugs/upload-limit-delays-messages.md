# With `session_max_mbit`, requests and messages waited behind a session's uploads

**Found by** following up a report of new streams that waited 16 s behind bulk data.

**Symptom.** With `session_max_mbit = 1`, a chat message took 6.6 s beside 50 uploads and 16.4 s beside 125. A new stream's first request passes the same queue.

**Cause.** The exit reserved each write in one bucket, in order of arrival, so a small write waited for 16 KiB of every upload.

**Fix.** A write of up to 4 KiB passes at once while a second bucket, at a quarter of the rate, has tokens. It is still charged to the first, so the limit holds.
Beside 125 uploads a message now takes at most 0.3 s (load average 100 on 32 cores).

**Wrong guess:** that the session's scheduler delays opens. Beside 8 to 300 transfers in either or both directions, on links of 256 kbit/s or more, the slowest open took 1.9 s.
Two cases were slower, and are unchanged:

- Eight transfers in each direction on a link of 64 and 128 kbit/s with queues of 2 s: mostly 2-4 s, and at most 8.6 s.
- Two hundred streams that each send 200 B/s into 256 kbit/s: 12 s. All of them send small messages, which take equal turns on the overloaded link.

**Cost.** A session's burst can be 16 KiB larger.

**Test.** `TestWaitingUploadsDoNotDelayMessages`, `TestMessagesNeitherExceedTheUploadLimitNorStarveUploads`.
