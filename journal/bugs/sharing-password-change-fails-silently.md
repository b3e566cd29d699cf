# A failed change of the phones' password was silent

**Found by** an independent tester of the pages.

**Symptom.** On a full disk, "Change the password" turned sharing off with no message. When it was turned on again, the old key worked.

**Cause.** The error's element was inside the details that are hidden while sharing is off. The old password stayed in its file.

**Fix.** The message is outside those details. A failed change deletes the file, which a full disk allows, and sharing does not start until a new password is saved.

**Cost.** On a read-only disk the file stays, so the old password returns after a restart of the client.

**Test.** `TestStatusPageSharesOnTheConfiguredNetworkAndReportsAnUnsavedPassword`, in Chromium.
