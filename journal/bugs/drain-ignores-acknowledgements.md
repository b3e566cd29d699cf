# A reader that kept reading was reset 20 minutes after its sender's socket expired

**Found by** an independent tester of the bridge's flow control.

**Symptom.** A transfer ran fast, its reader slowed to 500 B/s, and its sender closed the socket. Twenty minutes after that socket had expired, 6 of 6 readers were reset,
and lost 0.8 to 1.7 MB that the proxy or the exit had accepted. With a half-close, whose socket does not expire, all were complete.

**Cause.** The expiry starts the stall timeout. Progress was a write, or a change of the socket's send queue. Neither happens once every byte is in the stream's send buffer,
so a buffer of over 20 minutes of reading was dropped.

**Fix.** The bytes that the stream's far end has acknowledged are progress too (`splice.DeliveryCounter`). A wrapper of a stream passes the count on.
The session's own timeout for a closed stream already counted acknowledgements.

**Test.** `TestAcknowledgementsOfTheStreamCountAsProgress`. The tester's case then delivered every byte to 6 of 6 readers.

**Cost.** One more lock of the session every two minutes of an ending, and `client.Conn` has a further method.

## A short read after an abort is not this bug

A sender wrote 1 MB and aborted 5 s later. In one run of three its slow reader got 912 kB. We repeated that six times on the same release, and read the sender's `SIOCOUTQ` just before the abort.
In 11 of 12 streams it was 0 and every byte arrived. In the other it was 130,960, and the reader got exactly the other 869,040.
The sender's own kernel discarded bytes that nobody had acknowledged, as over direct TCP.
