# A few prefixes could fill a bridge

**Found by** a review of the known limits.

**Symptom.** With `max_sessions = 300`, ordinary clients on the standby, from one prefix after the other, held 294 sessions at the 23rd prefix. A user of another prefix was not served.

**Cause.** Each source tag could take a ninth of the free sessions, so those fell geometrically. At the default size 27 tags sufficed, and a prefix has several.

**Fix.** In the last fifth the share falls with the cube of the free sessions: [the comparison](../prefix-bounds.md). In the same run 26 prefixes hold 278, and the user is served. The default size takes 335 tags.

**Cost.** Above 80% a crowded prefix is sent to another bridge sooner.

**Not changed.** Buffers and key searches are limited for each session and token, and not for each prefix. With buffers of 1 MiB, 64 sessions of one source whose destination reads nothing make the node refuse every new session.
`TestOneSourceCannotFillTheBuffersOfANode` shows that, and is expected to fail. No fix was tried.

**Test.** `TestFillingANodeTakesHundredsOfSources`, `TestCarrierNATKeepsItsShareOfABusyNode`.
