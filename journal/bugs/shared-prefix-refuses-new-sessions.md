# New sessions of a crowded prefix are refused beside free slots

**Found by** an independent test of brokers and fronts.

**Symptom.** Once the users of one /24 or /48 fill a sixteenth of a relay class, their new sessions are refused although other slots are free.

**Cause.** A prefix past its disclosure budget is confined to a fixed subset of the pool. A broker cannot tell a carrier's NAT from a censor who collects relays.

**Fix.** A new session's subset doubles while it has no free slot, as a resume's already did.

This was first rejected, because it lets one address list the pool by holding matches. But a censor could already do that with resumes: a session costs one handshake, gives tickets for
four resumes a second, and resumes have the same rate for each prefix and a higher rank. The refusal thus stopped only users, most of whom are behind a carrier's NAT.

What remains is the cost of filling the subset. One prefix may send 300 offers a second, and an unconnected match lasts 15 s, so it holds 4,500 slots without carrying traffic. A subset of 60,000
relays has 15,000. In a class that is nearly full, such as the open relays, the subset protects little, and did not before. Spares stay confined.

In a large group the doubling [now ends at a quarter](../prefix-bounds.md).

**Test.** `TestNewSessionsOfOnePrefixCanUseEverySlot`.
