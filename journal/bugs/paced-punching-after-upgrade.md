# An upgrade switched on paced punching against `port_prediction = false`

**Found by** an independent test of the operator's tools.

**Symptom.** Clients made paced attempts with a directory that 0.2.0 had signed.

**Cause.** The default was applied only when signing, and a clear bit meant "on".

**Fix.** The bit says that paced punching differs from port prediction.

**Test.** `TestFlagsOfAnEarlierReleaseDisablePacedPunchingWithPortPrediction`.
