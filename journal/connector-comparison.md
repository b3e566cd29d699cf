# Every interface beside a plain proxy, ssh and WireGuard

**Problem.** The connector benchmark had one reference, native relays, and four links to which the code had since been tuned. It could not run 5081176.

**Design.** `BenchmarkConnectors` gives each pair of an interface and a link a user of its own, and runs all at once, so that the host's load affects them alike.
It has three new links, inputs that scale with the link, and calls and requests beside a download. This kernel has no WireGuard, so the reference is wireguard-go.
[Device performance](../docs/performance/device.md) has the tables.

## What it found, worst first

| Finding | Ratio to the best reference | Outcome |
|---|---|---|
| The client's CPU for an upload | 20 to 26, against `ssh -D` | [14 to 19](client-cpu.md#uploads-and-tun). Pion's writer and the TUN device's library were replaced |
| A bridge without spool reservations | 2.2 | [1.12, with the client's memory](exit-window.md#the-clients-memory) |
| Video and a large download on the fixed link, among 28 users | 1.64; 1.48 | Probably the same cause, which was not confirmed. Alone they take 1.07 and 1.11 |
| A call or a request in the first seconds of a download, at 50 Mbit/s | 1.56; 1.41 | [1.17 and 0.89](lossy-and-shared-links.md): the session took its own queue for another flow's. We had wrongly blamed its start. The Go API's call still took 1.47, and one through SOCKS 1.69, which we did not trace |
| A call beside a download through a browser: DSL; video on the fixed link | 2.40; 2.00 | Open. 5081176 took 2.13 and 6.95. Up to 13 browsers shared three cores, so the cause may be the host |
| Video through a browser on the satellite link | About 2 | Open. It was found last, in two runs on three cores |
| Plain HTTP behind TUN | 1.22 to 1.44 | [Left](optimistic-connect.md#preconnects): it equals WireGuard |
| A page and a first byte behind TUN | Up to 1.38 and 1.21 | [Up to 1.26 and 0.94](optimistic-connect.md#preconnects) |

## What went wrong

- Large downloads through Chromium first took 1.5 to 1.7 times as long, and video once 4.4. Several browsers and another benchmark shared three cores. One user alone got 1.06 to 1.24.
- The first comparison with 5081176 gave nothing: it printed only at its end, and its time limit came first. Each run is now logged.
- With 29 browsers on 32 cores, the setup used most of a limit of 118 s in three of three runs of this version, and one of three of 5081176. No error was logged, and the cause is unknown.
  The browser figures of this version therefore come from one or two links at a time.
- WireGuard loses over a tenth of a call's datagrams beside a download on two links. The best reference there is direct UDP beside the plain proxy.
