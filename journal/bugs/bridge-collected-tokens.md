# Collected match tokens can fill a bridge (open)

**Found by** a code review.

**Symptom.** With tokens that were issued 23 h earlier, a test took all of a node's `max_sessions`, and a client with a new token was
refused. At the default limit that takes about 12,500 tokens for each bridge. By reading, such tokens can also fill its buffers and its
queue of key searches, and reset streams and records of packets in flight are bounded but not charged to the memory budget.

**Cause.** A token is valid for 24 h at every bridge, because a relay dials again with it during a long match. The bridge never sees a
client's address, so it cannot tell that many tokens have one holder.

**Fix.** None. Reserving half of `max_sessions` for tokens under 10 minutes old was built and taken out. It admitted the new client of the test
below. But sessions that were created with fresh tokens and kept open still filled the node, and a half-full node refused an honest client
with an hour-old match, which is what a client has when its owner drains. Evicting sessions would break honest ones. Existing sessions go on and
resume, since indexed attaches and carriers have their own limits. A fix needs the brokers to limit the tokens that one source holds.

**Test.** `TestCollectedTokensCannotFillANode` is expected to fail.
