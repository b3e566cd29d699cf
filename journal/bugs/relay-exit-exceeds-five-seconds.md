# A native relay took just over 5 s to exit

**Found by** a lead from testing, confirmed with a relay whose client had no other.

**Symptom.** The process ended 5.005-5.016 s after SIGTERM in four runs, against the documented 5 s.

**Cause.** Clients could stay for the whole 5 s, which left no time to close connections and save state. With port mapping, 4 s for clients and 1 s for the router left none either.

**Fix.** The relay closes its matches 250 ms earlier. The same runs took 4.754-4.757 s.

**Cost.** Clients have 4.75 s to move, or 3.75 s with port mapping.

**Test.** `TestRunLeavesTimeToExitWithinFiveSeconds`.
