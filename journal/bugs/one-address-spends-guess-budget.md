# One client could spend a relay's whole budget of guesses

**Found by** a code review.

**Symptom.** Clients behind symmetric NATs then got no guesses from that relay for up to an hour.

**Cause.** The budget was not divided.

**Fix.** The last 640 guesses are kept for addresses that have had fewer in the last hour. A cap of half the budget was rejected, since it would refuse a fourth paced attempt to a client whose only relay this is. A client with several addresses can still spend all.

**Test.** `TestOneAddressCannotSpendTheWholeBudget`.
