# Lost fragments and unread flows stopped all UDP of a session

**Found by** an independent test of the session layer.

**Symptom.** With 48 flows of 1,250-byte datagrams and 2% loss, no flow of the session got a datagram after 15 s. Ten sockets that were never read did
the same without loss.

**Cause.** All flows share 2 MiB, and a full total refused the new datagram. Nothing freed the total: an incomplete datagram stayed until its flow had
eight of them, and an unread one until it was read.

**Fix.** Incomplete datagrams expire 2-4 s after their last fragment. When the session's total or the node's budget is reached, every flow is reduced
to half of the mean, oldest datagram first. That frees half at once, so a peer cannot cause a pass over all streams with each packet. Expiry alone
would not have helped against unread flows.

**Test.** `TestIncompleteDatagramsStopNoFlowAndExpire`, `TestUnreadFlowsStopNoOtherFlow`.
