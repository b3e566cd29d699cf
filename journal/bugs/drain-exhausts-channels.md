# Refused handshakes used up a carrier's channels

**Found by** an independent test of the session layer.

**Symptom.** After 127 refusals in four minutes a client stopped trying to leave a draining bridge.

**Cause.** Each handshake takes one of a carrier's 128 channel numbers, and was repeated every 2 s. The match stayed, because the draining session
used it.

**Fix.** Since 0.3.0 the delay grows to 30 s while another session takes the streams, and a carrier without a free number is replaced like a leaving
relay.

**Test.** `TestRefusedHandshakesLeaveChannelsForTheSuccessor`.
