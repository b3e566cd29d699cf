# An established UDP conversation lost its source port to a later name

**Found by** an independent test of the bridge.

**Symptom.** An association talked to a server by its address, and then sent one datagram to a name of that address. Its next datagram to
the address left from a new port.

**Cause.** A name and its literal address share a socket while they are used in turn. When their requests overlapped, whichever sent next
moved to another socket.

**Fix.** Only a name joins the socket of a literal address, never the reverse, and it is the name that moves. A reply that the name awaited
at that moment bears the address, since nothing tells the two apart. Never sharing would change the port of a program that uses an address
and then its name, which the tests of `ListenPacket` forbid.

**Cost.** An address that is used after its name sees another source port.

**Test.** `TestFirstPeerKeepsItsPortWhenSharingEnds`, `TestLaterRepliesKeepTheirNameAfterEachPeerWasAnswered`.
