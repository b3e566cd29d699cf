# The standby carries most of a download whose relay is behind a full queue

**Found by** an independent tester of the standby, from a cost that [the report on its saved rate](../standby-shortfall.md) names.

**Symptom.** In `bench/volunteer-upload-1mbit.yaml` the relay works throughout, and the front carried up to four fifths of the bytes.

**Cause.** A relay with a round trip of 1 s is late every few seconds, for 0.5 to 1 s. The standby then took over with no bound but its own rate.
Since a carrier saves 4 s of that, each time cost up to 1.5 MB, beside a relay of 40 kB/s. The shortfall was not the cause.

**Fix.** While a relay with over twice the standby's round trip is late, but neither suspect nor silent on its hop, a transfer's window on the standby is at most twice the relays' peak rate for a round trip.

| Seeds 602-605, under 1% of the packets late | The standby's share after start-up | Download, Mbit/s |
|---|---|---|
| ac8013b6 | 16, 16, 28, 21% | 0.31-0.44 |
| Before the fix, three seeds | 75, 81, 53% | 0.50-1.17 |
| The same without the shortfall | 88, 81, 89% | 1.30-1.63 |
| After the fix | 53, 0, 2, 32% | 0.32-0.42 |

**Cost.** Such a download is as slow as its relay again.

**What failed.** The same bound beside every late relay gave 0-33%. But with eight mobile transfers whose relays froze every 11 s, the longest of 40 stalls
was 5.1, 4.1 and 3.8 s, against 2.8, 2.6 and 3.4 s. With the condition on the round trip it is 2.9-3.0 s.

**Test.** `TestFallbackDoesNotOutrunANarrowRelayThatIsOftenLate`. Without the fix the share is 87%.
