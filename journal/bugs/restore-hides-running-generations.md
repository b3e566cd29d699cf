# Restoring a running bridge's directory broke the streams of its old processes

**Found by** an independent tester of the operator's tools.

**Symptom.** After an upgrade, a tar archive of the directory was extracted over itself. At the next relay change the old process's stream was reset, and `upgrade` said "no bridge runs" until a restart.

**Cause.** A process is listed by a file that it keeps locked. The restored file had the same name and no lock, so the next listing took the process for dead, and the node signed "unknown session".

**Fix.** Each process keeps the others' files open, and tests the lock on those, which needs no name. Every 250 ms it also writes its own file again if that was replaced, for later processes and for
`upgrade`. An upgrade waits up to a second for those repairs, and a replaced process passes the request to the newest.

| Option | Verdict |
|---|---|
| Only write the file again | Leaves 250 ms in which one attach ends a session |
| Trust the PID or the port in the name | A stale name from a backup can match another program, and the node could then never deny a session |
| Abstract sockets in place of files | Linux only, and the released processes would not be listed |

**Test.** `TestGenerationsSurviveARestoreOfTheStateDirectory`.

**Cost.** A listing and two `stat` calls every 250 ms, and one descriptor for each restore. A process that is paused from the restore until after the next upgrade is unknown to the new process until it resumes.
