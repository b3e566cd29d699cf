# Refusing a surge at the front

## Problem
In a surge nearly all work is refusals. Each cost a broker 240 to 320 µs and a replicated waiter, and each arrival caused 2.9 offers, since hints ended at a minute.
Two million arrivals in 100 s would need about 20 cores of refusals, and would fill the waitlist of 2²⁰ entries in under a minute (calculated).
A front cannot open an offer, so it did not know which were new sessions, nor whether the pool was full.

## Options

| Option | Result |
|---|---|
| A listing horizon at the brokers (prototype) | Waiter messages fell by 37%, and cores from 5.05 to 4.45. Offers did not fall, and each still needs a key exchange |
| The front refuses every offer without a pass | Not built. A client of 0.3.2 could never get in, and spares and listed waiters look the same |
| A list of identifiers at each front | Not built. Clients move between fronts, and the list would link their requests |
| **A marked claim, a ticket with the arrival time, and counts by arrival second** | Kept. A front counts a client until its hint ends, so nothing is removed or replicated. Old clients pass, and the horizon's age keeps them from overtaking |
| A status signed for clients, so that a long hint cannot be forged | Not built. It needs a new key in the directory, and a correct clock against replays |

A forging front could hold a client for 30 s before, and can now for 2 minutes. The next request goes to another front.
That front could replace a ticket that the client cannot verify, so the claim has the first two and the newest.

## Measurements
`lab/scale/broker/scaling-surge.yaml`: 3,000 arrivals a second, measured from 20 to 40 s after the first. The generator runs the front's queue.
Single runs on five cores, at 42 to 49% CPU. The first row is from an earlier measurement on another host.

| Version | Offers for each arrival | Brokers' cores | New sessions refused by brokers, a second |
|---|---|---|---|
| No deferral | 2.9 | 2.74 | |
| A horizon of 30 s at the rate of the last 3 s; hints of half the wait | 2.61 | 2.49 | 3,390 |
| 8 s; a bounded rate; free slots added to the horizon; hints of two thirds | 2.16 | 2.18 | 2,280 |
| Free slots subtracted from the waiters instead | 2.33 | 2.23 | 2,450 |
| **The rate without slots that were free; longer hints for listed waiters** | 1.66 | 1.28 | 700 |

Of the 1.66, 1.00 is first offers, 0.18 deferred clients that return, 0.23 listed waiters, 0.13 spares and 0.12 resumes.
The last two are not the newcomers', and alone make 1.25. No promise broke, and no resume missed its window.

### Where the repeats came from

The next runs had the surge of `whole-population.yaml` at a tenth of its size: 200,000 arrivals in 100 s, and four cells of one broker. Each is one run on three cores, at about 50% CPU.

Brokers refused 500 offers a second with hints of over 32 s, although they listed only 2,000 waiters. The first guess was that hints were computed from the wrong group's queue. A histogram showed that the hints were right, and that clients came back before them.
**By default 1% of the generator's clients ignore hints, and repeat their offer every second.** Half of the surge is waiting on average, so they alone add about 0.4 offers for each arrival, whatever the servers do.
The figure `timely_offers_per_arrival` leaves out their repeats. The workload is unchanged.

| Version | All offers | Without those repeats | Brokers' refusals of new sessions; of spares |
|---|---|---|---|
| As above | 1.74 | | 56,061; 11,822 |
| A front counts a ticket once while its hint runs | 1.74 | 1.32 | 55,272; 11,478 |
| **Waiters are not offset by the reserve for resumes** | 1.66 | 1.25 | 41,077; 3,217 |

- Each early return had counted as a further client in the queue: 222,000 in place of 168,000 at the end. That lengthened the hints and stated waits of all others.
- The status subtracted all free slots from the waiters, but an eighth of the pool is kept for resumes. So fronts deferred nobody until brokers listed that many further clients.
- Holding an early return's reply for 3 s would bring the first column to about 1.35 (calculated). It was not built: a quarter of all refusals would then miss their 100 ms, only to improve this figure.

A model with three fronts and 3,000 clients (`internal/front/queue`) waits up to 12 minutes. No client overtakes one that came 2 s earlier, and no slot is idle.
That also holds if a third leave, or if half are old. If a third leave, the first stated wait is half as long again as the true one.

## Wrong guesses
- **The measured admission rate predicts the wait.** A surge first takes the free slots and the spares, at thousands a second. Then the pool frees 13 to 55 a second.
  With the first rate, every hint was short. A short averaging period was not enough, and a bound of one slot in 5 minutes was still several times too high.
- **The far clients cause the load.** A waiter that returns after a fixed share of its wait makes requests in proportion to the logarithm of that wait. So the few thousand nearest cause as many as all others.
- **A client may sleep for a share of everyone ahead.** Near the horizon the brokers' count includes later arrivals, and 206 of 6,000 clients overtook an earlier one. The hint now ends at the horizon.
  The ratio of the fronts' counts got an offset in the same step, so the two were not measured apart.
- **Offers are the only cost.** A newcomer that was refused a standby asked again every 10 s, with a handshake. It now gets the offer's hint.
  It then still asked up to three fronts each time. A hint of over a minute now ends the round, and the next round starts at another front, so a forging front costs it 2 minutes.

## Limits
If far more than a third leave, or many relays return at once, deferred clients come back after their turn. The front then defers nobody, so slots are used, but later arrivals can take them.
