# A paced guess can collide with an ordinary check

**Found by** an independent test of [port prediction](missed-port-prediction.md): with relays behind `port-collision` routers, 2 of 220 clients stayed unserved.

**Cause.** The ordinary checks of a paced attempt start at once and reach the relay's router. If the relay guesses one of their ports before a right one,
the router changes the source port of that guess and of all later ones. The attempt then fails after its full 50 s. This is inferred from the figures below and from captures of predictions.

**Attempt.** Delaying these checks, as a prediction does. Each build ran 360 clients behind blocks of 2,048 ports, with `port-collision` relays, and served all of them in 70 s.

| Ordinary checks | Failed paced attempts |
|---|---|
| At once | 6 of 345 |
| Delayed | 0 of 323 |

**Open.** The delay was not kept. It costs up to 30 s with an open relay that is classed as port-restricted, which `TestPacedAttemptSendsOrdinaryChecksAtOnce` forbids,
and the client cannot tell the two kinds of relay apart. Three quarters of the attempts connect within 5 s, so a delay of that length is an untested compromise.

**Test.** `TestPacedAttemptSendsNoOrdinaryCheckBeforeTheFirstGuess` is expected to fail. It shows the early checks, not the router's reaction.
