# A restart made a front forget that its volume was short

**Found by** preparing [the full-size run](../full-size-run.md), which needs fronts in the middle of their month.

**Symptom.** A front that had used 79% of its volume by the fifth of the month asked for no spares after a restart, and admitted every precaution.
Its users gave up their spares, and it spent a further day's part before it asked again. Frequent restarts kept it from ever saving.

**Cause.** The shortage comes from a bucket that holds a day's part of the pace. Only the month's count is saved, and the bucket started full.

**Fix.** The bucket starts with the bytes taken out by which the saved count is ahead of the pace. The file's format is unchanged.
The buckets of the precautions, of the newcomers and of each prefix still start full: the count does not say who used the volume, and the pace bounds them all.

**Cost.** A damaged file counts as 80% of the volume, which is ahead of the pace on any day. Such a front now has the lower rate too, until the bucket has refilled a tenth, which takes 2.4 hours without traffic.

**Test.** `TestRestartKeepsTheShortageOfAFrontThatIsAheadOfItsPace`.
