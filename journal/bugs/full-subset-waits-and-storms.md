# A busy prefix's resumes waited a second, and flooded the brokers with claims

**Found by** the rehearsal of [the full-size run](../full-size-run.md), the first in which real clients had public prefixes: 4,000 users in four /24, and 3,000 relays.

**Symptom.** In a site loss, signaling took 1.38 s at the median, against 0.55 s in steady churn. For 320 offers a second the brokers exchanged 34,000 claims and 68,000 heartbeats a second,
and used 1.7 cores. 3,400 slots were free. Users who could use any relay also took the open ones.

**Causes.** Each prefix had filled its inner subset, which is usual for a carrier's NAT whose users keep spares.
- The search doubled the subset only after it had tried worse groups and waited for returning slots. In a busy pool some slots are always returning, so every such offer waited the whole second.
- A held offer was woken whenever a peer's count of free slots changed, and forgot who had denied it. A denial brings a heartbeat, whose counts differ if any other offer was matched, which woke all held offers again.
  The limit of four failed wake-ups did not apply, since an offer leaves the list while it claims.

**Fix.** A new or resuming session doubles its subset within each group, before a worse group or a wait. The last doubling, which spends the reserve of the outside budget, still comes last.
A woken offer keeps, for 250 ms, the denials of peers that have 16 or more free slots.

| On the virtual clock | Before | After |
|---|---|---|
| A resume; a new session, of a prefix whose inner subset is full | 790; 952 ms | 80; 80 ms |
| Claims for each refused resume of a prefix at its bound | 68 | 8 to 16 |

Letting spares double their subset too was tried. They then took every slot of a small pool, and disclosed every relay for a precaution, so they stay in the inner subset.

**Cost.** A prefix can reach beyond its inner subset with a burst of offers that consumes all its polls, where it had to hold the matches for a second. The outer bound is unchanged.

**Tests.** `TestPrefixThatHasFilledItsInnerSubsetIsMatchedWithoutAWait`, `TestOffersOfAPrefixAtItsBoundMakeFewClaims`.
