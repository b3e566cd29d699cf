# The exit altered DNS answers, and did not find valid names

**Found by** independent tests of the bridge and of applications.

**Symptom.** TXT strings were joined, an empty one gave a malformed message, and a missing name's MX query got NOERROR. An unanswered AAAA
query withheld the A record for 10 s. Only 16 addresses were passed on. `name-.blog.test` did not exist, although it loads directly.

**Cause.** The exit used the lookups of Go's resolver, which asks for both address types together, converts records, and refuses a label
that starts or ends with a hyphen.

**Fix.** The exit sends each question itself and passes on the records of its type. Go's resolver still supplies the hosts file and the name
servers, with their order and timeouts, on every system; a DNS library would have needed its own reading of those. A dial that has a usable
address waits 500 ms for the other type. This replaced the recorder of the resolver's messages.

**Cost.** Addresses are no longer sorted by RFC 6724: IPv4 comes first. A user's name without a dot no longer goes through the bridge's
search list.

**Test.** `TestLookupPassesRecordsUnchanged`, `TestDialResolvesEveryValidName`, `TestUnansweredAAAADoesNotDelayA`, `FuzzParseResponse`.
