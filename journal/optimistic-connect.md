# Round trips of a new HTTPS connection

**Problem.** The first HTTPS byte took 3.1 round trips through the proxy, and 4.1 behind TUN: a lookup, the dial, the handshake and the request. The minimum is 2. WireGuard takes 4.1.

An application sends its hello only after a success. So the dial's round trip can be saved only by reporting success early, and the lookup's only by inventing an address or remembering one.

| Option | Result |
|---|---|
| Confirm every port at once | Not built. A scanner or a client with fallback addresses would be misled, and protocols whose server speaks first gain nothing |
| Send any first bytes with the open | Not built. An unanswered open moves to another bridge, and would repeat a POST |
| **Send one TLS record, for port 443** | Built. It is the default only for the protected browser, which shows an error page either way |
| **Dial a name's port 443 after its lookup** | Built later, and on: see [Preconnects](#preconnects) |
| **Cache the exit's answers** | Built, and on. It is truthful, and saves nothing at a name's first lookup |
| **Placeholder addresses** | Built, behind `optimistic_connect`: a missing name then seems to exist |

Round trips to the first byte, 310 ms from the origin, in seven fetches with curl at a load average of 200 on 32 cores:

| Route | 5081176, from the study | Default | `optimistic_connect` |
|---|---|---|---|
| SOCKS5, CONNECT | 3.1 | 3.13-3.27 | 2.15-2.28 |
| The protected browser's port | 3.1 | 2.15-2.21 | 2.18-2.23 |
| TUN: a cached name | 4.1 | 3.12-3.13 | 2.16-2.22 |
| TUN: a new or expired name | 4.1 | 4.13-4.16 | 2.19 |

The TUN stack delivers a hello with post-quantum keys in two segments. Sending only the first would gain nothing, so both connectors wait for the whole record.

## Preconnects

With those, default `--tun` still took 4.1 round trips for a new name, and its target was 3.2. Beside `ssh -D` its first byte took up to 1.21 times as long, and a page up to 1.38.
A truthful answer needs the exit's resolver, and a truthful handshake the exit's dial, so only running both in one round trip remained.

| Option | Result |
|---|---|
| The client dials `name:443` beside the lookup | Not built. The exit might pick another address than the application. Where sites share addresses, a connection could then reach a server that lacks its site |
| The exit parks a socket for a later open | Not built. The open still takes the tunnel's round trip |
| A second stream, which reports the address that it dials | Not built. The application's SYN can precede that report |
| Answer from an expired cache entry | Not built. It saves nothing for a new name |
| **The lookup's stream becomes the connection to the answer's first address** | Built. Both ends know the address from the answer itself |

On a link with a round trip of 705 ms, the first byte of a new name took 2.21 s in four of four fetches: 3.13 round trips, as through SOCKS. It had taken 2.83 s.
The first HTTPS connection after the start still takes 4.0, since it earns the first credit.

The first objection to this design was that it connects to every name that is looked up. The credit bounds that at two connections for each real one.
A wait for an unanswered preconnect ends after 2 s, because it cannot move to another session when the owner fails.
While a direct route lists a public range there is none: a bank would see the exit's connection just before the user's own.

Port 80 gets no preconnect, so plain HTTP behind TUN takes three round trips, as through WireGuard. A lookup does not tell the port, and most connections are to 443.

## Plain HTTP

The proxy's first request waited for the dial: two round trips, as with `ssh -D`. It can go with the open without any false report, but an open that moves to another session sends it twice.

| Option | Result |
|---|---|
| Always send it, and repeat it | Not built. It breaks the promise that no byte arrives twice |
| Always send it, and never move that open | Not built. A request during the loss of a bridge would fail, and now it succeeds |
| **Send `GET` and `HEAD` under `optimistic_connect` and in the protected browser** | Built, since browsers repeat these themselves after a reset. [Removed](bugs/optimistic-get-executed-twice.md) after one was executed twice |

## The first datagrams of a flow

`BenchmarkConnectors` timed eight workloads on four links. Its worst median was a call behind TUN on the satellite link: a p90 round trip of 1.53 times direct UDP's, in three of three runs.
A socket's datagrams waited a round trip for the exit to accept its flow, as every new QUIC connection did too. UDP reports no success, so they now go with the open. That gave 1.02.
They still wait while no path works, because the session drops a datagram after 200 ms.

The next worst, 1.23 to 1.29 for a page on DSL, was the host's load: SOCKS alone took 1.05. A trace shows the exit's window at 45 KiB for two round trips there, until the first reader level.
