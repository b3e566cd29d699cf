# Refusals took 7 s after a broker's death

**Found by** the full-size run.

**Symptom.** The refusal p99 rose to 7.1 s after a crash, and half-idle brokers shed offers.

**Cause.** A client sent queries before it reported a refusal, and a node took late heartbeats for a shortage of its own CPU.

**Fix.** [offers-without-coordinators.md](../offers-without-coordinators.md) has both fixes. A broker with a tenth of a core or less, or a front whose cores are full, still replies late: it cannot refuse a request that it has had no time to read. The front already leaves such a node while another is responsive.

**Test.** `TestLossOfANodeDoesNotSlowRefusals`, `TestIdleNodesShedNothingWhenTheirLinksAreDelayed`, `TestRefusalsStayFinalWhileHeartbeatsAreLate`, and `broker-overload` of test/promises, which requires `overloaded` refusals.
