//go:build lab

package deployment_test

import (
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"testing"

	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/lab/process"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// isReference reports whether the connector is one of those with which Pathfrost is compared.
func isReference(connectorName string) bool {
	return slices.Contains([]string{"plain", "ssh", "wireguard"}, connectorName)
}

// addReferenceServer adds a host beside the bridge.
func (s *service) addReferenceServer(b *testing.B, user *host) *host {
	return s.addHost(b, network.HostConfig{Name: user.name + "-server", Link: network.Link{Delay: serverDelay}})
}

// startPlainProxy serves an HTTP proxy with the kernel's default buffers.
func (s *service) startPlainProxy(b *testing.B, user *host) *url.URL {
	server := s.addReferenceServer(b, user)
	forwarder := &httputil.ReverseProxy{Rewrite: func(*httputil.ProxyRequest) {}, Transport: &http.Transport{DialContext: server.dialName}}
	server.serveHTTP(b, ":8080", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodConnect {
			newConnectHandler(server.dialName)(writer, request)
		} else {
			forwarder.ServeHTTP(writer, request)
		}
	}))
	return &url.URL{Scheme: "http", Host: netip.AddrPortFrom(server.GetAddress(), 8080).String()}
}

// startSSHProxy runs `ssh -D 1080` on user.
func (s *service) startSSHProxy(b *testing.B, user *host) *process.Process {
	server := s.addReferenceServer(b, user)
	server.startSSHServer(b)
	started := user.startScript(b, "exec ssh -N -D 127.0.0.1:1080 "+sshOptions+server.GetAddress().String())
	user.waitForListener(b, 1080)
	return started
}

// startWireGuard routes all of user's traffic through a server with NAT. It needs Debian's wireguard-go and wireguard-tools.
func (s *service) startWireGuard(b *testing.B, user *host) *process.Process {
	server := s.addReferenceServer(b, user)
	_, serverKey := server.startWireGuardDevice(b, "172.30.0.1/24")
	started, userKey := user.startWireGuardDevice(b, "172.30.0.2/24")
	server.runScript(b, mountOwnRun+fmt.Sprintf(`wg set wg0 peer %s allowed-ips 172.30.0.2/32; echo 1 > /proc/sys/net/ipv4/ip_forward
		nft 'add table ip wg; add chain ip wg out { type nat hook postrouting priority 100; }; add rule ip wg out iifname wg0 masquerade'`, userKey))
	user.runScript(b, mountOwnRun+fmt.Sprintf(`wg set wg0 peer %s endpoint %s:51820 allowed-ips 0.0.0.0/0 persistent-keepalive 25
		ip route add %[2]s $(ip route show default | cut -d' ' -f2-); ip route add 0.0.0.0/1 dev wg0; ip route add 128.0.0.0/1 dev wg0`, serverKey, server.GetAddress()))
	return started
}

func (h *host) startWireGuardDevice(b *testing.B, address string) (_ *process.Process, publicKey string) {
	started := h.startScript(b, mountOwnRun+"exec wireguard-go -f wg0")
	require.WaitUntil(b, waitTimeout, "wireguard-go has opened its control socket", func() bool {
		_, err := os.Stat(h.getPath("run/wireguard/wg0.sock"))
		return err == nil
	})
	return started, h.runScript(b, mountOwnRun+`umask 077; wg genkey > wg.key; wg set wg0 private-key wg.key listen-port 51820
		ip address add `+address+` dev wg0; ip link set wg0 up; wg pubkey < wg.key | tr -d '\n'`)
}
