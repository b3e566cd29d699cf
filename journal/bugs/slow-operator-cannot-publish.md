# An operator on a slow uplink could not finish any publish

**Found by** an independent tester of the operator's tools.

**Symptom.** With 20 bridges, a manifest of 147 kB and an uplink of 1 or 2 Mbit/s, six publishes of six ended with "no majority confirmed".

**Cause.** `publish` downloaded the manifest from all nodes at once, and uploaded it to all at once, each within a fixed time. All transfers shared the link, so all failed together.

**Fix.** It reads the vote first, and downloads only a manifest that it lacks. At most 2 MiB of uploads run at once, each with a timeout that grows with its size. A node that had to wait is asked first, and
is skipped if it has applied the manifest from a peer. A fixed count of uploads was rejected: it would slow the small manifests of large deployments. Nodes that gave no vote take no turn, since each would hold one for a whole dial.

**Test.** `TestOperatorWithASlowLinkPublishesALargeManifest`.

**Cost.** One more request to each node that waits. The votes still go to all nodes at once, so by calculation 2 Mbit/s serves about 300 nodes.
