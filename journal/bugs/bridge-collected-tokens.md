# Collected match tokens can fill a bridge

**Found by** a code review.

**Symptom.** With tokens that were issued 23 h earlier, a test took all of a node's `max_sessions`, and a client with a new token was
refused. At the default limit that takes about 12,500 tokens for each bridge. By reading, such tokens can also fill its buffers and its
queue of key searches, and reset streams and records of packets in flight are bounded but not charged to the memory budget.

**Cause.** A token is valid for 24 h at every bridge, because a relay dials again with it during a long match. The bridge never sees a
client's address, so it cannot tell that many tokens have one holder.

**Fix.** The broker signs a daily keyed hash of the client's prefix into the token, and a half-full node limits the sessions of each hash:
[source tags](../source-tags.md). Buffers and the queue of key searches are limited for each session and each token, as before.

**Test.** `TestCollectedTokensCannotFillANode`.
