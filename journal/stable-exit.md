# A stable exit address

## Problem
Each new session went to a random bridge. With five bridges the address changed after 6 of 9 idle periods, and sites that tie a login to it logged users out.

## Options
| Option | Result |
|---|---|
| Keep the session through idle periods | Not built. It costs a slot or a standby, and does not survive a restart |
| Brokers and fronts hash the client's prefix | Not built. Mobile users change prefixes, and a carrier's NAT would put thousands on one bridge |
| The client hashes a daily secret over the list of bridges | Not built. After a failure it would return to the first bridge, which changes the address twice |
| **The client names its last bridge** | 0 changes in 12 pauses of 4 users, in one run |

An offer already had a field for the owner, and the standby's opening got one. Brokers and fronts remain free to ignore the name, and do so for a bridge that is down.
A broker also ignores it during an overload. A bridge that takes no sessions forwards the handshake, and the relay then dials the owner.
Ignoring it during a drain was wrong: the same field names the real owner of a session that the standby has created.

The name is one of few, and fronts and relays saw it before. So it links a user's sessions no more than the exit address does.
The record on disk ends at a whole hour, and is deleted with the link.

## Limits
A bridge with several `exit_addresses` still spreads sessions over them. Keeping that address too needs a value from the client before its first stream, and was not built.
Users who lost a bridge stay on their new ones until they pause for a day, so a restarted bridge fills more slowly than before. That was not measured.
