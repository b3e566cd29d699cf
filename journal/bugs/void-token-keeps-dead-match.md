# After a revocation, a silent ingress broke the streams of a healthy bridge

**Found by** an independent test of the operator's tools.

**Symptom.** Four users filled a relay whose WebSockets went to one bridge, while another owned their chats. After an unrelated bridge was revoked, the
ingress lost power. All chats were reset after 60 s, and new connections failed (4 of 4 runs). Without the revocation, or with a free slot, none broke.

**Cause.** A revocation or a new signing key voids every match token, so bridges refused each redial. While its WebSocket was silent but open, the relay took
that for an ordinary failed attempt and repeated it without limit. A client keeps its last live relay, so its own dead match held the slot that its resume needed.

**Fix.** At first the relay ended the match once a ping has had no reply for 5 s, the longest pong timeout, and a bridge has refused the token during that silence.
The original case then broke no chat in two runs. [That broke other streams](pause-loses-irreplaceable-match.md), so the client now decides.

**Not chosen.** Ending at the first refusal would cost a slot for a delay of 0.5 s. Renewing tokens over open carriers would need a new message, and would also renew
those that a seized node has forged. [A broker's signature later solved that](void-token-keeps-old-process.md).

**Cost.** A match with a void token does not outlast a pause of its ingress of over 5 s, and its client needs a new one. With ingress and owner paused for 30 s
and 12 users waiting for the four slots, no chat broke in two runs.

**Test.** `TestRefusedTokenIsReportedUntilTheSilentBridgeAnswers`.
