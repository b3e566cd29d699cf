# A UDP reply bore the wrong name when two names shared an address

**Found by** an independent test of the core.

**Symptom.** One SOCKS5 association sent to two names of one host, and all 20 replies for the first arrived as from the second.

**Cause.** The flow had one socket, and labelled a reply with the last name that was sent to its source.

**Fix.** A further name for the same address and port gets its own socket. Labelling such replies by address was rejected: an application
that sent to a name would drop them.

At first a name and its literal address always got different sockets, which changed the source port of an application that uses them in
turn. A name now [shares the socket of its address](exit-udp-first-peer-lost-port.md) unless that awaits a reply.

**Cost.** That name sees another source port.

**Test.** `TestRepliesKeepTheirNameWhenNamesShareAnAddress`.
