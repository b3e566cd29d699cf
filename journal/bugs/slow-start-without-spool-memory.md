# A download starts slowly if neither end has spool memory

**Symptom.** A download from an origin 100 ms away takes 1.6 times as long as through a plain proxy for 300 kB, where 5081176 took 1.27 times, and 2.2 times for 1 MB, as in 5081176.
It needs both a bridge whose reservations are taken, and a client that offers no spool: the mobile package without `SpoolMiB`, as on iOS, or a seventh download that starts in the same second.

**Cause.** 5081176 gave every stream a window of 45 KiB, and so cut readers of 32 kbit/s. Such a reader needs up to 15.6 MB of spool behind that window.
Without it the window stays at 22 KiB until the application has read. [The design](../exit-window.md#the-clients-memory) has the options.

**Why it is open.** An iOS network extension has 50 MiB, and 800 blocked transfers take 46 of them. With a spool the system could end the tunnel, and with it every stream.
A safe window that follows each byte read would need 10 round trips for 300 kB by our calculation, where it now needs 12 and 5081176 needed 8.

**Test.** `TestWindowReachesBurstSizeWithNoSpoolMemoryAtEitherEnd` is expected to fail.
