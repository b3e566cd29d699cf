# Behind a NAT with random ports, an outage of 40 s can break connections

**Found by** an independent test of the session layer.

**Symptom.** Ten such clients lost their link for 45 s, with 4 slots on open relays and 96 on others. Two or three lost their chats. After 20 s none
did.

**Cause.** Their carriers ended during the outage. The first four resumes take the open slots, and the others need paced punching, which takes about 30
s, with 15-20 s of the window left.

**Fix.** A carrier that paced punching opened is kept through `nat.PacedSilenceTimeout`, 65 s. Five parties gave it up sooner: both ICE agents, the
client's policy when the path closed, the ingress 10 s after that, and the page at the state `failed`. After the outage the client attaches a new path
to the old carrier. It still releases a silent paced match 6 s after another one works. A native peer still sends no data without consent.

| Relays, none open | Outage | Broken chats before | After |
|---|---|---|---|
| Native, one match per client | 55 s | 4 of 4 | 0 of 4 |
| Chromium, one match; the page only ignores `failed` | 55 s | | 4 of 4 |
| Chromium, one match; the page also adds the candidate again | 58 s | | 0 of 3 |
| Firefox, one match; the page only ignores `failed` | 55 s | | 4 of 4 |
| 3 native, 4 Chromium, 2 Firefox; three matches, 1% loss, busy and idle | 58 s | | 0 of 7 |

Each row is one run, at 41-59% host CPU.

**Wrong guess:** that ignoring `failed` is enough in Chromium. A capture showed its last check 16 s into the outage. The relay's router forgot the
client 30 s later, and dropped its checks. Chromium deletes the pair after 30 s, so the page adds the address again at 33 s, which restarts the checks.

**Rejected.**

- Keeping all carriers (0 broken of 30, against 4): every vanished client would hold its slots twice as long.
- A `ResumeWindow` of 120 s (0 of 30): it breaks the promise that a connection fails after 60 s without a relay.
- Waiting for a paced attempt that began in time: until a guess is right, it looks like one whose packets a censor drops, so it breaks the same promise.
- Faster punching. In 17 s a relay sends 272 guesses at 200 mappings among 64,512 ports, which succeeds 57% of the time. Several relays would share the
  same mappings, and gain nothing.
- Rotating the open slots: clients would give up their only working path.

**The first version, 7a919a7, was taken out.** A paced client that vanished held its slots for about 70 s instead of 30 s. In a full pool, one that had only changed its address waited
that long for its own slots: an independent test broke 26 of 30 chats, against 4 before.

**Eviction,** which that test's report proposed, repairs this. A full relay advertises one slot while a paced carrier is stalled. It declines the offer for that slot, and 4 s later ends the
carriers that have not recovered. Evicting at once broke 3 of 8 chats, through the returning clients' own resumes. Two parts of the proposal were changed:

- It took 20 s without a datagram for a stall, which an idle client reaches without an outage. Unanswered ICE checks decide instead.
- It declined one offer for each stalled carrier, and three declines in a row demote a relay. One decline now evicts them all.

| Full pool, load average 55-235 on 32 cores | Broken chats before | After |
|---|---|---|
| Outage of 52 s, random ports | 4 of 8 | 0 of 8 |
| The same, Chromium relays | | 0 of 3 |
| Address change, random ports, one slot each | 3 of 32 | 3 of 32 |
| The same, two slots each | 0 of 8 | 0 of 8 |
| Address change, port blocks, Chromium relays | 1 of 3 | 0 of 3 |
| The same, relays of 0.2.0 | 0 of 6 | 1 of 9, from [an older bug](network-change-during-nat-measurement.md) |

**Cost.** Where the relay would have ended the carrier, the slot is now free 4 s after the first offer for it: about 1 s later than before at a native relay, and 5 s at Chromium,
if a client is already asking. Three evictions without a new match between them can still demote a relay. The relay sends ICE checks to the client's old address beyond the 30 s of
RFC 7675: about 40 more from a native relay, and 250 from Chromium.

**Still open** where no carrier outlasts the outage: the client's address changes, its NAT forgets the mapping, other clients' offers evict its carriers, or its relays leave,
are of 0.2.0 or run in Firefox, which closes the channel after about 30 s. A Chromium relay reports a stall sooner than a native one, so with users waiting
an independent test's client lost its slot, and its chat, to a pause of 24 s.

Eviction now needs [a second offer](needless-eviction.md).

**Tests.** `TestPacedMatchesOutlastAnOutage`, `TestPacedCarrierOutlastsAnOutageOfAMinute`, `TestStalledCarrierStaysUntilAnOfferNeedsItsSlot`,
`TestCarrierThatRecoversWithinTheGraceIsNotEvicted`, `TestOnlyThreeDeclinesInARowDemoteAProvenRelay`, and the scenarios `nat-paced-outage` and `nat-paced-address-change`.
The standby now carries the session in this case ([standby-policy.md](../standby-policy.md)), and `TestPacedClientResumesAfterALongOutageWithoutAnOpenRelay` passes with it.

**Without the standby it is a limit.** The session must end after 60 s, the outage takes over 30 of them, and the only relays left need about 30 s of guesses.
The rejected options above each change one of the three. A relay over TCP must be open too, and a carrier that outlasts the outage is already kept.
