# After `init` failed on a full disk, neither `init` nor `publish` worked

**Found by** an independent tester of the operator's tools.

**Symptom.** With space again, `init` said "not empty" of a directory that looked empty, and `publish` said that `init` had not written it, or that `manifest.bin` was missing.

**Cause.** The cleanup left the hidden staging directories. It did nothing once `pending.toml` existed, which `publish` cannot finish without a first manifest.

**Fix.** A failed `init` removes all that it wrote, since no key has left the directory. A killed one still leaves its files.

**Test.** `TestInitCanBeRepeatedAfterAFailedWrite`.
