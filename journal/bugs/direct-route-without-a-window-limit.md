# Direct routes cut slow readers on phones, macOS, Windows and older Linux

**Found by** an independent tester of [the spool of direct routes](direct-route-lacks-a-spool.md), who named three cases. It stays open without spool memory, as on iOS.

**Symptom.** An origin with a send timeout of 60 s cut steady readers of 4 and 8 kB/s that plain TCP serves. All origins here use BBR, and each run lasted 170 to 240 s.

| Cut readers | Plain TCP | Before | After |
|---|---|---|---|
| No limit on the window, at a round trip of 120 ms; one run | 0 of 24 | 24 of 24 | 0 of 24 |
| The mobile package with `SpoolMiB` 128, and 1% loss; five runs of 12 or 40 readers | 0 of 144 | 11 of 144 | 1 of 144 |
| A Linux desktop, and an origin behind a veth pair; one run | 12 of 12 | 0 of 24 | Not run |

The first row is a Linux build whose `limitReceiveBuffer` returns 0, as on those systems. The spool had already fixed the last case. The one cut in the second row came beside 39 other slow readers, and was not traced.

**Cause.** Only Linux had a spool. Without a limit on the window, as before Linux 5.14 and so on many phones, it read at the rate for the smallest window. The mobile package gave it no memory.

**Fix.** macOS and Windows have the spool too. Behind a window without a limit it reads at its highest rate, 1.6 MB in 50 s. The mobile package gives it half of `SpoolMiB` in addition.

The macOS code compiles and has not run. Under Wine 8, with a runtime that takes its random bytes from `advapi32.dll`, the Windows code read ahead and delivered every byte.
There an origin's reset of an unread socket reads as a FIN, with and without the spool. Our guess that the query of `SO_ERROR` consumes the reset was wrong: without the query it is the same. Windows itself was not available.

**Cost.** On those systems every reader between about 2.3 and 32 kB/s is read ahead at 32 kB/s, up to 112 MiB in all. That is wasted if it stops early.

**Why the rest is open.** An iOS network extension has no memory for a spool. A fixed small receive buffer would slow every download from a distant origin, and we have no device on which to try one that grows.

**Test.** `TestSpoolKeepsAnOriginWritingBehindAnUnlimitedWindow`, `TestDirectRouteWithSpoolMemoryReadsAheadOfABlockedReader`. `TestOriginKeepsWritingBehindAnUnlimitedWindowWithNoSpoolMemory` is expected to fail.
