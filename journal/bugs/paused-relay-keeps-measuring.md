# A paused relay went on measuring its NAT

**Found by** an independent tester of volunteer relays.

**Symptom.** In `daily_limit` and `outside_hours`, a change of address caused STUN requests and a measurement by a probe.

**Cause.** The loop of measurements ignored the pause.

**Fix.** A due measurement waits until the pause ends. The tester's script then counted no packet.

**Cost.** After a pause of about two hours the proof has expired, so the first poll can count as of unknown class.

**Test.** `TestPausedRelayMeasuresOnlyWhenItResumes`.
