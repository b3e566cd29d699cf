# A client kept the address proof of a removed probe

**Found by** an independent test of the operator's tools.

**Symptom.** After a probe was replaced, relays declined every offer of a client behind a symmetric NAT for five minutes. One relay loss then reset its connections beside free relays, in 3 of 3 runs.

**Cause.** The client checked only its proof's address and age. Relays check the signature against the current directory.

**Fix.** The client makes the same check, so the next offer waits for a proof from a listed probe.

**Cost.** A few signature checks for each offer with guesses.

**Test.** `TestProofOfARemovedProbeIsReplacedAtOnce`.
