# One slow name stopped a UDP flow, and a name's address never expired

**Found by** an independent test of the bridge.

**Symptom.** Three datagrams to an unanswered name delayed those to another host by up to 13 s. A flow sent to a name's old address 320 s
after a TTL of 2 s.

**Cause.** The flow's only sending loop resolved names, remembered no failure, and kept a result for ever. Each denied datagram also took a
token of the dial rate.

**Fix.** A name is resolved on its own goroutine, while a bounded number of its datagrams wait. A failure is kept for a second. A name is
resolved again after its TTL unless its host replies, since moving a working QUIC connection would end it. A denied address takes no token.

**Test.** `TestSlowNameDelaysOnlyItsOwnDatagrams`, `TestNameOfSilentPeerIsResolvedAgain`, `TestDeniedAddressTakesNothingFromTheDialRate`.
