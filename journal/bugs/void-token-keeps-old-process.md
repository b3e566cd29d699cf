# After a revocation, an upgraded bridge's old process did not exit

**Found by** the promise check's `revocation` scenario, which runs only with `-large`.

**Symptom.** An old process still ran 130 s after its last stream, so the scenario failed (3 of 3 runs). The history had no violation.

**Cause.** A revocation voids the match tokens, so the new process refused the redials that the old one asked for. The old
process kept forwarding, as for a relay that cannot redial, until those matches ended or `old_process_timeout` passed.

**Fix.** A bridge sends a new token on each open carrier after a change of the secret, and every hour, since a token also expired after 24 h.
Every broker and bridge can seal a token, so brokers now sign theirs, and a void token is renewed only if its signer is still a broker.

**Rejected.** Renewal without the signature would keep a seized node's forged tokens valid for good.
[Closing the carriers](bridge-old-process-closes-carriers.md) can cost their users the slot in a full pool, which is worse than an idle process.

**Cost.** One Ed25519 signature per assignment at the broker, 65 bytes more per token, and a new datagram, which a relay of 0.2.0 passes to a client that ignores it.
A seized bridge can keep a genuine token that it has seen, as that token's relay can, by holding a carrier open during the revocation.
A bridge that has missed the new manifest refuses a renewed token, as it does that of any new match.

**A revoked broker's tokens** cannot be told from those that it forged, so they are not renewed. With its request to redial, an old process sends such a relay a token that lasts a minute.
Its holder already has a carrier, and keeps one. Every renewal now checks the signature, so that the new process does not extend that token.

**Test.** `TestMatchCanRedialAfterEachRevocation`, `TestTokenThatARevokedNodeCouldForgeIsNotRenewed`, `TestRedialPresentsTheRenewedToken`,
`TestMatchWithAVoidTokenLeavesAnOldProcess`.
