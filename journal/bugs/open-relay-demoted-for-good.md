# An open relay stayed demoted for as long as it was in use

**Found by** an independent test of brokers and fronts.

**Symptom.** After 2.6 s of loss to two symmetric clients, an open relay was still `unknown` 41 minutes later, and symmetric clients were refused beside it.

**Cause.** Failures with symmetric clients never expired, and such clients were not offered the relay again while any open relay existed.

**Fix.** Each set of failures expires five minutes after its own last entry. The relay stays a last resort for symmetric clients ([outage-demotes-relays.md](outage-demotes-relays.md)). A match that was overdue and then carried data leaves no failure.

**Cost.** A relay that wrongly stays measured as open fails two more clients every five minutes.

**Test.** `TestDemotionOfAnOpenRelayExpiresWhileItIsInUse`.
