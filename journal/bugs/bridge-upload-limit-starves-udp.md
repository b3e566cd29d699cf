# With `session_max_mbit`, an upload dropped all of a session's datagrams

**Found by** an independent test of the bridge.

**Symptom.** Beside one TCP upload, 5 of a call's 750 datagrams arrived.

**Cause.** Streams reserve tokens ahead and so keep the bucket negative, while a datagram needs it positive. The dial rate had the same
fault for new UDP destinations.

**Fix.** Datagrams are admitted by a bucket of their own at the same rate, and then charged to the streams' bucket.

**Test.** `TestWaitingUploadDoesNotStarveDatagrams`.
