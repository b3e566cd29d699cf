# Open: without STUN, a resume avoids the relays that accept TCP

**Found by** an independent tester of matching.

**Symptom.** STUN was blocked and other UDP passed. A user behind a symmetric NAT started over TCP and moved to UDP. When that relay left, 42 resumes in 84 s were refused as `no_relay`, beside 20 free slots of open native relays.
The user stayed on the standby, and the chat broke when the front was blocked (2 of 2 runs). With `disable_tcp` at the relays a new one came after 3.0 s, and with 0.3.2 after 2.2 s.

**Cause,** by reading. `makeRequest` sets `AvoidsTCPRelay` on each urgent offer without a mapping, and assumes that an offer for TCP runs beside it. After one match without STUN the policy has `worksWithoutSTUN`, and never asks for TCP, since a refusal is no failed attempt.

**Not tried.** Let the policy set the flag, only in the states that also ask for TCP.

**Test.** `TestResumeWithoutSTUNTakesARelayThatAcceptsTCP` is expected to fail. The simulation always refuses those slots to an offer for UDP, so that fix must add the flag to it.
