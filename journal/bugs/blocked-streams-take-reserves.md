# Blocked streams took the reserve blocks of their session

**Found by** an independent test of the core, for uploads. A code review found the same for downloads.

**Symptom.** With a bridge's buffers 75% full, 24 uploads whose destinations had stopped reading stalled a chat of the same session in both directions.

**Cause.** A session has 16 reserve blocks for streams that keep up. An empty buffer counted as keeping up, but the exit also empties it before it blocks in a socket write.
Likewise a download with everything acknowledged took a block for bytes beyond its closed window.

**Fix.** A reader is busy from a read until it asks again and finds no data. Busy readers get at most half of the reserve blocks, and none of the two guaranteed ones.
Outgoing data gets a block only within the peer's window. Giving busy readers none was tried first: an independent test's rate-limited uploads then paused for up to 1 s, 40 times in 30 s.

**Cost.** Beside eight blocked uploads, those pauses remain.

**Test.** `TestBlockedStreamsTakeNoReserveFromOneThatKeepsUp`, `TestBusyReaderReceivesDataAboveTheShare`.
