# Real clients with the target's traffic on many machines

## The questions

A real client and its relay cost the test about 100 times what they cost a bridge, so 32 cores hold about 1,000 users with full traffic. That leaves three questions:

1. Does a bridge with four cores hold 6,700 real users at 100 kbit/s?
2. What is the stall with full traffic and the standby, when a third of the relays and then a third of the bridges are lost? Does it grow with the size?
3. Do TCP carriers and the standby hold a UDP cut for 30% of thousands of users?

The smallest cluster for the first is a sixtieth of the target: 6,667 users and 4,167 relays. It also shows what the hosts can carry, which sizes the larger run.

That cluster showed that a host's tunnel carries about 2,000 users' traffic. The second question thus needs 12 bridges for 20,000 users, which is four times the size that ran there.
