# A peer of another protocol version was told that the fronts are blocked

**Found by** a code review.

**Symptom.** A client or relay of another signaling version reported unreachable fronts.

**Cause.** The broker answered 400, which counts as a failed front.

**Fix.** Every version keeps one reply type that names its version, and clients and relays say which side must be updated.

**Test.** `TestRequestOfAnotherVersionIsToldTheBrokersVersion`, `TestRequestersNameTheOutdatedSide`, `TestVersionMismatchNamesTheOutdatedSide`.
