# Carriers stayed on a dead link, and all ended together once a day

**Found by** a code review. An independent tester of overload showed the first case.

**Symptom.** When a firewall lost one connection between front and bridge, its chats stalled for 25.5 s, although a new link worked after 5 s and the front reported the bridge as recovered.
With the credential's lifetime lowered to 20 s, all carriers of a front ended within 10 ms.

**Cause.** A stalled link kept its channels until its own timeout. A link kept taking carriers until the bridge closed it at the expiry of its credential.

**Fix.** A stalled link ends once a new one to the same peer has worked for a second and a round trip. That delay spares the link of a paused peer, which resumes both.
A front's link takes carriers for 8 hours, so only those of over 16 hours meet the expiry.

**Rejected.** Ending a stalled link beside any working one would also end one of two bridges' four links during an ordinary TCP backoff.

**Tests.** `TestStalledLinkEndsOnlyIfItStaysSilentBesideItsReplacement`, `TestRetiredLinkKeepsItsChannelsAndEndsAfterThem`.
