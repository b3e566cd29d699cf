# Telling a bridge that two matches have one source

**Problem.** A bridge never sees a client's address, and a match token is valid for a day. One host could collect 12,500 tokens and take
all 25,000 sessions of a node (`TestCollectedTokensCannotFillANode`). [Offers inside a session](offers-in-session.md) have the same need
from the other side: a broker must charge them to something that further sessions do not multiply.

## What the token holds

| Option | Result |
|---|---|
| Nothing; half of `max_sessions` is kept for tokens under 10 minutes old | Built earlier and removed. Sessions from fresh tokens still filled the node, and an honest client with an hour-old match was refused |
| An unkeyed hash of the prefix | Not built. There are 2^24 IPv4 prefixes, so a bridge inverts it in seconds |
| A hash under the bridge secret | Not built. Every bridge holds that key, and inverts it in the same way |
| A hash under a fixed key of the brokers | Not built. A bridge could follow one household's network for months |
| An HMAC under a daily key of the brokers | Not built. It serves the bridge, but a broker cannot get from it to the prefix's budgets, so a second field would be needed |
| **One AES block under a daily key of the brokers** | Chosen. It is deterministic, so bridges can count. It is reversible, so brokers can charge. 48 zero bits authenticate it |

The block holds the brokers' keyed hash of the prefix, not the prefix, and the country for the metrics. The token grows by 18 bytes. The field is last and
optional, and the signature covers it only if it is not zero, so tokens of 5081176 stay valid.

A bridge can still see that two sessions share a prefix on one day. An operator of a bridge who has a client inside a network learns that network's tag for the day.
Any scheme in which a bridge counts by prefix has both properties.

## The limit

These figures are computed for a node of 25,000 sessions that an attacker has half filled.

| Rule once the node is half full | Tags that bring it to the 98% at which it takes no session | An honest prefix's sessions at 50% and 80% load |
|---|---|---|
| A fixed 1/64 of `max_sessions` | 31 | 390, 390 |
| 1/16 of the free sessions | 53 | 781, 312 |
| **1/8 of the free sessions** | 27 | 1,562, 625 |
| 1/4 of the free sessions | 14 | 3,125, 1,250 |

My first estimate for 1/8 was 192 tags, with all of them growing at one pace. An attacker does better by filling one share after another, each a ninth of
what is left. A prefix also has two valid tags, since tokens last a day. So the limit raises the attack from one host to about 14 prefixes, and no further.
An eighth costs the attacker about as much as the fixed share, and lets a carrier's NAT with 3% of all users through at 80% load.

## Sessions that start on the standby

The first version left those without a tag, since they have no token. Most sessions start there, and a front lets one prefix create five a second, so one host could still
have filled a node in 83 minutes. Refusing untagged sessions on a half-full node would lock out the users who have no UDP. So the front, which sees the address anyway, sends a
daily hash under a random key of its own. A prefix thus has one more tag for each front. Such a tag never stands for the session at the brokers.

Addresses that are not public get the zero tag, which has no limit, as they have none at the brokers.
