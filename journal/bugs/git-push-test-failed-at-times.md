# The test of `git push` failed at times

**Found by** an independent test that repeated the application tests under load.

**Symptom.** In 1 of 3 runs the origin reported `inflate: data stream error`.

**Cause.** Probably the HTTP/2 uploads of libcurl 7.88.1. The push is inside TLS, so a byte that the tunnel changed would give a TLS error. Without Pathfrost the same push
failed 202 of 346 times over HTTP/2, mostly with small send buffers, and 0 of 197 times over HTTP/1.1. Those failures had other messages.

**Fix.** `TestApplicationsWorkAndNothingRecordsUsersOrDestinations` pushes the same data over HTTP/1.1. It then passed 4 of 4 runs.
