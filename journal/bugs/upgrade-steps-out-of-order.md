# The upgrade steps asked for a setting before the program that knows it

**Found by** an independent test of the upgrade.

**Symptom.** `publish` of 0.2.0 refused `paced_punching = false`. The steps upgraded the operator's machine last, after the clients that use paced punching were distributed.

**Fix.** The operator's machine and that decision now come before the client. The Debian package also has the changelog, which its documents link to.

**Test.** None: only the order of the text changed.
