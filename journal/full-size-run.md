# The brief's 80,000 users on today's code

## The question
One machine holds about 2,000 real clients. With 80,000 users and 60,000 relays, fronts that are short of volume, and a thousand or more users behind each /24:
does any stream of a healthy bridge break, is any offer late, and where does the time go when 8,000 relays vanish, and then a third of the bridges?

A twentieth of the size, with the same load on each host, rehearses the run and shows what a host's tunnel can carry.

That rehearsal found [a storm of claims](bugs/full-subset-waits-and-storms.md) that would have spoiled the large run. A fifth of the size is the smallest that has bounded relay groups and several fronts,
so it checks the fix, and whether the tunnels' cost grows with the number of hosts.
