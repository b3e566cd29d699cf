# One query for DNSSEC keys sent all names to the provider's server

**Found by** an independent test of the clients.

**Symptom.** After one DS query, every program's query with the DO bit went through the tunnel to the configured server, which gave false answers.

**Cause.** The device remembered only which servers a validator used.

**Fix.** It remembers the server with the registrable domain, so a server learns no domain but those whose keys it was asked for. Taking that server's answer only if it has signatures was rejected, because it would still learn every name.

**Cost.** A validating forwarder's first lookup may fail in each signed domain, and not only once.

**Test.** `TestKeyQueryDisclosesNoOtherDomain`.
