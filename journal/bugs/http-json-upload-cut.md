# After an early 2xx, compact JSON uploads were cut

**Found by** an independent test of the clients.

**Symptom.** An upload with `MIT https://mit.test/` in its last bytes, or before 64 KiB without a space, lost its end in 15 of 15 runs. curl exited 0.

**Cause.** [The search for a next request](http-abandoned-body.md) reset on a mere prefix of a request line if it began with `GET`, if any input followed the body, or if it exceeded 64 KiB. Input after a complete body is normal: it is the next request.

**Fix.** A prefix is only delayed. The reset needs a request line, fields and an empty line, with `Host` or CRLF. If the body ends within a prefix, the proxy reads ahead until the head is whole or ruled out. It forwards the prefix at the end of input, or after 1 s. The one incomplete head that resets has `Host` and over 64 KiB of fields, because forwarding it would disclose cookies.

The new tests showed two more faults. `io.CopyN` dropped the error of a body's last write. In the first version of this fix, a chunk that ended between a head's last CR and LF hid that head.

Ending a URL at `"`, `<` or `>` was rejected: it leaves CSV and plain text cut, and curl sends those characters unencoded.

**Cost.** After an early 2xx, last bytes that may begin a head arrive up to 1 s late. A request with neither `Host` nor CRLF, or with a malformed line before `Host` or a line without a colon, is taken for body text.

**Test.** `TestCompleteAnsweredBodyArrivesWhole`, `TestRequestIsWithheldWhereverTheAbandonedBodyEnds`, `TestTextBeyondMaxHeadSizeIsForwardedUnlessItHasAHostField`, `TestPossibleHeadAtTheEndOfABodyIsDelayedUntilTheTimeout`.

**Replaced.** [The proxy no longer searches a body](../http-early-responses.md), and the tests named here went with that search.
