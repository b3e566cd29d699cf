# Open: an outage during the owner's pause costs a client its slot

**Found by** an independent test of the core, in a random fault plan.

**Symptom.** Eight users held all eight slots and four waited. One bridge paused for 12 s, and from its sixth second the users were offline for 15 s.
Every chat on that bridge was reset at the end of the resume window. Either fault alone broke none.

**Cause.** The relay redials the other bridge, which refuses the channel with "owner unreachable". Two timeouts, both shorter than the carrier's 25-30 s, then end the match, and a waiting user takes the slot:

1. The ingress closes a carrier without a channel after 10 s, and tells the relay not to redial.
2. In an outage of all matches, the client keeps a silent match only while it has a suspect path. A waiting or opening path does not count, so it closes the match after 6 s.

**First attempt.** The ingress waited 45 s after a refusal, and the client kept a match that had worked for 25 s. No chat broke in four runs, against 4 of 4 before.
But a client whose flow dies during the pause needs that slot for its own resume, and now got it too late.

**Second attempt.** The ingress counted from the first refusal, and the client released the match once a broker reported a full pool with 35 s left.

| Chats broken | 0.3.1 | First | Second |
|---|---|---|---|
| Pause of 22 s, then the flow's DTLS is dropped | 0 of 10 | 11 of 11 | 0 of 13 |
| Pause of 42 s, then the NAT rebinds | 0 of 8 | 6 of 6 | 0 of 5 |

With the second, a resume after a dead flow still came up to 1.5 s before the reset, against at least 17 s in 0.3.1. Both were taken out: an ingress cannot tell
an outage from a dead flow, so a longer timeout moves the failure from one to the other. A fix must reserve the slot for the session that held it.

**Fix.** A match that has worked stays while no other does, and the relay and the ingress keep a silent carrier for 65 s ([fault-location.md](../fault-location.md)).

**Test.** `TestOutageDuringOwnerPauseKeepsLastSlot` shows the client's part.
