# A starved bridge broke streams after the loss of all relays

**Found by** a rerun of [an earlier bug's case](busy-bridge-accepts-stale-relays.md), with relays that vanish silently.

**Symptom.** One bridge had 6% of a core and 450 users, with `standby = false`. Every relay vanished, and others started at once. 18 to 63 streams broke, more on a slower processor.

**Cause.**
- The allowance for resumes counted sessions without any path, and an overloaded bridge keeps a silent path for over 30 s.
- The queue of connections stood at 4 s. A client near the end of its 60 s gives each relay less.
- Each refusal was a failed dial. After three a relay leaves the pool, and its checks of the bridge took up to half of the handshakes.
- The streams of the users who had returned took the CPU time from the others' handshakes and first packets.

**Fix.** A session counts once it has had no working path for 5 to 10 s. After a refusal, only connections under 1 s old get a handshake, and the others stay open until they are 9 s old.
While a tenth of the sessions are disconnected, streams get a sixth of their weight. [The weights](../bridge-setup-bursts.md) are those of the event loop.

| Version | Broken streams: quieter host | Busy host |
|---|---|---|
| Before | 24 | 34, 63, 18 |
| Accepts in the loop, with no allowance | 239 | |
| The allowance, for disconnected sessions too | 2 | |
| That and the short queue | 1 | 84, 78 |
| Four times the allowance's weight, and refusals held until 9 s; until 4 s | | 111; 97 |
| The usual weight, and streams yield | | 12 |
| That, and refusals held until 9 s | | 0, 1 |

**Wrong guess.** More weight for accepts made it worse: the tokens and first packets of the new carriers then waited until they timed out.

**Open.** One stream broke in one of two runs. The handshakes go to whichever connections are fresh, so a client can miss them for 60 s. No test shows that.

**Cost.** While the relays return, the chats of the users who have a path take longer. A refused relay learns of it up to 8 s later, and holds a descriptor meanwhile.

**Test.** `TestSessionIsDisconnectedLongBeforeItsSilentPathCloses`, `TestEachDisconnectedSessionMakesOneConnectionCheaperInEachInterval`, `TestStandingQueueOfConnectionsIsKeptShort`,
`TestRefusedConnectionStaysOpenWhileDescriptorsLast`, `TestDeferralLeavesStreamsATenthOfTheTime`.
An independent tester counted 0, 0, 6 and 8 broken streams on a busy host, against 74 before these changes.
