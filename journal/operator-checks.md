# What `check` and `publish` must catch

Problem: the first versions were tested against correct loopback clusters. `test/deployment` ran the packaged binary on separate
lab hosts behind nginx, with one deliberate mistake at a time, and several mistakes passed or got the wrong diagnosis.

| Mistake | First version | Now |
|---|---|---|
| A revoked broker is still one of three in nginx | Two requests a route, so the client route passed. The long poll failed "after 0s; the front's timeout must be longer" | 30 requests on one connection, and the message names the cause |
| The front forwards a wrong address, as nginx behind a CDN does | Passed | The address that the broker saw must be in the prefix that STUN reports |
| The probe's UDP port 3480 is closed | Passed: only its HTTPS offer was fetched | A whole NAT measurement of the operator's machine |
| `settings.tls.acme_directory_url` alone | Replaced the whole `[tls]` table, so the node did not start | Only another source of certificates replaces the derived one |
| The site is exported after a new front is published | It held the link from `init` | `publish` updates `web/config.toml` |
| `publish` from an old backup | Found by reading: it failed with "publish again", and each retry raised the sequence until the old node list won | It asks the nodes for their version first |

Options not taken:

- Concurrent route requests, to save round trips. A broker holds at most 64 checks, which ten fronts would exceed.
- Comparing whole addresses with STUN's. A large NAT may give TCP and UDP different ones.
- Updating the link in `client/` and `relay/` too. Their use is to test that an old link still works.
- Asking revoked nodes for their version. A seized node could then block its own revocation by reporting a high one.

## Wrong clock

Time namespaces do not move the wall clock, and a static Go binary ignores `LD_PRELOAD`, so the test moves the certificate's dates.
Once, a binary built with an overlay of `time.Now` was run too: the client and `doctor` connected with the clock in 1970, three days
slow, and in 2039. A native relay that was three years slow polled, but failed every bridge's certificate.
