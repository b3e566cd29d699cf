# A broker that refuses relays for lack of descriptors raises no alert

**Found by** an independent tester of the operator's tools.

**Symptom.** With 100 descriptors and 125 relays, a broker refused about 2 polls a second. No alert was pending after 7 minutes, and `status` showed no refusal.

**Cause.** `BrokerOverloaded` reads only `admission_refusals_total`. Refused polls are counted in `relay_refusals_total`.

**Fix.** Open. No fix was tried. The tester proposes adding that metric to the rule and to `status`.

**Test.** `TestRefusedPollsRaiseBrokerOverloaded`, expected to fail. It covers the alert and not `status`.
