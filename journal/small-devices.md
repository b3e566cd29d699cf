# Relays on routers, and the client in Termux

**Problem.** A router is always on and often has a public address, which is the scarcest kind of relay. It has little storage and memory. Most users have only a phone.

| Build, stripped | ARMv7 | MIPS |
|---|---|---|
| The whole program | 25.9 MB | 29.3 MB |
| `pathfrost-relay` | 14.4 MB | 16.3 MB |

The second program shares its command line with the first through `cmd/internal/role`. Most of what remains is pion, TLS and the metrics library, so it still does not fit a router with 16 MB of flash unless the file system compresses it.

QEMU's own memory hides the guest's (55 MB in all), so a native 32-bit x86 build was measured instead. One run each, with four clients downloading for 30 s through the default limit of 50 Mbit/s:

| Peak resident memory | Idle | Busy | Of that, anonymous |
|---|---|---|---|
| 32-bit | 17.7 MB | 24.3 MB | 9.2 MB |
| 64-bit | 20.5 MB | 29.4 MB | 12.5 MB |

A later 32-bit build, with the TCP carrier, peaked at 22.1 MB in one such run. Its files have 14.9 and 17.0 MB.

**Android.** `GOOS=android` needs Android's dynamic linker, and cgo on 32-bit ARM, so it can be neither built for both nor run here. The static Linux program lacked only the CA directories, which it now names when `ANDROID_ROOT` is set.
The test runs it in a root without `/etc`, and checks in QEMU's trace that it opens no netlink socket. The first version of the test had a link without addresses and no DoH server, and failed:
without `resolv.conf`, Go asks 127.0.0.1. Android's seccomp filter forbids `faccessat2` on older versions, which Go calls before it starts a program. `pathfrost client` starts none there, but the status page's browser would.

**Hours.** They are one more limit in the relay's core, beside the daily one, so the page, the extension and the native relay share the rule. No timer was added: the limit is checked at each datagram and each poll.
