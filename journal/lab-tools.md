# One link model and one origin for the lab's tools

## The problem
`run`, `scale` and `bridge-load` had three link emulators and two origins. A fix to one, such as the policer or the recorded links, reached
only its own tool, and a figure from one tool could not be laid beside another's.

## Links
`network.Shaper` now decides the loss, queueing and delay of every packet in all three tools. Two schedulers deliver what it has timed.

| Option | Verdict |
|---|---|
| The namespaces' event loops for every tool | Rejected without a run. A load generator's delivery writes to a WebSocket, which can block, and would hold up every other link of that loop |
| `DelayQueue`, a timer for each direction, for every tool | Rejected on [earlier figures](lab-network.md): with a goroutine for each direction, the scheduler took half of the namespaces' CPU time |
| One model and both schedulers | Chosen. `DelayQueue` has 72 lines, and no rule about links |

## Origins
`bridge-load` had its own request format, pattern, verifier and echo. It now runs `traffic`'s streams over its sessions. That needed a connection
other than a TCP socket, and two hooks that report bytes and chunk latencies as they happen, because a history of every delivery would grow with the load.

The guess was that the generator would become the limit: `traffic` encrypts a key stream at both ends, where the old verifier compared memory. It did not.
Three alternating runs of each had 16 of 32 cores, at 2 to 35% host CPU. The host took CPU time from the first pair, which has the worst figures of both.

```sh
bin/pathfrost-lab bridge-load bulk paced lab/scale/operator-load.yaml --duration 3s --cores 2 --routes direct --users 1000 --surge 100 --arrivals 50
```

| Figure | Own origin | `traffic` |
|---|---|---|
| `bulk`, Mbit/s | 1,988, 2,469, 2,730 | 1,966, 2,861, 2,829 |
| `bulk`, the bridge's CPU s/GB | 4.3, 3.4, 3.1 | 4.3, 3.0, 3.0 |
| `paced`, CPU s/GB | 38.2, 30.7, 24.1 | 38.2, 24.5, 25.6 |
| `operator-load`, cores per 10,000 users | 5.8, 4.8, 4.6 | 6.0, 4.2, 5.2 |
| Messages per user-second, in; out | 4.0; 4.1 | 4.0; 4.0 to 4.2 |
| Added delay of a download, p50, ms | 7.6, 6.7, 6.1 | 8.0, 6.8, 7.2 |
| Added delay of a chat, p50, ms | 3.6, 2.2, 2.3 | 3.3, 2.4, 2.4 |

Pings and chats now keep their rate while a reply is late. Before, each waited for the previous reply.

## What stays apart
- `test/promises` has its own endpoints and checker. It would be no independent check otherwise.
- The demo serves one file to `curl`. It shares the payload generator, and has no streams to verify.
- The simulations in the tests of `session` and `policy` run on virtual clocks, below the lab's layer.
