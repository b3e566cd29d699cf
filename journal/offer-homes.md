# Offer homes and failover

This design was replaced by the one in [offer-failover.md](offer-failover.md). A home is now called a coordinator.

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

## P7 by construction, not by timing alone

The fixes above each closed one observed case. Full-size runs still lost 3 offers in partitions and 11 in a site loss with a
kill, and a run with real clients lost 522. A seeded simulation on a virtual clock (`faults_test.go`: kills, five kinds of cut,
a third of first replies lost, relays that take 0.1, 1.2 and 2 s) shows in a second what took a 200 s run, and a trace per offer
gave each cause. It also confirmed that a delivered answer could be cancelled, in about 1 seed of 100.

| Failure | Cause | Fix |
|---|---|---|
| 522 answered offers refused as `overloaded` just after a kill | Admission sheds before it opens a request, so it could not know a repeat | Every hand-out is announced with 8 bytes of the offer's claim, which retries share. Such a request is admitted, and refused after opening if its offer ID differs, so that the claim buys nothing else |
| A relay that takes 2 s lost an offer handed out at 3.5 s | The 5 s deadline counted from the offer's arrival. The generator's check exempted such relays | A refusal waits 3.5 s after the last hand-out. The worst case is 7 s, and one silent relay in an empty pool costs 3.5 s instead of 5 |
| Lost reply, then a retry on the other side of a partition | The first home called each repost accepted, so it reached the retry one time in three | From its third post an answer is spread over all sides, up to 40 posts. Spreading from the first post was rejected: with one node dead it would cost that for every match |
| 5 of 60 seeds: a retry joined the abandoned offer at its first home, and was refused with it | The join kept the old deadline | A retry restarts the offer's clock, and a home stops handing out once all its requests are on lost peers |
| A refusal repeated from memory although another home had since matched the offer | | An announcement erases it |
| An answer sent into a link that had just been cut | The verdict timed out, which the relay read as accepted | It counts as undelivered |
| Cancelled and delivered | One home cancelled a loser while a repost took the same answer to a second home | See below |
| The simulation hung at one virtual instant | A denied claim brings a heartbeat, which woke waiting offers, which claimed again. On a real network this was a busy loop at one round trip per turn | A heartbeat wakes offers only if its counts changed |

**Cancelling.** No node can know what the other side of a partition has delivered, but the relay knows how often it has posted. The
first version let the broker cancel only a first post. It failed 3 of 500 seeds: a first post sat in a cut link while the second was
delivered. The relay now voids the cancellation if it has posted again by then, and never posts a cancelled answer. A whole cluster
cancels unconditionally, so that a slow front does not leave losers holding slots. A poll's reply waits for the verdicts on its
answers; before, a poll that was matched again at once dropped them. 600 seeds then passed, and 1,198 of another
1,200. In those two, several posts in a row missed the home, which now waits the whole 7 s while a node is missing.

**Overload at size.** `broker-faults-overload` kills nodes that are shedding 5,000 offers a second. It lost 1,403 answered offers
before the announcements, and 1 with them: handed out as its node was killed. Waiting for the peers to acknowledge each announcement
would add a round trip to every match, so queues instead stop shedding for 1 s after a node is lost.

What remains: a request that a front duplicates to two homes, and a repeat that is shed before the node has read either the
announcement or the end of its link.

**Hedges under overload.** With a starved generator every answer took over 1 s, so each offer went to four relays: 300,000 hand-outs
for 125,000 matches, and the run never recovered. The delay now follows the answer time up to 2 s.

**Starvation.** Strict priority could leave a queued spare unanswered for as long as new sessions saturated the workers. A job that
has waited 1 s now goes first. This came from reading the code, not from a run.

**A crash of the race detector.** One `-race` run of the package died with a segmentation fault under `time.goFunc`, and did not recur.
A `testing/synctest` bubble has one race context for its timers, and a `select` on a ticker that is already due uses it from another
thread. The heartbeat and maintenance tickers were due together every 250 ms, so they are now one. That this was the cause is not proven.
