# Open: a shared phone's DNS lookups evict its other UDP flows

**Found by** an independent tester of standards.

**Symptom.** Shadowsocks apps send each lookup from a new socket. After 300 answered lookups, a flow that had been idle for under 20 s no longer received, and the bridge held 255 further UDP ports (4 of 4 runs).
By calculation, about 77 such users reach the share of ports at which a bridge refuses flows. `--tun` answers port 53 itself, and is not affected.

**Cause.** The flow table keeps a lookup like any flow: for 2 minutes, among 256 for all phones.

**Not tried.** End a flow whose only query was answered, as Outline's server does.

**Test.** `TestAnsweredLookupsEvictNoOtherFlow` is expected to fail.
