# `--tun` did not start after systemd-resolved had been stopped

**Found by** an independent test of the client.

**Symptom.** Each start ended with an error of `resolvectl`, and left the network blocked.

**Cause.** The client took a file in `/run/systemd/resolve` to mean that the service runs. That file stays until a reboot.

**Fix.** The client also asks the bus whether the service's name has an owner.

**Rejected.** Ignoring the error would hide a real failure, and each retry could start a service that the user has stopped.

**Cost.** One more command at each check, on hosts that have the file.

**Test.** `TestTUNStartsAfterResolvedHasStopped`.
