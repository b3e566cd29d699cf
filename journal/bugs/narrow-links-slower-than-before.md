# Links below 500 kbit/s were slower than in 0.3.2

**Found by** the benchmarks. No stream broke. [Other causes](../pausing-and-narrow-links.md) had been fixed, and a link with a policer is still slower.

| `narrow-upload` at 0.4 of its size for 120 s, one run each at 23-48% CPU | Upload, kbit/s | Chat p99, s |
|---|---|---|
| 0.3.2 | 247 | 0.94 |
| Before | 236 | 2.13 |
| Before, with no TCP relay and no standby | 245 | 0.94 |
| With the trial beside UDP | 243 | 1.78 |
| With no TCP relay, and no trial on the standby | 243 | 1.59 |

The third row made a bisection needless: the controller had not become slower. Two things that 0.3.2 lacks explain the rest.

## The trial closed the paths over UDP

Every such client makes [a trial without UDP](../carrier-choice.md#what-a-trial-costs-and-what-it-gets-wrong). It closed the working paths, started another on a full link, and then started the first ones again.

| Option | Result |
|---|---|
| Skip it if a request to the front meets the same queue | Not built. The session keeps 60-150 ms of queue, which one sample cannot tell from a mobile link's jitter |
| No trial behind a queue | Not built. A censor may shape too |
| **The TCP relay joins the paths over UDP** | Kept. Since the session has a rate bound for each kind of carrier, a policed path no longer holds it back. `udp-throttled` took 19-21 s for 4 MB, as before |
| The first trial uses the standby only [behind a policer](throttled-udp-is-noticed-late.md) | Removed after the runs under Result. A censor that shapes was found by the second trial, up to 5 min later, if no TCP relay was free |

## The launch overran the link

*Wrong guess:* that the trial also caused chat's delay. Nearly all slow messages were each user's first three, which waited 2 to 6 s on the standby behind the upload.

Each path keeps a reserved window behind a volunteer's queue: 36% of its capacity, at most 110 kB/s, times its round trip. A front delivers packets in batches, so the standby's capacity read 8 Gbit/s.
Its window was thus at least 110 kB/s times a round trip that the window itself raised, and reached 220 kB on a link that holds 15.

| Reserved window of a fallback path | Messages over 1.5 s in 20 launches, 39-62% CPU | Seconds for a cold download of 100 kB on the standby |
|---|---|---|
| 0.3.2, whose first byte comes 1.1 s later | 2 | |
| As for a relay | 31 | 1.51-1.58 |
| Until its first standing queue | 10 | 1.65, 1.71 |
| Until a delay of a quarter of a round trip | 5, 7 | 1.72, 1.72 |
| For the base round trip, until a delay of half of it | 7, 6 | 1.60, 1.70 |
| **None** | 3, 10, 5 | 1.56-1.76 |
| None, and the first relay does not restart the session's startup | 2 | |

The last row is within the noise of the one before, and that restart is needed where the front was the limit.

## Result

| `narrow-upload` at half its size, seeds 1 to 3 side by side at 32-51% CPU | Share of direct TCP | Stall p99 with a spare, s | Chat p99, s |
|---|---|---|---|
| 0.3.2 | 0.88, 0.90, 0.89 | 2.1, 1.7, 2.8 | 0.93, 0.97, 0.93 |
| 0.4.0 | 0.87, 0.86, 0.86 | 2.3, 3.0, 2.5 | 1.72, 1.48, 1.59 |
| Now | 0.88, 0.87, 0.87 | 1.4, 1.6, 1.9 | 1.09, 1.11, 1.04 |

The uploads are 0 to 1.6% below those of 0.3.2. Half of the messages over 1.1 s are still in a launch. `narrow-download` has 0.89 and 0.89, against 0.90 and 0.90.
At 200 kbit/s with a queue of 1.5 s, which was not used for tuning, the share is 0.85 and the p99 of chat 1.46 s. 0.3.2 has 0.85 and 1.37 s, and 0.4.0 0.84 and 3.15 s.

With free TCP relays `narrow-download` has 0.82, 0.84 and 0.90, against 0.70 and 0.85 for 0.4.0. It had 0.88 twice while [a joining TCP path started slowly](throttled-udp-is-noticed-late.md),
which let trials under a censor expire. That matters more, so the faster start stays.

## Still open: a policer on the link

`narrow-download-policer` gets 0.83-0.88 of direct TCP in 72 s, against 0.89-0.91 for 0.3.2, and 0.89 without a standby and TCP relays. Only a trial tells that policer from a censor's.
The policer's bucket is empty, so TCP stalls at once, the session resends its data over UDP, and both copies pass. That costs about 3 s in each trial, with a TCP relay as with the standby.

Afterwards the rate bound needs 10 s to return. The commit "Return the rate bound to its previous cut" halved its distance to the previous cut in each sample. That gained 1 to 3% in the simulation, but the lab had 0.84-0.85 with it,
0.84-0.88 without, and up to a tenth more bytes sent. It was removed.

**Tests.** `TestUploadOnTheStandbyDoesNotOverrunANarrowUplink`, `TestNarrowLinkWithAQueueKeepsItsUDPPathsInATrialOfTCP` and `TestTransferLeavesUDPThatIsShaped`. The open part has none.
