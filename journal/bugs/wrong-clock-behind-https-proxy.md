# A wrong clock locked out a client behind an https proxy

**Found by** an independent tester of clocks.

**Symptom.** With a clock two years slow the client reached no front through an `https://` proxy, and did through an `http://` one (2 of 2).

**Cause.** The proxy's certificate got the standard verification, without the tolerance that a front's has.

**Fix.** Both use `verifyChain`. The operator's root is not trusted for the proxy, which gets the user's password.

**Cost.** A proxy's certificate that expired after the directory was issued is accepted.

**Test.** `TestHTTPSProxyToleratesAWrongClockButNoWrongCertificate`.
