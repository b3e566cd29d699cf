# A relay that paused during a STUN outage never learned of the new server

**Found by** an independent test of the operator's tools.

**Symptom.** The only STUN server failed, and relays became `udp_blocked`. Five minutes after the operator had published another, none of three polled.

**Cause.** Relays get the directory in brokers' replies, and sent no request in `udp_blocked` or `daily_limit`.

**Fix.** A paused relay asks for the directory, and a new one starts a measurement in `udp_blocked`. Relays of 0.2.0 still need a restart.

**Cost.** One request a minute in `udp_blocked`, and one every 20 minutes beyond the daily limit.

**Test.** `TestPausedRelayRequestsTheDirectory`, `TestUDPBlockedRelayRetestsWithANewDirectory`.
