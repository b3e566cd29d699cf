# Cancelled offers used up resume tickets

**Found by** an independent test of brokers and fronts.

**Symptom.** A session whose offers were often cancelled could run out of its eight tickets. Its resumes then counted as new sessions for up to an hour.

**Cause.** Only a reply renews a ticket, and the bridge replaced lost ones once an hour.

**Fix.** The bridge also sends new tickets with a new path, at most once a minute. Renewing a spent ticket at the broker was rejected: a front could then take tickets that it has seen.

**Cost.** About 600 bytes for each new path.

**Test.** `TestNewPathReplacesLostTickets`.
