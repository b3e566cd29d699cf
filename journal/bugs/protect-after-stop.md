# `Protect` was called, and DNS queries were sent, after `Stop`

**Found by** an independent test of the library.

**Symptom.** With a silent name server, `Protect` was called up to 3.5 s after `Stop` had returned, and 15 goroutines were left.

**Cause.** Go's resolver shares a lookup between callers and goes on after their contexts end. The NAT64 lookup has no context at all.

**Fix.** `Client.Close` cancels and awaits the calls of `Config.DialFront` and of the resolver's `Dial`, refuses later ones, and closes pending queries.
Package `mobile` refuses sockets after its client has closed. A pending `Network.ResolveUDPAddr` cannot be cancelled: it sends nothing more there, and ends at its timeout.

**Test.** `TestLookupEndsWithTheClient`, `TestProtectIsNotCalledAfterClose`.
