# A test of the proxy's buffers depended on the host's earlier traffic

**Found by** CI.

**Symptom.** `TestListenerTakesLittleOfABlockedUpload` failed with 687,060 bytes taken, against a limit of 524,288: in 100 of 100 runs on one host, and in 0 of 100 in new network namespaces there.

**Cause.** Linux caches TCP metrics per address pair, and sizes a send buffer for at least `reordering + 1` segments. Earlier traffic had left `reordering 96`
for 127.0.0.1 (`ip tcp_metrics show`), so the application's send buffer was 3 x 97 x 2,304 bytes with BBR, whatever the listener's window.

**Fix.** The test listens on a random loopback address, which has no cached metrics. Its limit, workload and timing are unchanged.
BBR alone was a wrong guess, and halving the listener's receive buffer still left 631,540 bytes.

The proxy cannot set another program's send buffer, so on a host with such a cache entry an application still buffers more: by the same formula, about 2 MB at the kernel's maximum of 300.

**Test.** `TestListenerTakesLittleOfABlockedUpload`. It still fails without either of the listener's two options.
