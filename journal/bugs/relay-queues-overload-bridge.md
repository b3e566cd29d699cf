# Relays' own queues made an idle bridge refuse every new user

**Found by** an independent tester of the bridge and flow control.

**Symptom.** Ten users downloaded through six relays with uplinks of 1 Mbit/s and queues of 500 ms. The bridge's link had no limit and no loss, but the bridge reported it as congested within seconds and to the end of the run.
Brokers refused two later chat users as `bridge_overloaded`, beside free slots. The same happened with 16 and 30 relays and queues of 150-800 ms. The lab's default queue of 100 ms equals the threshold, which hid it.

**Cause.** A queue of over 100 ms on two thirds of the busy WebSockets counted as the bridge's own. A relay's TCP acknowledgements share its uplink with the download, so every full uplink looks like that.
The controller then held the share where those uplinks just queue. And an overloaded bridge got no new session, however long that lasted.

**Fix.** A delay counts only if the health monitor's probes to other nodes do not contradict it: a queue on the bridge's link delays those too. A cluster's only bridge now sends the probes as well.
While every bridge is overloaded, the brokers give each one new session a second.

**Options rejected without a trial.**
- A trial cut, as for random loss: it empties the relays' queues just as it would the bridge's.
- Idle carriers as references: they share a relay's uplink with its busy ones.
- Subtracting the sessions' reverse delay, which needs no other node: it would hide a full downlink of the bridge, and forwarded channels have no such measurement.

**Limit.** A reference with a round trip under 1 ms may not cross the link, and is ignored. A deployment on one host therefore still takes such queues for its own, but admits new users. `TestRelayQueuesDoNotOverloadABridgeOnASingleHost` shows that, and is expected to fail.

**Cost.** An only bridge sends 40 small packets a second. If most references take another route than the relays, only loss shows a full link.

**Test.** `TestQueuesOfRelaysAreNoCongestionOfTheLink`, `TestOnlyBridgeSeesTheQueueOfItsLinkOnItsReferences`, `TestNewSessionsAreAdmittedAtALowRateWhileEveryBridgeIsOverloaded`, `regression/bridge-relay-queues.yaml`.
