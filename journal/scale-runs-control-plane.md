# Brokers and fronts on many machines

## Questions

One machine with 32 cores leaves two questions open.

1. Does throughput grow with cells? On one machine the generators, twelve brokers and the kernel's loopback compete for the same cores and caches.
2. Do brokers and fronts hold 400,000 users, 250,000 relays and a surge of two million? The generators alone need more than 32 cores for that.

The machines had four cores each, and tunnels between them that use those cores. Their processors and neighbours vary: one broker's host showed 35 to 46% CPU before any load.

## Cells

Each broker was pinned to two cores. Each cell had 20,000 relays, three generators and a window of 4,000 offers. Runs alternated.

| Offered for each cell | One cell | Four cells |
|---|---|---|
| 15,000/s | 14,988; 14,924 | 60,010; 57,416 |
| 20,000/s | 19,883; 18,541 | 75,904; 71,592 |
| 28,000/s | 25,800; 21,384 | 83,842; 79,787 |
| 40,000/s | 26,670; 21,394 | 89,241; 78,128 |

The ratio of the peaks is 3.3 and 3.7. Runs of one size differ by more than the ratio differs from its target of 3.5. The brokers used about three quarters of their cores, so the window may have been a limit too.

## The whole population

| Run | Result |
|---|---|
| One generator with 8 cores for all sessions and relays | **Invalid.** Its single executor fell 16 s behind from about 280,000 sessions on. Relays then answered late, and 149,000 sessions broke. The first guess, a limit on polls at the fronts, was wrong: held polls seemed stuck at 134,000 only because the gauges were sampled in that executor too |
| Eight generators of sessions | **Invalid.** Each mapped the heap for all sessions, and ran out of memory. The surge alone then ran against brokers without relays. Fronts defer nobody in that state: brokers refused 44,000 to 65,000 offers a second, with a p99 of 90 to 119 ms |
| The same, with the heap divided | No promise broke. Resumes in the loss took 5.7 s at p99, with a generator lag of 1.3 s. 12 answers counted as wrong |
| Twelve generators of sessions, and answers that wait for their assignment | No promise broke, no wrong answer. Resumes took 5.4 s, with a lag of 54 ms |

**Sessions in several generators.** A broker matches a session with any generator's relay, and the session must see that relay die. Putting the time of death into the answer would need no messages,
but the client's policy releases matches at times that nobody knows in advance. So generators mirror their shared matches over TCP (`shards.go`).

The check of answers did not tell a foreign offer ID from an assignment that had not arrived yet. With a lag of 1.3 s the second is likely, and the count fell from 12 to 0 once answers waited for it. That is evidence, not proof.

**The resume's tail** belongs to symmetric clients: 10.3 s at p99 in the loss and 9.9 s in the surge, against 4.0 and 0.5 s for the others. The model lets 8% of their paced attempts fail, and tries each for up to 16 s.
A real client uses its standby meanwhile, which this generator does not model.

That tail was the model's fault. The scenario turns on birthday punching, and those were the attempts that failed: 8% of a tenth of all resumes is nearly the whole hundredth that p99 leaves out.
A real client behind random ports leaves its open relay once it has a paced one, and keeps a paced spare. The generator's clients did neither, so the open relays were always full.
It now models that (`paced.go`). Nothing in the broker changed for it.

Hedging each birthday attempt at once would also have cut the tail. It was not built: it doubles the most conspicuous burst of a method that is off by default.

At half the size, on one machine with eight brokers of two cores and no real fronts, resumes in the loss then took 1.2 s at p99, and 2.8 s behind symmetric NATs (one run, 36% CPU on average and 84% at the peak).
No resume was shed there. In the run on many machines 24,000 were, on hosts at up to 91%, and that made the 4.0 s of the other clients.
A profile of the burst has no single cost to remove: the key exchange is 16%, the token's signature 8%, system calls 18% and peer links 11%.

**Offers for each arrival** count resumes and spares too. Of 34,000 offers a second in the surge, fronts deferred 22,000 to 24,000, and brokers refused about 7,000.

## The question after the changes to resumes and deferral

At half the size on one machine, with no real fronts, resumes now take 1.2 s. Do they meet 4 s at full size through real fronts, and does the ratio of four cells to one hold with fewer heartbeats?
Brokers and fronts get eight cores, because the tunnel takes one and hosts with four had reached 91%.

| | Before, two runs | Final, one run |
|---|---|---|
| Resume in the loss, p99; behind symmetric NATs; behind port-restricted ones | 5.4 to 5.7 s; 10.3 s; 4.0 s in the second run | 1.9 s; 3.4 s; 1.3 s |
| Resumes shed | 24,008 in the second run | 0 |
| Offers for each arrival; without the repeats of clients that ignore hints | 1.67 to 1.69 | 1.54; 1.21 |
| New sessions that brokers refused in the surge | 758,648 in the second run | 129,500 |
| Brokers' cores: steady; surge | 5.8 to 6.3; 8.5 to 8.6 | 9.8; 7.1 |

The generator, the cores and the product all changed, so the gain in the first row cannot be divided among them.
The steady load costs more, since it now has several hundred paced attempts a second, whose relays repost for 20 s each. Twice the cores may add to that.

Four cells reached 66,463, 73,783 and 71,974 matches a second, and one cell 18,572, 20,725 and 23,476, in alternating runs. The ratios are 3.58, 3.56 and 3.07.
Both sizes were slower than before: the hypervisor took 2 to 69% of the hosts' busy time.
