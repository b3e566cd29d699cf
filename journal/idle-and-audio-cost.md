# The data that an idle chat and audio cost

## An idle chat

One connection exchanges 100 bytes a minute through a native relay. That cost 0.65 MB an hour, and 0.39 with `--metered`; WireGuard costs 0.05. The targets were 0.25 and 0.15,
with no longer stall for an incoming message. A capture of the default client, which holds a standby, gave:

| Part | Bytes a second | Change |
|---|---|---|
| The relay's ICE check every 5 s | 43 | Left out while the session's probes pass: 9 |
| The session's probe every 10 s | 23 | Kept |
| The standby's probe every 30 s | 20 | Kept |
| Probes after each message | 17 | A standby counts like a spare: 8 |
| The messages, their acknowledgements and a copy | 15 | Kept |
| The client's consent check | 9 | Kept |
| The front's TCP keepalive | 7 | Now after 120 s |
| STUN for a prepared offer | 4 | Kept |

The two changes of the relay and the session took the default client from 143 to 102 bytes a second, and a metered one, which gains only from the first, from 118 to 82.
In simulation the p99 stall of a chat with a standby was 0.99 s before and 0.91 s after. **Both targets are missed:** two runs gave 0.36 and 0.38 MB an hour, and 0.32 and 0.31, before the front's change.

What would reach them was rejected:

- **Probing less than every 10 s.** Without a standby, that interval is the stall of an incoming message. With one, it is part of the 75 s in which a break is reported.
- **No consent checks while idle** would save 18 bytes a second. A DTLS flow without any STUN is unlike every browser's, and RFC 7675 forbids it.

A browser relay checks every 2.5 s whatever the client does, which alone is 0.3 MB an hour.

A relay still sends its keepalives once the client has been silent for 11 s, or the bridge repeats its probes. A vanished client's slot is therefore free at most about 10 s later than before.

## Audio

A stream of 200 bytes every 20 ms cost 1.87-1.90 bytes per byte. The bridge already read steady one-way flows above 16 KiB/s every 100 ms. From 4 KiB/s, that gives 1.39-1.41.

The price is that a lost packet shows only with the next one. These are simulated stalls of audio on mobile links, for two sets of seeds:

| Session | Reads | p90, s | p99, s |
|---|---|---|---|
| One relay and a standby | 20 ms | 0.81, 0.78 | 1.24, 1.20 |
| | 100 ms | 0.87, 0.87 | 1.23, 1.12 |
| Two relays | 20 ms | 0.72, 0.69 | 1.05, 1.05 |
| | 100 ms | 0.83, 0.82 | 1.42, 1.22 |

The p99 gets worse only with a spare, so audio is batched only for a session without one. That is the default for a light user, and for `--metered`.
A call is not affected, because any byte from the client ends the batching.

## The floor of an idle chat

A later run gave 0.32 MB an hour, and 0.26 with `--metered`. The messages (15 bytes a second), the probe that bounds the report of a break (23) and the two consent checks (18) are 0.20 MB an hour,
so 0.15 cannot be reached without giving one of them up. A held standby adds 0.07. Probing it every 60 s would save nothing, because its two polls must be renewed every 70 s anyway.
