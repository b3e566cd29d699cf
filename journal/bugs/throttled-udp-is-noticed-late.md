# Throttled UDP is noticed late, or not at all

**Symptom.** A transfer stays on UDP that is throttled to more than 500 kbit/s from the start, although a TCP relay would be faster.
A limit that begins in mid-use stalls a transfer for 14 to 15 s at 256 kbit/s, and for 17 to 25 s at 1 Mbit/s.

**Cause.** A censor's policer looks like a narrow link or a fade. Only a trial without UDP tells them apart, and it takes a scarce TCP slot and some seconds of the transfer.
So a trial starts only below 500 kbit/s, or after a fall to a quarter that fresh relays do not end.

**Tried.** [A wait of 1 s instead of 3](../carrier-choice.md#the-stall-when-throttling-begins) gave 11 to 12 s, and took six times as many TCP slots in a fade.
A higher threshold would put ordinary mobile links on trial.

**Tests.** `TestTransferLeavesUDPThatIsThrottledToAMegabitFromTheStart` and `TestTransferLeavesUDPSoonAfterThrottlingBegins` are expected to fail.
