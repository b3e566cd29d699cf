# Transfers hung for minutes after a fault during a call

**Found by** an independent test of the core, which checked recorded histories against the promises.

**How it showed.** A link carried a voice call and was policed to 64 kbit/s for 50 s. A new upload of 30 kB, started 10 s after the fault, took
87 s or more instead of 0.4 s. Twenty UDP flows on a narrow uplink stopped all uploads, also after the flows had ended.

**Cause.** There were two.

1. Urgent packets do not wait for the session's or the path's pacer, but were charged to both without a bound. The debt is a time, so it remained when the rate recovered.
2. Urgent packets may exceed the windows, the pacers and the rate limit's pacer, so enough of them kept each closed to every other class.

**Fix.** Both congestion pacers hold at most 1 s of debt, or one burst if that is longer. After 5,500 bytes of urgent packets, a waiting lower class sends
one frame under the urgent limits. The rate limit's pacer forgives nothing: urgent packets already wait for it from 500 ms of debt on, and that frame is charged to it too.

**Attempts.** Neither half suffices. With the bound alone, a transfer beside two calls on 16 kB/s got nothing. With the share alone, it got 1% of the link after they had ended.
A share of an eighth instead of a fifth spared the call at only one of six policer rates.

**Cost.** A call that nearly fills its link now loses more beside a transfer. In simulations with policers of 12, 14 and 16 kB/s, a call that needs about 15 kB/s
delivered 16 to 27% less than before. At 8, 10 and 18 kB/s it delivered 1% less.

**What remains.** After a long policer the rate bound needs about 25 s to recover, with or without a call. In that time 30 kB took up to 10 s on real processes.
The share counts bytes sent: a policer that small packets keep empty drops most large ones, and many transfers divide one share. Single transfers still paused for up to 44 s while such a policer or flood lasted.

**Tests.** `TestTransferRecoversAfterAPolicerDuringACall` and `TestTransferKeepsAShareBesideUrgentTraffic` in `internal/transport/session`. Each fails without either half.
