# An abort 50 s or more after a half-close passed as a close

**Found by** an independent test of the proxy.

**Symptom.** One end half-closed, and aborted 53 s later. The other end's next send succeeded, and only the second failed. Over direct TCP, or with an abort after 40 s, the first fails.

**Cause.** This was the cost of [not forwarding the expiry of a closed socket](unwatched-sockets.md). That expiry and an abort both end the socket with a reset,
and `handleDisconnect` told them apart by time alone.

**Fix.** The reset of an expired socket answers a keepalive, and an abort does not. Linux keeps its count of unanswered keepalives after a reset, which tells them apart.
gVisor hides that count, so behind TUN the reset's ACK flag decides.

Forwarding every reset cuts slow readers, which loses data. Without keepalives after a FIN no expiry would show, but closed connections to a hung server would stay open.

**Limit.** Time alone still decides in three cases:

- The proxy runs on macOS or Windows, where it reads no such count.
- The abort arrives within a round trip of a keepalive.
- A destination has sent 64 KiB or more. Windows and some firewalls are believed to send an unsolicited reset when a closed socket expires, which we did not measure. The tunnel's buffers let
  the destination close long before a slow reader finishes, so forwarding that reset could lose bytes that a direct connection delivers.

We tried forwarding that reset, on real processes. A destination sent 300 kB and a FIN, and a reset 55 s after the FIN's acknowledgement, as such a system would. The application paused for 65 s,
read slowly and sent one byte near the end. It read everything over direct TCP and with the present rule. With the reset forwarded, its send failed after 284 kB, in 4 of 4 streams.

That reset and an abort are the same packet, so no rule is right for both while the reader is behind.

We then tried a flag in the reset frame, which old peers ignore. The exit set it if the reset answered no keepalive and the client had acknowledged the FIN within 2 s.
The proxy aborted if the application's kernel had acknowledged the FIN, and its window had limited the proxy for under 1 s (`tcpi_rwnd_limited`). With the same destination, and 4 streams in each case, the application's send did this:

| Reader | Direct | Present rule | With the flag: SOCKS5 | With the flag: TUN |
|---|---|---|---|---|
| Reads at once | fails | succeeds | fails | succeeds |
| Pauses for 3 s | fails | succeeds | succeeds | succeeds |
| Pauses for 65 s, then reads slowly | succeeds | succeeds | succeeds | succeeds |

We did not keep it. It corrects only a reader that never paused, through the proxy on Linux, which has that counter. Whatever lag the rule tolerates, the reset comes that much earlier than over
direct TCP, and can cut a reader. The gain is only that one send fails, whose bytes are lost either way.

**Test.** `TestLateAbortAfterAHalfCloseIsForwarded`, `TestResetThatAnswersAKeepaliveIsForwardedAsAClose`, `TestOnlyAResetWithAnACKFlagIsAnAbort`.
`TestLateResetAfterALargeResponseIsForwardedAsAClose` guards the slow reader. The rest is a stated limit.
