# A front held requests for 35 s while it could not dial one broker

**Found by** an independent test of brokers and fronts.

**Symptom.** A broker's firewall dropped new connections and kept the established ones. A third of the requests took 10 to 35 s, with two brokers idle.

**Cause.** Below four connections to a node, each request dialed another and used none that existed. They waited in turn for one mutex, which each held for 10 s.

**Fix.** Requests use any connection with room, and further ones are dialed in the background. Those that have none share one dial, and go to another node once it is 0.4 s old.

**Test.** `TestRequestsDoNotWaitForANodeThatAcceptsNoConnection`.
