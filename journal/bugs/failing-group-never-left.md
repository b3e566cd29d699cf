# A client never left a group of relays that carried no data

**Found by** an independent tester of the core, in two cases.

**Symptom.** Twenty port-restricted relays lost their route to the bridges. A client got 44 matches with them in a minute, and its stream broke beside six working open or dual-stack relays.
The same happened when packets of over 700 bytes were dropped between the client and that class.

**Cause.** A broker takes the cheapest group with a free slot. Only failed hole punching changed that order, and only by class.

**Fix.** An offer states how many matches have failed since one carried data. From three on, `drawFirstChoice` draws the group.

We rejected counting such matches in the class's history. A filter that affects all relays would then send every client behind it to the open relays, and a class does not separate address families.
The number of failed prefixes is no substitute either, since a success does not clear it. A false count gains nothing that a false class would not, and the disclosure subset applies to a drawn group too.

**Cost.** One optional byte in an offer. Behind such a filter, resumes can fill three quarters of a group that they would otherwise use last.

**Test.** `TestRepeatedFailuresSpreadOffersOverGroupsAboveTheirReserve`, `TestClassWithFewOfTheRepeatedFailuresIsDrawn`, `TestOffersCountFailuresSinceAMatchCarriedData`.

**Open.** A broker cannot tell one failing group from a fault of the client or the bridges. The draw therefore omits a group at its reserve, paced punching and spares.
Clients of 0.2.0 send no count. `TestRepeatedFailuresReachAGroupAtItsReserve` shows the first case.
