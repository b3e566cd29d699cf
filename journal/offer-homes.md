# Offer homes and failover

**Problem.** An offer, its relay's poll, the answer and the client's retry can each reach a different node, and any node can
crash or pause between two of them. A match that a relay has answered must survive, without consensus.

The first design held for crashes: a home by rendezvous hash, a relay that posts its answer again every second, and a retry
that waits 1.5 s for that. The unit tests kill a node under all 27 placements of client, home and relay. Pauses broke it in
five ways, all found by the load generator.

| Failure | Cause | Fix |
|---|---|---|
| 13 answered matches lost in a 70 s run with pauses of 1 to 5 s | The client waited at the fallback home. The old home resumed and got the reposts. It passed an answer on only if it did not know the offer, and it did. | Pass on every answer whose offer is not waiting at this node. |
| 613 answers given to clients were cancelled at their relay, on a CPU-starved host | Both homes picked a winner and cancelled the other's. | At first nothing was cancelled for 5 s after any node lost a peer. A kill during a site loss then left 19,000 losers holding slots until their setup deadline. Now a home cancels only its own hand-outs, and refrains only if it is the node that was lost. |
| Refusals without the 1.5 s wait | Fronts repeat the same bytes, so the retry flag is absent. The first guess, to wait only if the lost node had the higher hash, missed offers that a false suspicion had moved to the node that then died. | While membership is unstable, any offer waits before a refusal. It is still matched at once. |
| One match in 70 s, handed out 1.7 s after its offer | The resumed home kept searching for an offer that had moved, and its relay answered after the new home had refused. | The node that moves an offer withdraws it from the old home. That left 1 to 5 a run, where the paused node had received the request itself, so hand-outs are also announced to all nodes. The last one was a hand-out 38 ms after a resume, while links were down; a node now waits 500 ms after a pause. |
| Hand-outs milliseconds before the 5 s deadline | The search ran until the deadline. | No search in the last 1.5 s. The first limit, 500 ms, still lost relays that took that long to answer. |

A partition that leaves all nodes reachable from the fronts lost 3 matches in 30 s: an answer reaches an isolated home on one
post in three. Having an isolated node refuse offers was rejected, because it cannot tell a partition from two dead peers.
The reply now says that the answer is undelivered, and the relay posts it again at once.

A kill during a site loss lost 11 matches whose repost was queued for up to a second, so a refusal now waits 2.5 s. Matching
anew still starts at 1.5 s. The guarantee remains a timed one: on a host that stalled every process for several seconds, up
to 103 offers a run expired before their answers arrived.

Making unflagged offers wait before *matching* was rejected: it adds 1.5 s to a third of all offers just when a site loss and
a node loss coincide.

**Consumed polls.** A poll is used once, so a pool of 8 relays looks empty to the ninth of a burst although 24 slots are free.
The holder counts a consumed poll's other slots as *returning* until the answer arrives anywhere, and offers wait for them.
Counting at the home was rejected, because a third node can then see the holder's count fall before the home's rises.
Letting the count expire after 1 s was rejected, because a pool that had just filled would take 1 s to refuse.

**Hedging.** With 1 s for every kind, about 20% of resumes in the no-spare stall scenario took 1.25 or 2.25 s instead of
0.25 s, because the chosen relay had vanished silently. Resumes now hedge twice at the smoothed answer time plus two
deviations, at least 300 ms, and prefer the newest of three polls.
