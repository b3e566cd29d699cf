# The lab's network

## Problem
Every figure in the project comes from emulated links, and the kernel here has no netem. The lab must hold 550 hosts,
run as root or in a user namespace, run many times at once, and leave nothing after a crash.

## Namespaces
| Option | Result |
|---|---|
| `ip netns add` | Bind mounts outlive a crash, names clash between labs, and it fails under `unshare -Urn`. |
| A holder process per namespace | Dies with the lab, but costs 1,100 more processes at full size. |
| **A file descriptor per namespace** | The kernel frees it with the lab. Chosen. |

Scripts want `ip netns exec`, so `up` writes symbolic links to `/proc/PID/fd/N` into `/run/netns`. A crash leaves only
dangling links, which the next lab removes.

A thread that enters a namespace is restored and unlocked, not discarded. Discarding is simpler, but the thread may have
forked a child with a parent-death signal, which would then be killed.

## Links
One TUN device per host sits outside its routers; inside, veth pairs are free. A TUN pair on every hop would be more
uniform and cost three crossings of user space per direction. A CGNAT is a second switch, so that each host behind it
keeps its own link.

A packet carries its scheduled time from the uplink to the downlink, so timer error does not add up. Burst loss is
timed, not counted in packets: a burst of five packets on an idle link would last through five retransmission timeouts.

Cost, with 24 clients at 100 kB/s and about 11,000 packets/s, variants run side by side for 20 s:

| Variant | Lab cores | Host CPU |
|---|---|---|
| `GOMAXPROCS` 32; 4; 2 | 1.03; 0.76; 0.57 | 40% |
| `GOMAXPROCS` 32; 8 | 0.87; 0.76 | 58% |
| The same two, with timers rounded up to 1 ms | 0.84; 0.70 | 58% |

The guess was that timer wake-ups dominate and rounding would batch them. It gained 4-8%, and was dropped. Fewer
threads gain more, but would cap fast links. A packet costs about 80 µs here and 45-80 µs at full size.
That includes the receiver's whole kernel path, which runs inside the write to the TUN device.

### Event loops
A later profile of `mobile-churn` showed what that experiment had missed: 49% of the lab's CPU time was in the Go
scheduler, waking one of three goroutines per host for each packet. The kernel path inside the TUN write was only 22%.
Up to four event loops (one for eight cores) now read all devices and deliver from one heap each, and sleep 0.4 ms after
any work. Both versions ran side by side, with the first release as the product:

| Scenario | Goroutines: lab cores, late packets | Loops | Host CPU |
|---|---|---|---|
| `mobile-churn`, 40 s, loops at normal priority | 1.95, 1.0% | 1.03, 9.9% | 68% |
| The same, loops at nice -20 | 1.89, 0.8% | 1.14, 0.2% | 67% |
| 14 downloads on equal links of 5 Mbit/s | 1.54, 0.4% | 0.89, 0.1% | 44% |
| `good-chat`, one client | 0.44, 0.8% | 0.46, 0.002% | 67% |

At normal priority the loops were ten times later than the goroutines, because one descheduled thread holds up a quarter
of all links. They therefore raise their priority, which needs root.

On equal links the goodput was the same within 1% without loss, and within 7% with burst loss. In all three pairs of
`mobile-churn` runs on one seed, however, the loops gave 10-12% fewer payload bytes. The cause was not found, so do not
compare a figure across the two emulators; measure both products with the same lab.

## Knowing when a run is wrong
The first two full-size runs shared the host with other benchmarks, at 90-93% CPU. They showed stalls of 11-31 s and
offers unanswered for over 10 s. Host load only hints at the cause, so the links now count packets delivered over 10 ms
late: 35% in the second run, and 4% in a shorter one at 76% CPU, which broke no promise. A full run at 67% had 2.3%.
Reports print that share, because mean load can mislead: runs at 65% with bursts from other processes had 20%.

## Check against an independent measurement
Snowflake had been measured earlier with another emulator and another traffic generator.

| | Earlier | This lab |
|---|---|---|
| 50 MB, good | 113-122 s | 118-120 s |
| 10 MB, lossy | 162-211 s | 179-189 s |
| 10 MB, slow | 149-178 s | 158-167 s |
| Relay bytes per payload byte, good | 1.28-1.31 | 1.30-1.31 |
