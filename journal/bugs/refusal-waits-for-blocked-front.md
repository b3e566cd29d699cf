# Every third refusal took 10 s while another front was blocked

**Found by** an independent test of brokers and fronts.

**Symptom.** With the second of two fronts blocked, 6 of 36 refusals reached the client after 10 s. The brokers had sent them in 0.03 ms.

**Cause.** The third unsealed refusal in a row counted as the front's failure, so the same request went to every other front, and returned only when the last dial had timed out.

**Fix.** The refusal is returned at once, and the next request tries another front first, with the usual stagger of 1 s. The front is no longer counted as failed. Pages do the same.

**Cost.** A front that forges refusals holds a client for one more hint.

**Test.** `TestRefusalDoesNotWaitForABlockedFront`.
