# A half-used shared uplink never recovers from a cut of 10 s

**Found by** an independent tester of the whole system past its limits, in 0.4.0. It is fixed.

**Symptom.** 200 chat users shared an uplink of 1 Mbit/s and used 0.46 of it. After a cut of 10 s they offered it 4.7 to 6.0 Mbit/s for as long as the run lasted. In four runs 11 to 28 streams broke, and a third of the chats were stalled at any time.

**Cause.** Recovery traffic had no congestion control. At the link's return each client completed a dial, an offer and a standby, and many took their own outage for a fault of the owner and redialed their only relay.
The resulting loss made more paths late, which started the same remedies again.

**Fix.** [One budget](../recovery-budget.md) spaces a client's attempts by how long nothing was acknowledged, and the return of an old relay cancels those in progress. That page has the options that failed.

The same mistake loaded an overloaded bridge. The users of a crashed one asked for a relay every 11 s on behalf of their lost sessions, which took a quarter of a survivor's CPU. They now ask three times.

**Cost.** After an outage of over 3 s, a client is without its standby and a new spare for up to 70 s. A relay loss in that time costs up to 3 s and a dial more.
If the relay left during the outage, the replacement comes up to 1 s later.

**Tests.** `TestUsersOfOneLinkSpreadTheirAttemptsAfterAnOutage`, `TestRelayLossAfterAnOutageDoesNotWaitForTheBudget`, `TestRelayThatLeavesDuringAnOutageIsReplacedAtItsEnd`,
`TestClientAddsFewPacketsToTheQueueAfterAnOutage`, `TestCancelDialsEndsADialThatHasOutlivedItsRequest`, `TestCrashedOwnerCostsAnOverloadedBridgeFewHandshakes`.

**Still open.** An independent tester cut the link for 35 s: 6 and 8 of 200 chats broke, in one run each of two builds. With queues of 0.05 and 0.1 s, 2 of 4 runs on busy cores collapsed, and 0 of 2 on a later build.
The budget does not slow a client without a live relay. `TestUsersWithoutARelaySpreadTheirAttemptsOnACongestedLink` shows that, and is expected to fail. That it also causes those two results is not shown.

**The cut of 35 s, traced.** The users who break are those whose relay left during the cut, about 18 of 200 at a half-life of 5 minutes. They need a TLS handshake with a front within 25 s,
on a link that the others keep full, and whose queue drops large packets first. Slowing those users, as the test asks, would therefore not save them. The others' load has two parts:

- Every path has ended after 25 s. The new path's hello and its padded acknowledgements were 1.6 Mbit/s, since each reply to a small probe proves the last hello lost and allows the next.
- TCP was 1.1 Mbit/s, of which 0.7 came from connections older than the capture. The kernel keeps sending what a closed socket holds, such as the ClientHello of a cancelled dial.

| Change; one run for each figure | Broken streams | UDP from 5 to 15 s after the cut, Mbit/s | All traffic after 65 s |
|---|---|---|---|
| None | 15, 10 | 2.7 | 3.1 |
| Such a path's hellos keep to 400 B/s, and its acknowledgements are not padded | 8 | 1.2 | 1.0 |
| And the debt does not fall while the queue lasts | 9 | 1.1 | 0.6 |
| And closed sockets are reset, by the harness | 15 | 1.3 | 0.6 |
| Instead, an offer restarts 3 s after a long outage | 14; with the resets 9 | 1.2; 1.1 | |

The link recovers sooner, but as many streams break. The first change also delays a single user's resume by up to 2.4 s, which matters after an outage of almost 60 s, and the second can keep a debt without end.
They are in the commit "Trial: pace the hellos of a path after a long outage, and keep the debt while the queue lasts", which was reverted. Keeping the paths open through the resume window would remove the first part, and was not tried.

**The first test was too weak.** It began to count one step after the link's return, and counted an attempt when it started, so it missed those that the outage had held. It passed without the budget.
It now counts handshakes too, and fails without the budget, without the cancelling, and without `RestartDelay`. `TestOfferRestartsAfterItsRestartDelayUnlessTheResumeDeadlineIsNear` covers the dialer's part.

**On a busy host the collapse still occurs.** An independent tester ran the same test on cores that other work also used. Of four runs that reached the cut, two passed.
One recovered, and collapsed 25 s later while fronts or brokers reported an overload: it offered 3.8 Mbit/s at its end, and three streams broke. Another ended at 2.5 Mbit/s, with the [detection of blocked fronts](../blocked-fronts.md) disabled.
Two further runs offered 3.4 and 7 Mbit/s before any cut. A short lack of CPU time is the suspected trigger. That was not isolated, and no test shows it.
On three cores of their own each, beside other work on the host, ac8013b6 then passed one of three runs and 629d0ff1 two. The failures ended at 3.1 to 4.7 Mbit/s, with 0 to 2 broken streams. So the earlier passes were partly luck, and the cut of 10 s is not fixed.
