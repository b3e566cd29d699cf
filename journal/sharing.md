# Sharing the connection with phones

**Problem.** Most users have only a phone, and the project can build no app. `--listen` on a LAN address carried 50 MB to a second host, but had no password
and no UDP for a phone's proxy setting, and timed out under `--tun`.

| Protocol | Result |
|---|---|
| Shadowsocks AEAD with chacha20-ietf-poly1305 | Chosen. Outline and every other Shadowsocks app has this cipher. Each TCP connection stays one stream, so `splice` ends it |
| Shadowsocks 2022 | Not built. It has timestamps against replay, but Debian's shadowsocks-libev, the only real client that could be tested, lacks it |
| WireGuard into the TUN stack | Not built. It would run a second TCP stack in the client for each phone |

The Go libraries of Outline and go-shadowsocks2 were not available to the build. The protocol is therefore written here, on `x/crypto`, and tested against shadowsocks-libev.

**A prober gets no answer, but a proxy must ask for its password.** SOCKS5 cannot send one before the server has selected a method, and browsers wait for a 407.
Answering that much to everyone would show a scan of a dormitory's network who runs a proxy. So the proxy asks only devices that have already sent the password: by
Shadowsocks, in a first HTTP request, or by opening a URL from a second QR code. Each connection still needs the password, because an address can be taken over.
The cost is one more step for SOCKS apps after each start.

The proxy's password crosses the Wi-Fi in the clear, so it is a hash of the Shadowsocks password and not the same one.

**When the network changes.** Two networks often give the same 192.168.1.x address, and the gateway's hardware address has no portable API. The client polls its interface every 250 ms,
and also stops after [a sleep of 30 s](bugs/sharing-ends-at-a-clock-step.md), since a computer that slept may wake anywhere. A link that is down for less than a poll, and comes up in another network
with the same address, goes unnoticed; the password still applies there. Whether sharing is on is not saved, for the same reason.

**Under `--tun`** the listeners get the client's socket mark, so the firewall needed no new rule. The test checks that other programs still cannot reach the phone.

**Buffers.** A download is sealed in the splice's own buffer, in place. An upload keeps at most one chunk and one read. UDP uses the TUN device's table of flows, moved to `flowtable`.

| Time through one relay on loopback links, three alternating runs, host CPU 37% | Local SOCKS | Phone, Shadowsocks | Phone, proxy |
|---|---|---|---|
| A small HTTPS page | 63-71 ms | 65-80 ms | 62-68 ms |
| 50 MB | 8.26-8.40 s | 8.31-8.37 s | 8.28-8.43 s |
