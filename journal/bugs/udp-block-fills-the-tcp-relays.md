# A block of UDP demotes and fills the relays with TCP

**Found by** an independent tester of matching and signaling.

**Symptom.** A censor dropped UDP from relays and passed STUN. Of twelve users behind symmetric NATs, 4 had one of 16 slots 22 s after the last start. No relay counted for TCP any more, and a later user got no spare beside 14 free slots.

**Causes.**

1. Failures over UDP lowered a relay's class, which took it out of its group with TCP.
2. They lowered its grade, which kept it from new sessions and spares over TCP.
3. The client listed it as failed, and a spare never gets such a relay.
4. A client makes three attempts over UDP before and beside its first over TCP, and each holds a slot for 15 s.

**Fix, for the first three.** Such a relay keeps its group. An offer for TCP may use every grade, the worst last. A spare over TCP avoids only relays that failed over TCP. All four relays now count, and the later user has its spare after 13 s.

**The fourth** left 5 of the 12 users with a relay at that time. A client that is refused cannot learn that UDP is blocked, so it never asked for TCP, and each slot that it got was lost for another 15 s.

I tried to put an offer for UDP after those for TCP from its second failure in a row. It also gave 5 of 12, since the slots are taken before any offer for TCP waits, and it would cost an ordinary client its position. It was taken out.

A client now withdraws all but its newest silent attempt once TCP works. That alone gave 5, 5 and 6 of 12. It also asks for TCP if its second attempt is refused, which gave 8 of 12 in one run.

**Still open.** The other users never get an attempt over UDP, although slots for TCP are free, and so have no evidence. Asking for TCP after every refusal would give those few slots to users whose UDP works.

**Test.** `TestFailuresOverUDPLeaveATCPRelayToOffersForTCP`, `TestSpareOverTCPAvoidsOnlyTheRelaysThatFailedOverTCP`. `TestLaunchHoldsOneSlotForUDPIfOnlySTUNPasses`, `TestClientThatIsRefusedAfterOneSilentAttemptAsksForTCP`.
The open case is `TestClientThatIsRefusedEveryMatchOverUDPAsksForTCP`, which is expected to fail.
