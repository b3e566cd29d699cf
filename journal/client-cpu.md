# The client's CPU for a download

## The problem

At 100 Mbit/s the client took 48-52 ms of CPU per MB. `ssh -D` takes 8, and wireguard-go 48. On a phone that is battery.

## The roofline

A megabyte is 900 packets. Each needs a `recvfrom` (about 2.5 µs on this virtual machine), two passes of AES-GCM (0.7 µs), copies (0.3 µs) and the session's bookkeeping (1.5 µs).
With the writes to the application and the acknowledgements, that is about 6 ms per MB. These are estimates from the profile. Half of the distance is 29 ms.

## Where the time went

`perf` showed 2.9 system calls and 0.9 context switches for each packet. Packets arrive one by one, and each woke five goroutines in turn.

| Part | Share |
|---|---|
| The scheduler: futexes and `epoll` | 20% |
| Pion's DTLS reader, which starts a goroutine for each read | 18% |
| The runtime's monitor thread, woken by each system call after a pause | 14% |
| Writing to the application | 12% |
| Reading the socket | 11% |
| Path and session | 11% |
| Garbage collection | 6% |

## Options

These are single runs of `bench/client-cpu.yaml` with 150 MB, on three cores of a shared host. The rate was 77-79 Mbit/s in all.

| Option | ms per MB |
|---|---|
| No change | 51.6 |
| The socket's reader pauses for 1 ms; for 3 ms | 43.4; 36.6 |
| Application records are decrypted on the socket's goroutine | 41.7 |
| Both, with 2 ms | 34.0 |
| **Both, with 4 ms** | 29.3, 30.1 |

The pause applies from 1,000 packets a second on one socket, about 10 Mbit/s, so chat, calls and audio never wait. It adds up to 4 ms to the arrival times that congestion control sees.
That is below its noise floor of 6 ms, which is why the pause is not longer. A fixed threshold for "the read had to wait" would pause after every packet on a slow processor, so it is relative to the quickest read.

The keys come from pion's serialized state. If a later pion drops those fields, `TestRecordOpenerTakesEachAuthenticRecordOnce` fails, and the client falls back to pion's reader.
The first version silently did fall back, because pion's header parser leaves the length unset.

## What remains

Each packet still wakes the thread that waits in `epoll`, even while the reader pauses, and that thread wakes the monitor: together about 40%. UDP has no low-water mark.
Only a socket outside Go's poller avoids that. It would be code for Linux alone, with a thread for each socket, and was not built.

## Uploads and TUN

`BenchmarkConnectorCPU` then measured each interface in both directions: 50 MB over HTTP/2 on a link of 100 Mbit/s, where downloads reached 65-68 Mbit/s and uploads 42.
It ran on three cores of a host with a load average of 120 to 300, which adds about a third. Each pair of builds alternated twice.

| ms per MB | Download | Upload |
|---|---|---|
| `ssh -D`; wireguard-go | 8.8; 55.6 | 3.8; 63.6 |
| SOCKS or HTTP, before | 30-33 | 77-83 |
| **SOCKS, with records sealed outside pion** | 32 | 54-56 |
| TUN, before | 47 | 98 |
| TUN, with records sealed outside pion | 48-55 | 78-79 |
| TUN, also writing large segments | 41-43 | 82-84 |
| **TUN, also reading them whole** (three later runs, in which SOCKS took 29-33 and 52-53) | 36-40 | 66-72 |

Pion's writer starts a goroutine for each record, as its reader does. A record's sequence number is its GCM nonce, and pion still writes alerts and repeats its Finished.
Separate ranges of numbers for the two writers would show on the wire, and the peer's replay window would drop the lower one. The sealer therefore lies below pion, and encrypts those few records again with its own counter.
A native relay uses it too, for everything that it sends to a client. That gain was not measured.

The TUN stack wrote each segment with a system call and a checksum. A Linux device takes up to 32 KiB with a virtio header: a download now averages 15 kB a write.
Phones' devices take no such header, and gain nothing.
The device's library split each large segment of an upload, and the stack joined the parts again. The client now reads the device itself.

An upload through SOCKS now divides as follows.

| Part | Share |
|---|---|
| `sendto` for each packet, with the lab's routing | 25% |
| The runtime's monitor thread | 20% |
| The scheduler, woken by acknowledgements and the pacer | 19% |
| Session, SCTP and both encryptions | 15% |

UDP segmentation offload would save part of the first row. It must pass through SCTP, DTLS and ICE, and was not built.

## On a quiet host

Three alternating runs on 32 idle cores gave 52.0, 52.2 and 54.3 ms per MB for 0.3.2, and 22.3, 19.8 and 23.6 with both changes.
