# After one run as root, the user could save no link

**Found by** an independent test of the client's program.

**Symptom.** Once root had used a user's state directory, as `sudo -E pathfrost client --tun` does, each of the user's saves failed with "lock links.lock: permission denied".

**Cause.** The lock file was root's, with mode 0600. Unlike the other files, it is never replaced.

**Fix.** Both lock files, which are empty, get mode 0644. The state directory's mode is 0700. They also [get the directory's owner](root-run-loses-link.md), which covers a umask of 077.

**Test.** `TestOtherUsersCanOpenTheLockFile`.
