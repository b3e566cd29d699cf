//go:build lab

package deployment_test

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/test/testutil/require"
)

// becomeAndroid leaves an empty /etc, and the lab's certificate authority only where Android keeps its own.
const becomeAndroid = `mkdir -p root/system/etc/security/cacerts root/proc root/dev root/home root/dist
	cp "$SSL_CERT_FILE" root/system/etc/security/cacerts/0a1b2c3d.0; cp "$(command -v qemu-arm-static)" root/
	mount --bind /proc root/proc; mount --bind /dev root/dev; mount --bind %s root/dist
	exec env -i ANDROID_ROOT=/system HOME=/home "$(command -v chroot)" root `

func TestClientOnAPhoneDownloadsThroughRelaysOnRouters(t *testing.T) {
	t.Parallel()
	s, releaseDirectory := newService(t, 1, 1), filepath.Join(packageRoot, "dist")
	s.entries[""] = fmt.Sprintf("[addresses]\n'%s' = ['%s']\n", s.front.getDNSName(), s.front.GetAddress())
	s.startServers(t)
	content := make([]byte, 1_000_000)
	rand.Read(content)
	s.originRoutes.HandleFunc("/file", func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(content) })
	phone := s.addHomeHost(t, "phone")
	phone.startScript(t, fmt.Sprintf(becomeAndroid, releaseDirectory)+
		"/qemu-arm-static -d strace -D /calls.txt /dist/pathfrost-0.0.0-linux-arm client "+s.readLink(t))
	phone.waitForListener(t, 1080)
	for _, architecture := range []string{"arm", "mips"} {
		router := s.addHomeHost(t, "router-"+architecture)
		relay := router.startScript(t, fmt.Sprintf("exec qemu-%s-static %s/pathfrost-relay-0.0.0-linux-%[1]s %[3]s --state-directory state", architecture, releaseDirectory, s.readLink(t)))
		// The standby can carry the first downloads.
		require.WaitUntil(t, waitTimeout, router.name+" has relayed a download", func() bool {
			expectText(t, phone.runScript(t, curlCommand+"https://"+originName+"/file | sha256sum"), fmt.Sprintf("%x", sha256.Sum256(content)))
			sentBytes, _ := router.GetByteCounts()
			return sentBytes > int64(len(content))
		})
		relay.Stop(waitTimeout)
	}
	if calls := readFile(t, phone.getPath("root/calls.txt")); !strings.Contains(calls, "socket(PF_INET") || strings.Contains(calls, "PF_NETLINK") {
		t.Error("the client's system calls lack an IP socket, or have a netlink socket, which Android forbids")
	}
}
