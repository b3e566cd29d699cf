# `Conn.Context` did not end at a break after `CloseWrite`

**Found by** an independent test of the library.

**Symptom.** `Drain` reported a broken session, but `Context` stayed live for minutes, also after `Client.Close`.

**Cause.** The session postponed the context of a complete direction, to keep the splice's timer from starting.

**Fix.** The context ends at once. Unread bytes stay readable, and the splice has [one timer](late-reader-loses-acknowledged-bytes.md).

**Test.** `TestCompleteStreamOutlivesItsSessionForALateReader`.
