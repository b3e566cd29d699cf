# An eighth session broke beside a working relay

**Found by** an independent tester of [the limit of 14 sessions](seven-sessions-pin-closed-bridge.md), before its release.

**Symptom.** Three users had eight sessions after seven upgrades, two relays and no standby. One relay left, and no slot was free. Each user lost a chat after 64 s. With 0.4.0 none did.

**Cause.** A match carries seven sessions. A further one took a channel only from a session that had another relay.

**Fix.** A session that has had no route for 15 s takes the oldest channel, except that of the session for new streams. No chat breaks, and the longest stall was 16 s.

**Rejected.** A return to seven sessions: new streams would again go to a closed bridge.

**Cost.** Each turn uses one of the carrier's 128 channel numbers. By calculation they last about half an hour with eight sessions, and four minutes with 14. The client must get a second relay or a standby in that time.

**The stall was first stated as 15 s,** and a tester measured 16.3 s with 13 sessions. The 15 s count from the session's last healthy path, so the detection and the attach come on top.
With 14 sessions seven wait for six channels, and the last waits 5 s more. The simulation gives 15.2 and 20.0 s. Shorter turns would use up the channel numbers sooner, so the statement was corrected.

**Tests.** `TestSessionsBeyondTheChannelsOfTheOnlyRelayTakeTurns`, `TestTurnsOfSessionsStallForAtMostTheStatedTime`.
