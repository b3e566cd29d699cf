# A TCP urgent byte vanished before a clean EOF

**Found by** an independent test of applications.

**Symptom.** A byte sent with `MSG_OOB` was missing in both directions, so FTP's ABOR got no reply.

**Cause.** Without `SO_OOBINLINE` the kernel acknowledges that byte and reads skip it.

**Fix.** The proxy's listeners and the exit's dialer set the option. The urgent mark is not carried.

**Test.** `TestUrgentByteStaysInTheStream`.
