# Where the time goes in a relay loss

## Question
The stall is divided into its steps only for 130 users on one machine. At 80,000 users, does a replacement take longer in any step,
and do the fronts carry the standby when tens of thousands of sessions lose their relays in one second? One machine holds about 2,000
real clients, so only many machines can tell.
