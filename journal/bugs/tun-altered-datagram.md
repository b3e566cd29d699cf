# Fragments of two datagrams were joined

**Found by** an independent test of the TUN device.

**Symptom.** In bursts that overflowed the device's queue, 50 of 109,818 datagrams of 2,900 bytes reached the destination with the head of one and the tail of another.

**Cause.** gVisor keeps a lone IPv4 fragment for 30 s, in which the 16-bit identifier wraps. It verifies UDP checksums only for its own endpoints, and the exit computes a new one.

**Fix.** The checksum and length are verified. That alone would pass one wrong join in 65,536, and every one without a checksum, so IPv4 fragments are joined before the stack: in order only, and within 64 other fragments. IPv6 has 32-bit identifiers and a mandatory checksum. The same burst then altered 0 of 122,793.

**Test.** `TestLostFragmentsNeverAlterADatagram`, `TestDatagramWithAWrongChecksumIsDropped`.
