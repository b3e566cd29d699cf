# The input chain dropped replies on a connection older than itself

**Found by** CI.

**Symptom.** `TestTUNSurvivesNetworkd` failed once on a busy host: the client's first offer got no answer.

**Cause.** The client connects to a front while it installs its rules. Only an outgoing packet marks a tracked connection, and none followed the dropped reply.

**Fix.** Incoming TCP is also recognized by its socket's mark.

**Test.** `TestTUNAdmitsRepliesToTheClientsEarlierConnections`.
