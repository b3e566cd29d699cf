# A broker that a key recovery revoked could stay in the fronts' lists

**Found by** an independent test of the operator's tools, in the code.

**Symptom.** An old copy with a new signing key revokes the brokers that were added since. `publish` named no edit of the fronts, and `check`
passed while such a broker was off. Switched on, it would see users' addresses.

**Cause.** The reminder was planned before the nodes were asked, so it covered only brokers that the copy knew.

**Fix.** The recovery adds the reminder for each such broker. It stays until a later `publish --edited-on-hosts`.

**Test.** `TestBrokerThatARecoveryRevokesIsReportedForTheFronts`.
