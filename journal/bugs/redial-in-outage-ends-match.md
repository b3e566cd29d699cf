# A bridge ended the match of a client in an outage, after its relay had redialed

**Found by** an independent tester of the core.

**Symptom.** The users' fronts were blocked. Their owner paused for 3 s as an outage of 52 s began, or for 20 s beside an outage of 25 s. Every chat of that owner broke (5 of 5 runs), although the relays were alive. They logged `bridge_ended`.

**Cause.** The relays had redialed another bridge. That one closed a carrier without a first channel after 45 s, and one whose channel it had refused as `owner unreachable` after 10 s, and told the relay not to dial again.
A client in an outage cannot open a channel. Only a close by the owner with status 6 gave the carrier the 65 s that outlast the resume window.

**Fix.** A carrier waits 65 s for its first channel, and after every close that the client did not send, unless the slot was released.
The tester also proposed the signal `unused` for these. That would let an offer evict the match at once; ICE already allows it when the client has been silent for 21 s.

**Cost.** A slot whose client is connected, was refused and does nothing is held for 55 s longer.

**Test.** `TestCarrierOutlastsAnOutageUnlessItsClientClosedOrReleasedIt`.
