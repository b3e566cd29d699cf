# --tun did not connect behind a forwarder on loopback

**Found by** an independent test of the TUN device, and CI.

**Symptom.** The client's lookups of its fronts got no answer.

**Cause.** Dials now end with the client, and their context ends when they return. The probe for the forwarder's upstream used it afterwards.

**Fix.** The probe has only its own timeout.

**Test.** `TestTUNWorksWithLoopbackResolvers`.
