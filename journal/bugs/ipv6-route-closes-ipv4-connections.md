# Open: a change of an unused IPv6 route closes working IPv4 connections

**Found by** an independent tester of cases from public reports.

**Symptom.** The IPv6 default route came and went every 3 s, on an intact IPv4 link with a round trip of 800 ms. After a relay's loss a chat stalled for 34 to 65 s and a download for up to 110 s (3 of 3 runs), against 1.4 s without the fault.
No stream broke. It passed with a chat alone, and at 200 ms. With 0.3.2 a chat alone broke.

**Cause.** `identifyNetwork` compares both families. Any difference closes every connection to the fronts, and cancels the offers.

**Not tried.** Close only the connections whose family has changed, and keep the offers.

**Test.** `TestNewIPv6RouteKeepsTheIPv4ConnectionToAFront` is expected to fail.
