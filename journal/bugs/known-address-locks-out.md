# A front's old address locked clients out

**Found by** an independent tester of leaks and resolvers, in two forms, each 3 of 3.

**Symptom.** A front moved, and its old address went to a server that answers an unknown name with the TLS alert of an overloaded front. A client that had saved the address sent 8 hellos and
no lookup in 140 s, also after a restart. When instead the old addresses were blocked and the provider's resolver kept giving them, it asked no public resolver in 70 s. A new user connected in both cases.

**Cause.** Two shortcuts trusted a saved or signed address without a limit: its unauthenticated refusal ended the race, and an answer that contained it counted as true.

**Fix.** Both shortcuts end once the races for a host have failed for 20 s, and return with the next success or network change. Demoting the address after some refusals
was rejected: it covers only the first form. Dropping the shortcuts would show a front's name to public resolvers at each restart of the front.

**Test.** `TestKnownAddressThatKeepsFailingStopsNoLookup`.

**Cost.** A front that is blocked, down or refusing for over 20 s, [while no other works](unrelated-failures-disclose-names.md), is looked up at a public resolver, at a new user's rate: once a minute if one answers.
