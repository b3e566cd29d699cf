//go:build lab

package deployment_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"testing"

	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestTUNConnectsThroughAProxyOnItsHost(t *testing.T) {
	t.Parallel()
	s, relay := startServiceWithRelay(t)
	user, upstream := s.addHost(t, network.HostConfig{Name: "user", Routers: []network.RouterType{network.PortRestricted}}), s.addHost(t, network.HostConfig{Name: "upstream"})
	upstream.serveHTTP(t, ":3128", newConnectHandler(upstream.dialName))
	// The local proxy passes its bytes on to the upstream one, as those that add NTLM do.
	listener, err := user.Listen("tcp", "127.0.0.1:3128")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		for application, err := listener.Accept(); err == nil; application, err = listener.Accept() {
			go copyToDestination(t.Context(), application, user.DialContext, netip.AddrPortFrom(upstream.GetAddress(), 3128).String(), "")
		}
	}()
	// Only the proxy reaches the front.
	user.runScript(t, "nft 'add table ip test; add chain ip test sent { type filter hook postrouting priority 0; }; add rule ip test sent oifname eth0 tcp dport 443 drop'")
	command := mountOwnRun + "HTTPS_PROXY=http://127.0.0.1:3128 exec pathfrost client --tun "
	// After this client the host stays blocked, so no connection of the proxy precedes the device.
	unlisted := user.startScript(t, command+s.readLink(t))
	user.waitForLog(t, "needs a direct route")
	user.waitForLog(t, tunReadyText)
	unlisted.Stop(0)

	listLeaks := user.captureLeaks(t, s.probe, relay, upstream)
	writeFile(t, user.getPath("list.txt"), upstream.GetAddress().String())
	user.startScript(t, command+"--direct-destinations-file list.txt --state-directory '' "+s.readLink(t))
	user.waitForSuccess(t, fmt.Sprintf("curl -sS --max-time 10 https://%s | grep -q '%s'", originName, originText))
	if leaks := listLeaks(); len(leaks) > 0 {
		t.Errorf("%d packets leaked, starting with %s", len(leaks), leaks[0])
	}
}

// newConnectHandler takes every request for a CONNECT.
func newConnectHandler(dial dialFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if application, _, err := http.NewResponseController(writer).Hijack(); err == nil {
			copyToDestination(request.Context(), application, dial, request.Host, "HTTP/1.1 200 OK\r\n\r\n")
		}
	}
}

// copyToDestination dials address, writes successReply to application, and copies until either side closes.
func copyToDestination(ctx context.Context, application net.Conn, dial dialFunc, address, successReply string) {
	defer application.Close()
	destination, err := dial(ctx, "tcp", address)
	if err != nil {
		return
	}
	defer destination.Close()
	_, _ = io.WriteString(application, successReply)
	go func() {
		_, _ = io.Copy(destination, application)
		_ = destination.Close()
	}()
	_, _ = io.Copy(application, destination)
}
