# A client with seven sessions never leaves a closed bridge

**Found by** an independent tester of the operator's tools, in 0.4.0. It is fixed up to 14 sessions.

**Symptom.** Each upgrade or closed owner leaves a session behind while one of its streams is open. After six, new streams went to a closed bridge beside open ones, and were reset at its `drain_timeout`.

**Cause.** Every session had a path over every match, and a carrier has eight channels. So no successor started at seven sessions.

**Fix.** The limit of seven applies to a match. A further session uses the standby, or takes a channel from a session that has another match. The client may hold 14.

**Rejected.** Closing the oldest session: it would break streams that work. More channels: released bridges refuse them. Keeping room for drains by ignoring upgrades: it only moves the limit.

**Cost.** A client with over seven sessions holds two slots. With one match and no standby, the limit for new sessions is still seven, and [existing ones take turns](eighth-session-has-no-channel.md).

**Test.** `TestNewStreamsLeaveDrainingOwnersBeyondTheChannelsOfOneMatch`.
`TestNewStreamsLeaveADrainingOwnerAtTheLimitOfSessions` is expected to fail.
