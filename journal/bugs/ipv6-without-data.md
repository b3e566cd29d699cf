# A client whose IPv6 matches carried no data never fell back to IPv4

**Found by** an independent test of the core.

**Symptom.** IPv6 dropped packets of over 700 bytes. The client got IPv6 matches for a minute, and its stream broke beside ten free IPv4 relays.

**Cause.** The client counted only failed hole punching against IPv6, and cleared the count when a carrier opened.

**Fix.** A match whose selected route is IPv6 counts if its handshake fails or it carries no data, and clears the count only by carrying data. The same failure over IPv4 ends the fallback.

Our first version also counted matches that were lost soon after carrying data. The departure of two relays then moved a client behind random ports to paced punching.

**Cost.** Two relays in a row that forward nothing look the same, so they can leave a client on IPv4 for ten minutes, or until IPv4 fails or is refused.
So can a short filter of both families: after one of 15 s, such clients held 6 or 7 of 8 open slots, and none before the fix. They gave them back when other users came.

**Test.** `TestOffersOmitIPv6AfterItsMatchesCarryNoData`.
