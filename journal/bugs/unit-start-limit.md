# The unit gave up after five failed starts

**Found by** an independent test of deployments.

**Symptom.** A broker whose address appeared 10 s late stayed stopped. Also, after `dpkg -r` the units kept running.

**Cause.** systemd allows five starts in 10 s by default. The package had no maintainer script.

**Fix.** `StartLimitIntervalSec=0`, also in the volunteers' unit. `prerm` stops and disables the units on removal.

**Test.** `TestUnitsHaveNoStartLimit`, `TestOnlyRemovalOfThePackageStopsTheUnits`. Neither runs systemd.
