# An outage during the owner's pause cost a client its slot

**Found by** an independent tester of the core, in a random fault plan.

**Symptom.** Eight users held all eight slots and four waited. One bridge paused for 12 s, and from its sixth second the users were offline for 15 s.
Every chat on that bridge was reset at the end of the resume window. Either fault alone broke none.

**Cause.** The relay redialed the other bridge, which refused the channel with "owner unreachable". Two timeouts, both shorter than the carrier's 25-30 s, then ended the match, and a waiting user took the slot:

1. The ingress closed a carrier without a channel after 10 s, and told the relay not to redial.
2. In an outage of all matches, the client kept a silent match only while it had a suspect path. A waiting or opening path did not count, so it closed the match after 6 s.

**Fix.** After a refusal that the client retries (owner unreachable, overloaded, draining), the ingress waits 45 s, as for a first channel.
While no match works and connections wait for a resume, the client keeps every match that has worked for 25 s after its last packet, as a suspect path would.
A first version kept it until its carrier ended. That would hold the slot for the whole resume window if a censor dropped a flow's DTLS but not its STUN.
The tester's plan broke 4 of 4 chats on the paused bridge before, and none in four runs after.

**Cost.** If a client vanishes just after a refusal, its slot is free when the relay's carrier times out, after about 30 s instead of 10 s.
Clients and bridges of earlier releases keep their timeouts. A match that has never worked is still released after 6 s of silence, because it counts against the four pending ones.

**Test.** `TestCarrierOutlastsClientOutageAfterRefusal`, `TestCloseTimeoutDependsOnLastStatus`, `TestOutageDuringOwnerPauseKeepsLastSlot`.
`TestRelayLostAfterRefusalIsReleasedOnceReplaced` and `TestRelayLostAfterRefusalIsReleasedWithinResumeWindow` bound how long a dead relay stays.
