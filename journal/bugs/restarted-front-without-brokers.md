# A front that restarted while the brokers were down had no standby

**Found by** an independent tester of the core.

**Symptom.** The brokers were down for 90 s, and two fronts restarted 10 s apart. All four chats on the standby broke, beside two running fronts and a running owner.

**Cause.** The front's key and grant existed only in memory.

**Fix.** It saves both, at each new directory version and every hour. It uses the saved grant only while no broker has answered since its start.

**Cost.** A copy of a front's disk has the bridges' link addresses, and opens standby paths to them for up to 24 hours, or until the next revocation.

**Test.** `TestStandbyOutlastsARestartWithoutBrokers`.
