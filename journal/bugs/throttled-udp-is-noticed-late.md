# Throttled UDP is noticed late, or not at all

**Symptom.** A transfer stayed on UDP that was throttled to more than 500 kbit/s from the start, although a TCP relay would be faster.
A limit that begins in mid-use stalls a transfer for 13 to 15 s at 256 kbit/s.

**Cause.** A censor's policer looks like a narrow link or a fade. Only a trial tells them apart, and it takes a scarce TCP slot.
So a trial started only below 500 kbit/s, or after a fall to a quarter that fresh relays do not end. A higher threshold for all would put ordinary mobile links on trial.

**Fix, for a limit from the start.** Those links have a queue, and a policer has none. The sender's rate bound already knows which it meets, so a bridge now reports it in an extension,
and behind a policer the threshold is 2 Mbit/s. In the simulation the report was set in all samples behind three policers, and in none behind two queues, one with 2% loss.

| 12 MB on a link of 8 Mbit/s, three users a run, 40-46% CPU | Before | After, two seeds |
|---|---|---|
| UDP policed to 1.5 Mbit/s | Half in 45 s | 28-34 s |
| To 1 Mbit/s | | 29-33 s |

*Wrong* at first: the trial began while the transfer still gained speed, and UDP's own rise to twice that baseline counted as the end of a fade. No user left UDP.
The baseline is now taken again when the TCP relay works.

A trace of a failed trial showed that the TCP path started at 2 kB/s. Beside the backlog of UDP its handshake counted as a sample of its rate, by which it was paced.
Samples now start after four packets. In the simulation the third second of such a path has 398 kB instead of 109 (`TestTCPRelayThatJoinsAPolicedTransferRaisesItsRateAtOnce`).

**Cost.** A transfer behind a provider's policer of 0.5 to 2 Mbit/s holds a surplus TCP slot for about 8 s, at most once in some minutes.

**In mid-use,** the standby now carries [the shortfall](../standby-shortfall.md) of a policed relay, and the trial ignores those bytes. That shortens the stall, and the client leaves UDP no sooner.

| Stall of endless downloads of 4 Mbit/s, when UDP falls to 256 kbit/s | Users | Median | Range |
|---|---|---|---|
| Before | 12 | 12 s | 10-20 s |
| With the shortfall | 24 | 6 s | 3-12 s, and two whose trial expired before the TCP relay had its rate |
| And [a TCP path that is not paced by its handshake](tcp-path-paced-at-its-probes.md) | 12 | 5 s | 2.3-8.9 s |

In a further run of the last build the bridge reported an overload just before, which suspends trials for 30 s, and all four users stalled until its end.
"Trial: start the trial without UDP 1 s after a policed collapse" passed the known test, but three of eight users then stalled for 14 s or more, and it broke `TestTrialThatTheBridgeAnswersLateIsNotRepeated`.
It was measured before the last row's change, and may deserve another try.

**Still open.** The stall in mid-use, a policer above 2 Mbit/s, and a queue above 500 kbit/s.
[A wait of 1 s instead of 3](../carrier-choice.md#the-stall-when-throttling-begins) gave 11 to 12 s, and took six times as many TCP slots in a fade.

**Tests.** `TestTransferLeavesUDPThatIsThrottledToAMegabitFromTheStart`, `TestMegabitLinkWithAQueueHasNoTrialWithoutUDP`, `TestRiseOfTheRateOverUDPDecidesNoTrial` and `TestOnlyLossWithoutAQueueIsReportedAsAPolicer`.
`TestTransferLeavesUDPSoonAfterThrottlingBegins` is expected to fail.

## A first trial without a policer's report skipped the standby

An independent tester policed UDP to 64, 128, 256 and 400 kbit/s on links of 2 Mbit/s, with no TCP relay. A new client with a bridge of 0.4.0, which reports no policer, had 0.03-0.30 Mbit/s over 55 s.
With both old or both new it had 1.1-1.5. A censor that queues caused the same wait for the second trial, which is up to 5 min.
Minutes at a tenth of the rate under a censor cost more than a narrow link's seconds in one trial, so the rule was removed again. In three pairs of `narrow-upload` at 23% CPU that cost nothing measurable: the stall's p99 was 1.9-2.1 s without it and 1.4-2.5 s with it, and chat's 1.1-1.2 s with both.
`TestTransferLeavesUDPThatIsShaped` shows that a transfer leaves shaped UDP in its first trial.

## Open: the standby is slower beside UDP of 24 kbit/s

The same tester ran `bench/tcp/udp-nearly-blocked.yaml` with two seeds, and under 0.3% of the packets late. The standby alone has 1.5 Mbit/s with either build, and from 40 kbit/s the medians are level.

| Build | Median Mbit/s of six users | Longest wait, s |
|---|---|---|
| ac8013b6 | 1.18, 1.14 | 1.3, 1.7 |
| 55e9ae14 | 0.76, 0.61 | 4.0, 3.7 |
| With the old bridge | 1.22 | 1.2 |
| With [the standby's reserved window](narrow-links-slower-than-before.md) | 1.05, 0.87 | 2.8, 2.6 |
| Without the shortfall; without the policer's report | 0.77; 0.83 | 3.2; 4.8 |

The reserved window explains about half, and restoring it would overrun narrow links at each launch. The rest is in the bridge, and its cause is not known.
