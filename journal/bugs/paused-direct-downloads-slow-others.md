# Paused direct downloads slowed the others to a quarter

**Found by** an independent tester of [the limits for phones](mobile-limit-and-direct-routes.md). It is a regression against eab18fc4.

**Symptom.** Beside 16 paused direct downloads, another ran at 150 MB/s on loopback, where it had 600.

**Cause.** One budget of 1 MiB, sized for a phone, covered the copy buffers of every process. A paused download holds 96 KiB, so eleven left 4 KiB for each copy of the others.

**Fix.** The budget belongs to the router. A desktop gives it a sixteenth of the host's memory, and a phone keeps 1 MiB.

These are the times of 300 MB from nginx beside 16 paused downloads, in seconds. Each is the range of three alternating runs, with all programs on two cores and no emulated link:

| Interface | eab18fc4 | Before | After |
|---|---|---|---|
| SOCKS5 | 0.32-0.37 | 1.16-1.36 | 0.36-0.41 |
| HTTP proxy | 0.38-0.42 | 1.22-1.50 | 0.36-0.41 |
| TUN | 1.00-1.23 | 2.19-2.97 | 0.89-1.00 |

**Cost.** 1,024 direct connections that are blocked in both directions can hold 160 MiB on a desktop.

**Test.** `TestPausedDirectDownloadsLeaveLargeBuffersForAnother`.
