# The lab's origin stopped accepting at its host's limit on descriptors

**Found by** [the full-size run](../full-size-run.md).

**Symptom.** On two client hosts many new connections never worked after the bridges' loss, also for users of healthy bridges whose open streams went on. The p99 of the whole run read "never".

**Cause.** Both processes had reached their 20,000 descriptors, and the origin's accept loop ended at any error. The product's proxy waits and goes on.

**Fix.** The origin does so too after `EMFILE`. The run logged no error, so the cause is inferred from the hosts' counts of descriptors.

**Test.** `TestOriginOutlastsAShortageOfDescriptors`.
