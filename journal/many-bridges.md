# Operating 250 bridges

**Problem.** Adding a bridge took an edit, a publish, and a copy of its keys by hand. Prometheus targets were a hand-kept list. In `check`, every node tested
its link to every other, which is 62,000 handshakes for 250 bridges, and both `check` and `status` printed every node.

**`add-bridge` uses the operator's own `ssh`.** The alternative was enrollment: the host makes its key and presents a one-time token. The key would then never be on the
operator's machine, but some node would have to accept strangers, or the operator's machine would have to listen. An operator already has SSH access to each host.
The local copy of the keys is deleted after the installation.

**The host is checked before anything is published.** A wrong `--ssh` then changes nothing. Every later step can be repeated, so a failure needs no undo.

**Each node tests its links to the brokers and to 32 other nodes.** A closed port or a wrong address affects all of a node's links, so a sample finds it.
The sample can miss a firewall rule between two particular hosts.

**Timing.** 250 bridges that start at once on one machine make about 190,000 handshakes (calculated), since each copies the manifests and votes of all others. Eight cores were still full after two minutes, and `status` reached only five nodes.
With 40 bridges on three cores, which they used to about 70%, `status` took 4 s and `check` 22 s.
On 32 vCPUs, 250 bridges were up in 17 s and [both commands passed once](../docs/performance/broker.md#250-bridges). The machine then went from 53% to 94% CPU, and only 146 bridges were ready. Whether `check` started that overload, and whether it ends, was not examined.
The test of `add-bridge` replaces `ssh`, `sudo` and `systemctl` with scripts.
