# A network change during a NAT measurement turned port guessing off for minutes

**Found by** a fault run for [paced carriers](paced-resume-too-slow.md).

**Symptom.** One of three clients behind port blocks changed its address, and was then refused until its chat broke, while a slot went to another client's spare.

**Cause.** The first offer at the new address started a measurement. The notice of the network change arrived during the request for the address proof, and
erased the samples. The measurement still counted as a success, so the next was due only at the proof's renewal, and offers carried no guesses.

**Fix.** A measurement that a network change overlaps is repeated.

**Cost.** Eight more mappings and two round trips in that case.

**Test.** `TestNetworkChangeDuringAMeasurementRepeatsIt`.
