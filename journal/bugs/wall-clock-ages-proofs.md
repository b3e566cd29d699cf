# A clock that was set back kept an expired address proof, or stopped a relay's guesses

**Found by** an independent tester of clocks.

**Symptom.**
- A client behind random ports whose clock was set back by an hour got 560 to 604 refusals in 90 s, and no relay for 56 minutes.
- Relays whose clocks were set back by 15 minutes refused every proof as issued in the future, until their next measurement.
- With one probe 4 minutes slow and one 4 minutes fast, 1 and 4 of 8 relays refused fresh proofs.

**Cause.** The client aged its proof, and the relay advanced the probe's time, by the wall clock, because the monotonic one stops in a sleep.
A relay allowed 5 minutes between two probes that may each be 5 minutes from the brokers.

**Fix.** `clock.Timestamp` takes the larger interval of the two clocks, as the age of a poll already did. A relay accepts a proof from up to 10 minutes ahead, and uses
its own clock if the probe's is up to 5 minutes ahead of that. Allowing 10 more minutes of age instead would have doubled the time for which a client can direct
guesses at an address that it has left. The three scripts then showed no refusal.

**Cost.** A relay whose own clock is up to 5 minutes slow accepts a proof for that much longer.

**Test.** `TestProofExpiresAlthoughTheClockIsSetBack`, `TestAddressProofsAreCheckedDespiteWrongClocks`.
