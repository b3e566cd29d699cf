# An older link won while another operator was the default

**Found by** an independent test of the client's program.

**Symptom.** With an operator's old and fresh links saved and another operator selected, `pathfrost client OLD_LINK` used the old link and made it the default.

**Cause.** A given link was compared only with the default.

**Fix.** It is first replaced by the newest saved link of its operator. `links --use` can still select an old one.

**Test.** `TestOlderLinkGivesWayToANewerOneThatIsNotTheDefault`.
