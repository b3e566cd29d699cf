# `--tun` cut a zone transfer after its first message

**Found by** an independent test of the client.

**Symptom.** `dig AXFR` for a zone in three messages printed 10 of 30 records, and then a clean EOF.

**Cause.** The client forwarded one response for each query over TCP.

**Fix.** After an AXFR or IXFR query to a public address, the connection is spliced to that server like any other.

**Cost.** Later queries on that connection also go to that server, through the tunnel.

**Test.** `TestTUNTakesTheWholeHostAndNeverLeaks/zone_transfer`.
