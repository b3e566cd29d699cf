# A rolling restart can reset a user twice

**Found by** the full-size run.

**Symptom.** When bridges are stopped one after another, a user whose streams outlast one drain can move to a bridge that is stopped later, and is reset again.

**Cause.** A session lives in one process, and no node knows which will be stopped next.

**Fix.** None for plain restarts. `pathfrost upgrade` resets nobody, and `accept_sessions = false` tells the cluster in advance which hosts will
reboot ([bridge-upgrade.md](../bridge-upgrade.md)). Preferring the most recently started bridge was not built: it would send every displaced user to one node.

**Closed as a limit.** No choice of a bridge helps the users of the first one to stop, since every other is still to be restarted. Their TCP connections cannot move either,
because the destination knows the old host's address.

**Test.** `TestRollingRestartResetsAUserOnce` closes the bridges first, and checks that the user's second session outlasts the second restart.
