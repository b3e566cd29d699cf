# A denied domain did not reset the streams of a `--tun` user

**Found by** a test with real applications.

**Symptom.** After a domain was added to `deny_list`, a whole-device client's connections to it stayed open.

**Cause.** Such a client connects by address, so its connections had no name.

**Fix.** A connection has the name for which its session last looked up the address. [exit-answers.md](../exit-answers.md) has the alternatives
and the limits.

**Test.** `TestDeniedDomainCoversTheAddressThatItsLookupGave`.
