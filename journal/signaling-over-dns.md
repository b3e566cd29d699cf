# Signaling over DNS

**Problem.** With every front of its link blocked, a client without a session never connected. Resolvers stay open in most blocks, and in some shutdowns.

A study gave the constraints. An offer has 650 to 900 bytes, and its reply 640 to 1,310. In 2026 Iran passed names of only 101 characters, in random case. With Unbound 1.17.1, four labels caused four A queries before the
TXT query; a response that was held for 0.3 to 1.5 s over UDP caused 5 to 7 copies of the query, and at 2.5 s the client got nothing. A broker takes up to 3.5 s, and only a client may repeat an offer (P7).

## Posting once

| Option | Result |
|---|---|
| The client chooses the ID, and the gateway remembers it | Not built. Each forged datagram makes state. After a restart or an expiry the client's repeated uploads post a second copy that it does not know of |
| The same, with a bitmap of missing fragments and a serial number in each status | Not built. The first copy may be posted before any status arrives |
| **The gateway chooses the ID** | Chosen. It costs a round trip, which also finds a working resolver with one short query in place of 20 long ones |

## No amplification

| Option | Largest response over its query, by UDP |
|---|---|
| Records over UDP | About 5 |
| Pad the fetch's name to 101 characters | About 4; EDNS padding does not pass a resolver |
| Leave out the OPT record to pay for a short answer | Over 1: a record needs 14 bytes, and OPT has 11 |
| **No record over UDP** | 1 |

The last needs the resolver's TCP, which RFC 7766 requires but which some networks may block. No real resolver was tested. It has two further gains: only a verified source opens a transfer, so a limit for each
prefix means something; and a fetch can be held for 1 s without a resolver's UDP timer repeating it. `dns.Server` answers a connection's queries one at a time, so the gateway has its own short loop around `dns.Conn`.

Uploads are acknowledged by an empty answer, so they need no TCP. A lying resolver can forge that, which only costs the exchange's timeout. The client uses `net.Resolver.LookupTXT` for plain DNS, so that an application's resolver applies.

## When to start

Plain queries show the zone to the provider, so a false start is a harm, not only a cost.

| Rule | Fault |
|---|---|
| As the next transport, after 1 s | Every slow handshake shows the zone |
| After a fixed 5 s | Every outage of over 5 s does, when the link returns before TCP's backoff ends |
| **3 s after a neutral name has resolved, unless a front has been reached by then** | Chosen. A client whose first four fronts are blocked and whose fifth works still shows it |

A front that completes TLS and then fails is usually a restart of the brokers, but may be a closed CDN account. It counts as blocked after 15 s.

## Wrong guess: the caller repeats a failed request

The first version sent one copy, and left repeats to the offer's own logic. The promise check (`broker-crashes-over-dns`) then found two answered offers lost, and replies after 16 to 19 s.
A broker had crashed with the request, and the gateway said so at once. But the selector went on waiting for the blocked fronts, and the relay stopped reposting meanwhile. A failure also brought back the 4 s of delays.
The transport now repeats a failed exchange once, as the other two do, and a failure only changes the order of routes.

The next run still had replies after 13 s. A resume had gone into the session just before its last path was declared dead, and that counted as "reached" for the session's timeout of 12 s. It now counts only while the session has a working path.

## Measured

`lab/scenarios/bench/dns-launch.yaml`: 20 clients on mobile links, four fronts and all DoH servers silently dropped, Unbound 30 ms from both the users' resolver and the gateway.

| Version, on seeds 1, 2 and 3 | Launch to first byte: median, s | p90 (target 10) | Slowest download | Mean CPU of the host, % |
|---|---|---|---|---|
| First, on seed 1 only | 8.2 | 8.7 | 9.0 | 60 |
| The same, on a later build | 8.4, 8.7, 8.1 | 9.1, **10.2**, 9.5 | 10.4, 10.9, 15.5 | 40-47 |
| That, fetching five fragments ahead | 8.3, 8.4, 7.9 | 9.3, **10.4**, 9.1 | 10.8, 12.6, 13.5 | 28-46 |
| That without the prefetch, repeating the link test after 1 s | 8.1, 8.5, 8.4 | 9.3, 9.9, 9.3 | 10.1, 12.4, 12.1 | 32-34 |

Each figure is one run, and the differences are within the spread. The prefetch (commit "Try fetching five fragments of a DNS reply ahead") was reverted, because it sends five times as many polls.
The repetition stays: before it, one lost packet of the link test cost 4 s, since `net.Resolver` merged the repeated lookup with the lost one.

About 4.5 s of a launch is the wait for the fronts. In `regression/dns-signaling.yaml`, on links of 80 ms, a launch took 6.5 s. A resume over DNS, with the last gateway dead, stalled for 4.2 s (one run, 67% CPU).

## Budgets at the brokers

At first all requests over DNS were one prefix, and so were the later requests of their sessions. That allowed a cell 300 resumes a second, 12 matches by port prediction and 15 reclaimed spares.
With every front blocked, 400,000 users need about 1,000 resumes a second, 300 of them with guesses (calculated).

| Option | Verdict |
|---|---|
| The resolver's prefix | A national resolver is again one prefix, and a censor can use every resolver |
| An address proof in each offer | A round trip and a longer upload for every client, and none without UDP |
| No limits but the gateway's | Sessions outlive their request, so anyone could collect enough of them to overload the brokers |
| **32 keys in rotation for rates, and one for disclosure and reports** | Chosen. It gives an anonymous attacker the rates of 32 prefixes, and no further relay |

## Left out

- The route is not saved, so each launch first gives the fronts their time.
