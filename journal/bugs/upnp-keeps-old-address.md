# UPnP mappings were renewed for an old LAN address

**Found by** an independent tester of the clients and connectors.

**Symptom.** After 192.168.0.2 became .3, every request to miniupnpd still named .2. The relay fell to port-restricted without TCP, and kept two public ports open to
whichever device got .2, still after 801 s. With `secure_mode` it recovered after 609 s.

**Cause.** The address was fixed when the router was discovered. In `secure_mode` the old mappings also held the only ports that the relay asked for.

**Fix.** Each renewal looks the local address up. After a change the relay deletes its mappings and discovers the router again. After error 718, a conflict,
it asks for a random port. The relay was open again after 4 s, and 3 s in `secure_mode`. There the router refuses the deletion, so the old mappings last up to 10 minutes.

**Test.** `TestNewLocalAddressReplacesTheMapping`, `TestUPnPConflictSelectsAnotherPort`.
