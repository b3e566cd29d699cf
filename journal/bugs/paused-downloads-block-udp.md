# Paused downloads stopped their user's UDP

**Found by** an independent tester of the bridge's flow control.

**Symptom.** A bridge's buffers were at 75%, and a user had two paused downloads. Of 600 datagrams 18 and 32 were echoed, while a chat went on. Without the downloads all were.

**Cause.** A session above its share got no memory for a datagram. Streams have reserve blocks for that state, and datagrams had none.

**Fix.** A session that queues under 15 KiB of datagrams gets one more, even at the node's limit. Above that it evicts those of its fullest flows, so an unread flow cannot hold the allowance.
Evictions started at 32 KiB before. With that threshold and a smaller allowance, an unread flow would have stopped the others.

**Cost.** Up to 24 KiB for each session beyond the buffers' limit, beside the 16 KiB of its streams.

**Test.** `TestDatagramsContinueWhileTheNodeIsShortOfBuffers`. The tester's case then echoed 600 of 600.
