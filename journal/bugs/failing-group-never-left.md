# A client never left a group of relays that carried no data

**Found by** an independent test of the core, in two cases.

**Symptom.** Twenty port-restricted relays lost their route to the bridges. A client got 44 matches with them in a minute, and its stream broke beside six working open or dual-stack relays.
The same happened when packets of over 700 bytes were dropped between the client and that class.

**Cause.** A broker takes the cheapest group with a free slot. Only failed hole punching changed that order, and only by class.

**Fix.** An offer states how many matches have failed since one carried data. From three on, the group is drawn.

We rejected counting such matches in the class's history. A filter that affects all relays would then send every client behind it to the open relays, and a class does not separate address families.
The number of failed prefixes is no substitute either, since a success does not clear it. A false count gains nothing that a false class would not, and the disclosure subset applies to a drawn group too.

**Cost.** One optional byte in an offer. Behind such a filter, resumes can fill three quarters of a group that they would otherwise use last.

**Second fix.** That draw omitted a group at its reserve, so a client whose only working group was scarce never reached it. A second draw decided whether a failing class was skipped.
Both are now one weighted draw (`failures.go`). Each failure with a class halves its weight, a full group counts as four failures, and a group at its reserve has 1/64 of the weight at the
third failure and 1/8 from the sixth. A filter that fails everyone thus sends at most one resume in nine to each reserved group.

The review proposed to let the draw replace the order of the choices too. It cannot: a client with one failure must take the other class every time, and the order after the first choice decides what is reclaimed.

**Test.** `TestRepeatedFailuresSpreadOffersOverGroupsAboveTheirReserve`, `TestEachFailureWithAClassHalvesItsWeight`, `TestRepeatedFailuresReachAGroupAtItsReserve`, `TestOffersCountFailuresSinceAMatchCarriedData`.

**Open.** A broker cannot tell one failing group from a fault of the client or the bridges. The draw therefore omits paced punching and spares.
