# In a large group, the bound on enumeration refuses a NAT's resumes

**Found by** an independent tester of [the fix for small groups](prefix-bound-breaks-a-nat.md). **Open.**

**Symptom.** Three real brokers with default settings had 4,600 relays of one group. The load generator was changed to put 99% of its clients in one /24. There was no standby, and each row is one run.

| Users | Relays lost | Broken sessions | Resumes, median and slowest | Free slots at the end |
|---|---|---|---|---|
| 6,500 | The 300 busiest | 1,080 | 60 s and 61 s | 13,075 |
| The same, with `min_bounded_relays` at a million | The 300 busiest | 0 | 1.5 s and 4.8 s | 10,703 |
| 6,500 | Only by a half-life of 5 minutes | 22 | 24 s and 61 s | 13,243 |
| 4,000 | The 300 busiest | 0 | 2.5 s and 13 s | 13,198 |
| 3,000, which want spares; 8% held one after the loss | The 300 busiest | 0 | 1.6 s and 4.9 s | 13,965 |

A group that grows beyond the threshold does the same to users who are already connected. With real clients and relays and `min_bounded_relays = 138`, 200 users of one prefix connected through 135 relays.
35 more relays joined, and the 30 busiest were killed, one a second. 8 sessions broke beside 218 free slots. Under the default none broke. With only 10 killed, the spares carried everyone.

The usual population, scaled to a tenth with the threshold at 410, lost 800 of 6,000 relays and no session. Its resumes were no slower than without the bound.

**Cause.** New sessions may fill the prefix's subset and spend its whole outside budget. A resume has the same bound, and no slot within it is kept for resumes.
`reclaimSlot` also takes back no spare for a confined offer while the group has free slots.

| Option | Result |
|---|---|
| No bound for resumes | Built. The test below then passes, but one prefix learned 600 of 600 relays in `TestOnePrefixThatHoldsMatchesLearnsABoundedShare`, since any session has resume tickets |
| New sessions stop at a part of the subset | Not built. It would not help after the group has crossed the threshold |
| One match outside the subset for each match of the prefix whose relay has left | Not built, and the likeliest fix. Brokers would have to verify that loss, and a censor's own relays could leave on purpose |

**Test.** `TestPrefixThatFillsItsSubsetResumesBesideFreeSlots` is expected to fail. It lowers the threshold. With 4,250 relays and the default it served 1 of 400 resumes, and took 46 s under the race detector.
