# A UDP flow that only received was ended before idle ones

**Found by** an independent test of the TUN device.

**Symptom.** A subscribed stream stopped after 300 other sockets had each sent one datagram.

**Cause.** Only sending moved a flow up in the list of recently used ones.

**Fix.** Receiving does too.

**Test.** `TestReceivingFlowOutlastsIdleOnes`.
