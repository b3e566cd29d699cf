# Spares of a bridge without broker links kept a resuming session out

**Found by** an independent test of the core.

**Symptom.** 14 clients and their spares filled 20 slots. The bridge lost its links to the brokers, and one relay left. A client was refused for 60 s and lost its chat, while others held two slots.

**Cause.** A spare was taken back only by a broker's directive on that link.

**Fix.** An owner that has reported to no broker for 10 s says so in its scarcity notice. An old process of an upgraded bridge learns this from the newest one, and takes 10 s longer.
The client then asks a broker every 5 to 15 s for which relay classes sessions wait, and releases its spare if it holds such a relay. Behind a NAT with random ports
a spare is slow to replace, so it goes only at the second such answer in a row. With seven such clients and one other on 16 slots, of which 8 then left, 3 chats broke before and none after,
in one run each. The longest stall, of a paced client, was 58 s.

**Failed attempt.** At first the client released its spares as soon as any broker answered. If the brokers then failed for a minute and its one relay left, streams broke beside
free slots: 3 of 3 of an independent test's runs. Clients behind NATs with random ports were exempt, so their spares could still keep a session out.

**Rejected.** Having the bridge retire the spares. It cannot tell a partition from the loss of every broker, when only a spare survives the loss of a relay.

**Cost.** One flag in the notice and two bytes in the reply to a directory request. During the partition each client with a spare fetches the directory every 10 s on average,
and a front can tell that its bridge is cut off. A resume can wait 15 s for a spare, or 30 s for a paced one.

**Open.** In an independent test's two reruns, two paced clients broke in one, under heavy load and without logs.
If the broker is of 0.2.0 or misses a peer, the client acts as in the first attempt. Clients of 0.2.0 keep all spares.

**Test.** `TestSpareFollowsScarcityWithoutABrokerLink`, `TestPacedSpareIsTakenBackWithoutABrokerLink`, `TestSpareStaysWithoutABrokerLinkWhileSlotsAreFree`,
`TestClientLearnsForWhichRelaysSessionsWait` and `TestEveryGenerationAnnouncesAMissingBrokerLink`. While the brokers are partitioned too, the standby replaces the spare: `TestStandbyReplacesTheSpareWhileTheBrokersAreAlsoPartitioned`.

**Without the standby that is a limit.** The client sees the same answers whether or not a session waits for its spare on the other side of the partition.
If it keeps the spare, that session breaks, as in the symptom. If it releases it, its own breaks only after two further faults: its relay leaves, and no broker finds it another for 60 s.
Asking every broker would end the doubt, but a front reaches only its side. The spare is therefore released.
