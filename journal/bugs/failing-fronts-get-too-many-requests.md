# Open: fronts that fail at once get many requests and dials a second

**Found by** an independent tester of the standby's retries. It is also in 0.4.0.

**Symptom.** Six clients had five fronts. These are one client's counts in the 70 s after the fault, from a second tester's rerun.

| Fault | Count |
|---|---|
| Every front answers 404, and the relays are lost | 1,222 signaling requests, 28 a second at the end |
| The same beside a working relay | 1,712, and 1.7 MB to the fronts |
| Every front resets connections, and the relays are lost | 851 dials |

That costs a metered user data, makes the client conspicuous to a censor who resets connections, and multiplies the load of a CDN that is failing.

**Cause**, by reading. The policy backs off for each offer, but the layers below multiply it. An `OfferExchange` sends an offer three times, 100 ms apart, and each `Post` tries every front.
An offer that may have reached a broker then stays open, and its queries go to every front too. A front has a backoff of its own only after a refused handshake.
The steady rate beside a working relay was not traced.

**Not tried.** A backoff for each front after an error page or a reset. It must not bring back the long ban after a brief 403, nor delay the end of an outage within the resume window.

**Test.** `TestClientBacksOffFromFrontsThatFailAtOnce` is expected to fail. It allows 50 requests or dials in 20 s, which one try of each front for each of the policy's attempts would meet. The client exceeds that in a second.
