# Symmetric clients reach port-restricted relays by guessed ports

## Problem
In Snowflake's pool 1.75% of relays are open, and only those could serve a symmetric client. With 2% open relays and a third of the
clients symmetric, 20% of them were served while most slots were free. An earlier prototype with real Chromium and Firefox showed that
a page can add guessed ports as candidates: 300 of 300 connections through sequential and port-block NATs, and 92 of 100 through a
random one. Chromium checks 16 new ports a second and Firefox about 46, so the client has to supply the odds by opening mappings.

## How many mappings
The prototype opened 128 mappings for every predictable NAT. Mappings are the cost to the user: a port block of 512 is the
subscriber's whole quota. The planner now derives them from eight samples. Simulated first attempts, 2,000 each, with 0.3 to 2 s of
signaling (`go test -v -run FewMappings ./internal/nat/guess`):

| NAT | Prototype's mappings | Mean mappings now | Connect |
|---|---|---|---|
| Sequential, quiet or 10 flows/s | 128 | 18 to 19 | 100% |
| Sequential, 100 flows/s | 128 | 25 | 100% |
| Sequential, 300 flows/s | 128 | 73 | 99.7% |
| Sequential, 1,000 flows/s | 128 | 239 | 98.2% |
| Block of 64 | 128 | 18 | 97.6% |
| Block of 512 | 128 | 66 | 99.9% |
| Block of 2,048 | 128 | 242 | 99.8% |
| Block of 8,192 | 512 | 256 | 87.3% |
| Random | 1,024 | 1,024 | 93.8% |

- A block gets an eighth of its size, because nine connections of ten then need at most 17 guesses, about a second. That is more than
  the prototype used for a block of 2,048, where its 90th percentile was 2.9 s.
- The first version's burst covered two guesses. In the lab 2 of 41 attempts failed at 300 flows/s, where the simulation had
  assumed an almost instant burst. With 1 ms for each mapping it gave 97.2% at 300 flows/s and 93.8% at 1,000, because other flows took
  both ports. Three guesses at two thirds of the spacing cost the same mappings and about 0.2 s.
- Guessing only the next five ports from one mapping failed in the prototype at 100 flows/s (0 of 20).
- Sampling the counter again after the answer, to open only the mappings up to the next guess, saves about ten on a quiet NAT and costs a
  round trip. Not built.
- Opening birthday mappings gradually would use about 630 on average, by calculation, and take 6.3 s in place of 3.9 s. It also needs
  the default TTL throughout. Not built.
- With several public addresses only the proven one can be guessed, so the odds fall by the size of the pool. Such clients do not guess.

## TTL
A router that accepts packets for itself records the client's check, and then gives the relay's guess another source port. Twenty
predictable clients before 24 native relays behind such routers, one run each:

| First burst | Guessed matches that carried data | Clients served | Host CPU |
|---|---|---|---|
| TTL 64 | 8 of 78 | 5 | 60% |
| TTL 6, repeated later with the default | 34 of 34 | 20 | 82% |

Six hops fit one topology only. Rather than learn a TTL from failures, every burst is repeated once with the default TTL when nine
connections of ten would have succeeded. That needs no state, opens no further mapping if the first burst passed the NAT, and also meets
a guess that came before the burst. No real carrier's NAT was measured.

## Who may be guessed at
1. **The address that the front saw.** It can be a proxy's, an IPv6 address, or a forged header.
2. **A proof over HTTPS, like a relay's.** Clients would contact the probe over TCP, without a front.
3. **A signature in a STUN response.** Chosen. Only a host that receives at the address gets it, and it takes one round trip.

The first draft had two faults. A relay sees the proof, and could have replayed it as a client to have other volunteers scan the user.
The proof now commits to a secret that only the broker gets. The draft also named its probe in cleartext, a constant for a censor to
match; the relay now tries each probe's key.

The client does not mark its requests to ordinary STUN servers, which would identify it on any network. The price is that it must
contact a probe, whose address a censor can read in the directory. So it takes its samples first, and asks only if it will guess.

A relay's clock may be wrong, and the relay should not have to trust the broker for freshness. It takes the time from its own NAT proof.

With a valid proof for 160 guesses and no reply, the proven address got 160 packets from a native relay, 166 from Chromium and 964 from
Firefox. With an edited, self-signed or replayed proof another host got none.

## One rate for all relays
Firefox and native relays could guess three times as fast. In the prototype that cut Firefox's 90th percentile for birthday punching from
9.0 to 2.6 s. It would need browser detection and a second budget for a method that is off by default, so all relays use Chromium's rate.

## Wrong classes
Guessing does not change `nat-wrong-classes`: with native relays, seeds 1 and 4 gave 95.1% and 95.8% of matches with data, against 94.9%
and 95.5% before. A host that claims too open a class still costs a match or, as a relay with concurrent offers, up to three.

- **Open clients get port-restricted relays while a quarter of those slots is free.** 13 and 13 failures in place of 14 and 12, since
  the wrong clients then met relays of unknown class. It also served 221 of 240 clients in the broker's shortage simulation. Rejected.
- **Measuring at the start although a class is set.** It would remove the fault that the scenario injects, and say nothing about a
  measurement that is wrong. Not built.
- **Guessing when a relay that claims to be open does not connect.** It would have saved 2 of those 26 failures, and would make slow
  links burst without need. Not built.

Two runs during which another program exhausted the host's memory were discarded and repeated: both had offers without a reply for about
20 s, and one delivered 18% of its packets late and broke five streams. Two more never started, because Firefox closed its automation
connection at launch.
