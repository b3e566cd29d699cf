# One prefix could list every relay

**Found by** a review of the known limits.

**Symptom.** 200 ordinary clients on one host, started three times, met 105, 139 and then all 140 relays with TCP of a lab network, in 48 s.

**Cause.** A prefix's subset doubled without end while it was full, its budget of 256 relays did not depend on the size of the pool, and a group under 512 relays had no subset.

**Fix.** [An outer subset and a daily budget](../prefix-bounds.md). The same run meets 59 relays. Of its first 200 clients 189 had a relay after 16 s, and a client of another prefix got one afterwards.

**Cost.** A prefix that needs over a quarter of a group's slots waits beside free ones. Before, all 200 had a relay. In the second start, while the killed clients' slots were still held, none got one, and 103 were on the standby.
In a group of one or two hundred relays even one user spends its budget after some tens of matches, and then sees only its subset's share of the free slots. The stall that this adds in a nearly full pool was not measured.

**Still open: groups under 4,096 relays.** That cost [broke sessions](prefix-bound-breaks-a-nat.md), so by default such a group is again learned by a prefix that holds its matches, as in the symptom.

**Still open: requests over DNS.** A gateway knows only the resolver, and anyone can use any resolver, so all such requests count as one prefix. Under the same bound they would get three eighths of the slots,
just when a block of the fronts has moved every user there. So they are exempt, and one client that holds its matches learns every relay through a gateway. There is none by default.

**Test.** `TestOnePrefixThatHoldsMatchesLearnsABoundedShare`, `TestOnePrefixThatReleasesMatchesLearnsABoundedShareOfASmallGroup`, and for honest users `TestBusyPrefixResumesInAFullPool`.
`TestOnePrefixThatHoldsMatchesLearnsABoundedShareOfASmallGroup` and `TestClientOverDNSLearnsABoundedShare` are expected to fail.
