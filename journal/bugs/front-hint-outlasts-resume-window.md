# A front's hint outlasts the resume window

**Found by** two independent testers, of the standby and of the core's promises, in 0.4.0. It is fixed.

**Symptom.** A front heard no bridge for 45 to 52 s, and then worked again. Up to two thirds of its sessions never asked again, and broke (10 of 16 after 52 s; none when the same outage was on the users' side).
Users whose relays left 5 s after such an outage stalled for up to 36 s beside a working front.

**Cause.** The hint was up to three quarters of the outage so far. The policy limited its own delay to the resume window, but the transport kept a copy of the hint and refused each attempt without a request.
Each layer had a test of its own, and both passed.

**Fix.** The transport only remembers what each front said, and when. With every attempt the policy states a `RefusalCutoff`, and earlier refusals no longer count.
It is the loss of the last relay or, while streams wait, a quarter of the remaining window ago.

The same mistake was in two more places:
- The backoff after a refused TLS handshake grew to 30 s, whatever the window. It now allows one dial 3.5 s before the deadline.
- A front that ended a working standby with a hint kept the client from every other front for that long. The joint simulation found this.

**Options.** The counts are calculated, for one front and a whole window.

| Option | Attempts against an isolated front | Result |
|---|---|---|
| The hint as it is | 10 | Breaks sessions |
| No hints for a session without a relay | 25 or more | One blocked front makes the client ask a spent one every 3 s |
| An eighth of the remaining window, as for offers | 28 | No session more survives than with a quarter |
| A quarter, and at least 1 s | 20 | Chosen. A fault that ends after 45 s costs at most 4 s more |
| A short hint from the front | 30 at 2 s | A front is not trusted, and cannot know a session's deadline |

**Cost.** A session that is about to break asks a spent front 13 times in its last minute, where it asked twice. It makes no further handshake.
With five spent fronts that was [measured](refusing-fronts-get-repeated-polls.md) as 75 requests, against 46.

**Tests.** `TestHintOfAFrontDoesNotOutlastTheResumeWindow`, `TestLossOfTheLastRelayEndsTheHintOfAFront`, `TestHandshakeBackoffEndsBeforeTheResumeDeadline`.
`TestRandomFaultsOfFrontsBreakNoStream` runs the real policy, driver, session and transport against up to five fronts with eight kinds of fault. One front recovers within 55 s. It checks that the stream survives, and bounds each front's carriers and handshakes.
