# A moved bridge signed "unknown session" for live sessions

**Found by** an independent test of the cluster.

**Symptom.** An operator copied a bridge's directory to a new host, started it, changed the DNS name and drained the old process. All four
chats were reset although the old process still held them.

**Cause.** An attach signal names its owner only by the node's key, so the new process took it for its own and signed that no such session
exists.

**Fix.** A bridge dials its own `link_address` before it listens, and refuses to start if its key answers there. The error says to use a new
node name. Asking the brokers for other links with the key was rejected: it would also notice a process whose address was already given to
the new host, but no relay can reach that one, so its sessions end whatever the new process answers.

**Cost.** A host that drops connections to its own `link_address` starts 2 s later.

**Test.** `TestSecondProcessOfRunningNodeDoesNotStart`.
