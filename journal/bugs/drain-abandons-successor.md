# After one refusal, clients never left a draining bridge

**Found by** an independent test of the bridge.

**Symptom.** If the other bridge declined for a moment as a drain began, all new streams stayed on the draining one, and its timeout reset streams of
3 s.

**Cause.** The successor kept the refusal of its first handshake, which was then held against the node that accepted it. The client avoided that node,
and the ingress took the list of avoided nodes as absolute.

**Fix.** 0.3.0 gave a new owner 4 s before the refusal counted, which hid the bug on a fast link. Creating a session now clears the refusal, and an
ingress that cannot own a session tries the avoided nodes before it refuses.

**Test.** `TestRefusalBeforeItsCreationDoesNotCountAgainstASuccessor`, `TestAvoidedNodeTakesTheSessionThatTheIngressCannotOwn`.
