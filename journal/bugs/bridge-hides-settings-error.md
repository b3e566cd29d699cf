# A bridge never reported settings that it refused

**Found by** a code review.

**Symptom.** `publish` and `check` passed while the bridge kept its previous exit policy, and it could not start again.

**Cause.** Only brokers applied their settings through `Member.WatchSettings`.

**Fix.** Bridges do so too.

**Test.** `TestBridgeReportsAPublishedSettingThatItRefuses`.
