# Moving new connections off a bad bridge

## Problem
With no `exit_canaries`, a bridge whose name servers took 6 s failed every open for as long as that lasted, although other bridges worked. A slow or lossy
bridge kept its users too. The target: it loses its new connections within 5 s, but not when every bridge is as bad, and not through one user's bad names.

## Options

| Evidence | Verdict |
|---|---|
| Users' failed lookups | Rejected by reasoning: a user can cause any number |
| `TCP_INFO` of the relays' WebSockets | Rejected by reasoning. A bridge with three chats sends 15 segments a second, too few to measure loss in 3 s. The evidence ends once the relays have left, an idle bridge has none, and a reverse proxy hides it |
| The forwarding links | Rejected: with two bridges the one link looks the same from both ends |
| A query for the root zone | Rejected: a resolver that has lost its upstream still answers it from its cache |
| Probes to a few nodes of all roles, and a random name under `com` | Chosen |

TCP does the measuring, so a busy or paused peer does not look slow. The better half of the references counts: the best one may share the bridge's data
centre, and the worst may be the faulty node. The verdict reuses the notice for a failed exit, so released clients follow it.

Nodes compare by a rule with no clocks. A bridge must be bad for a second, and get four good reports from one peer meanwhile. Good is half of bad, so a
fault that all share ends the good reports first.

## Results
`bench/client/impaired-bridge-*.yaml`, standby off, seeds 1 to 3, host CPU 49-77%. With no fault, the slowest first byte is 0.60 s.

| Fault of one of two bridges | Verdict after | Slowest first byte from 5 s on |
|---|---|---|
| Name servers take 6 s | 3.2, 2.4, 2.4 s | 0.71, 0.55, 0.88 s |
| Name servers fail (one run) | 3.1 s | 0.69 s |
| 10% loss | 2.9, 3.3, 1.9 s | 0.77, **1.15**, 0.70 s |
| The same, with the last change below | not read | 1.00, **1.23**, 0.98 s |
| 2 s each way | 6.5, 6.6, 6.2 s | 0.64, 0.75, 0.57 s |
| 300 ms each way (one run, CPU 93%) | 1.4 s | **3.2 s** |

In one run each of the old version (CPU about 90%), 8 connections did not open with the slow name servers, the slowest first byte was 3.9 s with loss, and 0.60 s with the delay.

With the same fault at both bridges, no bridge became impaired and no client moved.

At 300 ms the connections go to the healthy bridge, but the successor's handshake still crosses the slow one, and its relays move only afterwards.
A signal that tells relays to leave at once would shorten that. It was not built.

## Wrong guesses
- **That the bridge could meet 5 s at a delay of 2 s.** The peer's reports take 2 s, and wait behind a retransmission timeout; the notice takes 2 s more. The client's own
  second session is in time, about 1 s after the fault. It failed only because the client returned to the old session when that answered again: first bytes of 21-25 s.
  Comparing round trips was not enough, since a path keeps its old round trip after a silence.
- **That TCP's smoothed round trip would do.** At 300 ms the verdict took 3.2 s, and 1.4 s with the smoothing undone.
- **That an idle peer may test its name servers at the usual pace.** A bridge that has resolved no name starts testing only when another asks. Its first query came 0.75 s
  later, and in the simulation it sometimes still reported good health while all name servers were down.
- **That peers notice a shared loss in time by themselves.** A bridge that is lucky at first keeps its low probe rate. A bridge now asks its peers for the full rate from 1% of loss.

| 300 simulated runs each | 20% | 10% | 5% |
|---|---|---|---|
| A verdict although both bridges lose that much: before; after | 3; 0 | 21; 0 | 43; 6 |
| No verdict within 4 s when one does: before; after | 0; 0 | 8; 6 | 248; 248 |

## Cost
Each bridge sends 40 packets and one query a second; under loss up to 200 packets for a few seconds, and then 60.

Testing the name servers only on doubt was considered and not built. Cached answers hide a resolver that has lost its upstream, so any slow or failed lookup of a user
must count as doubt, and a bridge with thousands of users has one every second. Only idle bridges would send less, and their first user would wait for the detection.
