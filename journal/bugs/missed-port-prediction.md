# A missed port prediction left a client without a relay

**Found by** CI: `regression/nat-prediction` served 8 of 9 clients in 2 of 11 suite runs. The logs and relay-side captures of parallel runs showed six causes.

| Cause | Fix | Test |
|---|---|---|
| A link has no probe keys, so since [an earlier fix](removed-probe-voids-address-proof.md) a new client rejected its first address proof. Clients started about 5 s late and apart, and the spares of the first took the slots of the last | Any proof passes until the first directory | `TestFirstOfferFromALinkHasGuesses` |
| After a miss the client gave up at 8 s, and the relay held the only slot until 15 s. After a late handshake it held it for 45 s, which failed `nat-port-mapping-lost` once on an overloaded host | The client withdraws the offer | `TestMissedPredictionWithdrawsItsOffer`, `TestFailedHandshakeWithdrawsItsOffer` |
| A prediction in a block of 2,048 leaves about 40 mappings for a paced retry. Each refused offer took two | A refused paced offer is sent again, and counts once | `TestRefusedPacedOfferKeepsItsMappings`, `TestRepeatedOfferCountsOnceAgainstTheBudget` |
| The offer's ordinary checks reached the relay's `port-collision` router. A guess at one of their ports got another source port, and Linux kept that port for all later guesses: 29 of 57 such collisions | These checks wait until the burst is resent | `TestOrdinaryChecksFollowTheExpectedGuesses` |
| The resent burst did the same to a right guess that came late: the other 28 | The first third of a sequence is resent only after the last guess | `TestFirstMappingsOfASequenceAreResentAfterTheLastGuess` |
| Under load a busy counter was taken for a small block, probably because samples left out of order | Three inverted pairs are allowed within 256 ports | `TestDelayedRequestLeavesABusyCounterSequential` |

Eight runs at a time on five cores, beside varying other load:

| Figure | Before | After |
|---|---|---|
| Failed runs | 9 of 112, of which 7 were around a load average of 190 | 0 of 126 while the last fixes were added; 0 of 45 with all, three at a time |
| Unconnected predictions, 300 flows/s, all relays behind `port-collision` routers | 36 of 347 | 5 of 325, without the last fix |

**Wrong guess.** The broker's ranks were not at fault. It takes a connected spare back within seconds.

**Cost.** One more request after a miss or a failed handshake. A relay that is wrongly port-restricted connects after a guess, about 1 s later.
Delaying the checks of paced attempts too cost such a pair up to 30 s, so those are not delayed.
Behind a sequential NAT more than six hops away, a third of the mappings opens 3 s later.

**Left.** Guessing stays a matter of chance. A block of 2,048 misses 1% of first attempts, and 6 to 14% at a `port-collision` router. Ten paced retries then took 1 to 13 s, and an eleventh
waited 16 s because a relay runs one at a time. A spare's prediction that misses holds its slot for 8 s, and cannot be taken back.
Clients behind a busy sequential NAT that is over six hops away needed [a further fix](budget-narrows-prediction-retry.md).
