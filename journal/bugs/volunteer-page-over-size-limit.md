# The volunteer page exceeded 1.5 MB

**Found by** CI.

**Symptom.** After several fixes in the relay, Firefox loaded 1,500,337 bytes.

**Cause.** The core had grown to within a few kilobytes of the limit.

**Fix.** The build compresses it with the `gzip` program: 1,464,522 bytes, against 1,477,093 with `compress/gzip`. `klauspost/compress` and smaller blocks gave larger files.
Over 150 kB more are NIST curves and ML-KEM, which `crypto/hpke` links although the relay uses neither. Removing them needs another HPKE implementation.

**Cost.** Building from source needs `gzip`.

**Test.** `TestOptInIsExplicitRememberedAndRevocable`.
