# A broker that refused relays for lack of descriptors raised no alert

**Found by** an independent test of the operator's tools.

**Symptom.** With 100 descriptors and 125 relays, a broker refused about 2 polls a second. No alert was pending after 7 minutes, and `status` showed no refusal.

**Cause.** `BrokerOverloaded` read only `admission_refusals_total`. Refused polls are counted in `relay_refusals_total`.

**Fix.** The rule also fires on more than one `overloaded` a second in that metric, and `status` lists it under the request `relay`.

**Cost.** Operators must install the new `alerts.yml`.

**Test.** `TestRefusedPollsRaiseBrokerOverloaded`, `TestStatusListsRefusedRelays`.
