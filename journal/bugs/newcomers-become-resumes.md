# After an upgrade or a drain, waiting newcomers ask as resumes

**Found by** an independent tester of the core, in 0.4.0. It is fixed.

**Symptom.** In a full pool, users who had never had a relay waited on the standby. After a bridge's upgrade or drain, all of their offers (65 of 65) had the rank of a resume.
A user who then lost a relay queued behind them, and its chat broke. With 1,600 clients, one drain made 761 false resumes, and raised the offers to 350 a second.

**Cause.** The policy took a second session, or a lost owner, as a sign that the client had had a relay. That was true before the standby could create sessions.

**Fix.** The rank follows the facts: a session has had a relay, which its successor inherits; streams would break; or the client has lost its owner and is not connected.

**Test.** `TestNewcomerKeepsItsRankAfterAnUpgradeOrADrain`.
