# A page stayed paused after a UDP outage until its clients' sessions had ended

**Found by** an independent test of the core.

**Symptom.** The only relay, a Chromium page, lost UDP for 52 s. It stayed in `udp_blocked` for 13-15 s more, and all four chats were reset (3 of 3 runs).

**Cause.** Only a measurement ended that state. Measurements back off to protect the probers, and the fourth delay is 12-24 s.

**Fix.** For one minute after it loses its class, a relay repeats only the gathering, and measures as soon as STUN answers. The original case then broke no chat in two runs.

**Not chosen.** With a shorter backoff, an outage of the STUN servers would multiply every affected relay's load on the probers.

**Cost.** About 20 more gatherings for each loss of UDP in a page, each with its STUN requests and peer connection. A relay that never had a class makes none.

**Test.** `TestRelayPollsSoonAfterAUDPOutage`, `TestSTUNChecksEndAndContactNoProber`.
