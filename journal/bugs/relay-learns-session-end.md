# Limit: a relay can do a little more than delay or drop

**Found by** a code review.

**Symptom.** A relay that repeats an attach signal learns whether its session still exists. It can also edit the list of nodes to avoid, and forge a
close status that blames the bridge.

**Cause.** The owner's denial of a session must differ from its other answers, and anyone can verify its signature.

**Fix.** None. Encrypting the denial to the client needs a new handshake version, and is not enough: a relay can hold an attach back and see later
whether packets answer it. Authenticating the list gains nothing, since the relay picks the ingress node. A forged status costs no more than dropping
(`TestRelaysThatBlameTheBridgeBreakNoStream`). The fourth abuse, [drawing SACKs](sack-amplification.md), is fixed.

**Test.** `TestReplayedCarrierJoinsNothing` and `TestOnlyTheOwnerEndsASession` hold the bound.
