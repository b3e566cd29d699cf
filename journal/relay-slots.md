# Relay slots, polling and limits

## Problem
P4 must hold whatever a broker sends, and a slot must never leak. Snowflake passes its capacity tokens between goroutines with a
boolean, which has deadlocked in production.

## Slots
A slot is an entry in one slice. `acquireSlot` adds it, and the match's own goroutine removes it in a `defer`, after every peer
connection and WebSocket of the match is closed. Everything else (cancellation, drain, stop, limits) only cancels the match's context,
which is idempotent. A seeded test with a broker that ignores free slots, repeats offers and cancels at random checks after each step
that open peer connections equal slots in use and stay within the capacity.

The setup timeout was first 15 s. Clients give up 8 s after the answer, so with UDP blocked each failed match held its slot 7 s for
nothing. It is now 11 s.

## Polling
- Every poll carries the answers of all unconnected matches, not only new ones. A full relay cancels its poll when a slot frees, and
  would otherwise lose an answer that was still in flight until the 1 s repost.
- A poll with free slots is cancelled only for a new class, new limits or a network change. A slot freed under it is advertised up to
  20 s late, but only while that relay is already on offer.
- After an outage the relay first sends a request that the broker does not hold. A poll would show "unreachable" for 20 s more.
- The first poll waits up to 800 ms for the NAT class. Polling at once as Unknown costs a second registration and risks a wasted match;
  waiting without a bound makes relays depend on the prober. Start to first poll measured 0.75 s natively and 0.6-0.95 s in pages.
- Wrong guess: that a network change shows as several failed polls. Chromium fails exactly one request and fires no `online` event, so
  the class was never retested. Retesting after any failed poll would send every relay to the prober when one broker node dies. The
  relay now compares each answer's server-reflexive address with the proof's, which costs nothing.

## Bandwidth limit
Options were delaying credits or delaying data. The window is 2 MiB and credits return in 128 KiB steps, so delaying credits would allow
bursts of 1.7 s at 10 Mbit/s. The relay delays data, and the window bounds what queues behind it. Two refinements have tests: all carriers of
a match wait as one, so extra carriers gain no share, and messages up to 512 bytes may run 500 ms ahead, so acknowledgements and chat do
not wait behind other clients' downloads.

## Closing
A bridge's last message can be an authenticated error that the client needs. Closing the data channel discards unsent data, so the relay
flushes for up to 2 s first. A failed write to the closed bridge in the other direction must not cut that short.
