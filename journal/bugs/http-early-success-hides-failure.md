# After an early 2xx, curl reported success for a cut upload

**Found by** an independent tester of the connectors.

**Symptom.** A bridge's crash or an origin's reset cut an upload at 2 of 20 MB. Through the HTTP proxy curl exited with 0, in 12 of 12 uploads. Through SOCKS5, over direct TCP and with 0.3.2 it exited with 55.

**Cause.** The stream's failure ended the wait for the upload. The proxy then delivered the withheld end of the 2xx, whose `Connection: close` stopped curl before the reset arrived.

**Fix.** [Only a complete upload releases that end](../http-early-responses.md). Delivering it without the close was rejected: an application with little left to send would finish before the reset.

**Cost.** An error also where the origin closed on purpose after its 2xx, without announcing it.

**Test.** `TestEarlySuccessFailsWhenTheStreamFails`, `TestHTTPOutcomeIsThatOfDirectTCPOrAnError`.
