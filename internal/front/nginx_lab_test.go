//go:build lab

package front

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/lab/launcher"
	"pathfrost.org/pathfrost/internal/lab/process"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/transport"
	"pathfrost.org/pathfrost/internal/transport/carrier/carriertest"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// startServer runs node until the test ends, and returns once it accepts connections at listenAddress.
func startServer(t testing.TB, cluster *launcher.Cluster, node launcher.Node, listenAddress string) *process.Process {
	child, err := cluster.StartNode(node)
	require.NoError(t, err)
	t.Cleanup(func() { child.Stop(5 * time.Second) })
	require.NoError(t, cluster.WaitForListener(t.Context(), child, new(net.Dialer).DialContext, listenAddress))
	return child
}

// startNginx runs the files in deploy/nginx with only their placeholders and
// system paths replaced. When the test ends, it searches everything that nginx
// wrote for the visitor's address.
func (s *testSite) startNginx(t *testing.T, hasHTTP2 bool) {
	s.isHTTP1Only = !hasHTTP2
	root := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(root, "conf.d"), 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(root, "index.html"), []byte("site"), 0o644))
	temporaryPaths := ""
	for _, name := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		temporaryPaths += fmt.Sprintf("%s_temp_path %s;", name, filepath.Join(root, name))
	}
	replacer := strings.NewReplacer(
		"user www-data;", "daemon off; master_process off;", "http {", "http {"+temporaryPaths, "worker_connections 131072", "worker_connections 1024",
		"/run/", root+"/", "/var/log/nginx/", root+"/", "/etc/nginx/conf.d/", root+"/conf.d/", "/var/www/html", root,
		"listen 443 ssl http2", "listen "+s.settings.Listen+map[bool]string{true: " ssl http2", false: " ssl"}[hasHTTP2],
		"/etc/ssl/front.crt", s.settings.TLS.CertificateFile, "/etc/ssl/front.key", s.settings.TLS.KeyFile,
		"/etc/ssl/bridge.crt", s.settings.TLS.CertificateFile, "/etc/ssl/bridge.key", s.settings.TLS.KeyFile,
		"listen 443 ssl;", "listen "+s.settings.PlainListen+" ssl;", "broker.example.net", s.settings.BrokerHost,
		"10.0.0.1:8080", strings.TrimPrefix(s.settings.Brokers[0], "http://"), "10.0.0.2:8080", strings.TrimPrefix(s.settings.Brokers[1], "http://"),
		"server 10.0.0.3:8080", "#", "127.0.0.1:8081", cmp.Or(s.standbyAddress, "127.0.0.1:9"),
	)
	for source, destination := range map[string]string{"nginx.conf": "", "front.conf": "conf.d", "bridge.conf": "conf.d"} {
		content, err := os.ReadFile(filepath.Join("../../deploy/nginx", source))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(root, destination, source), []byte(replacer.Replace(string(content))), 0o644))
	}
	t.Cleanup(func() {
		require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			content, err := os.ReadFile(path)
			if strings.Contains(string(content), visitorAddress) || t.Failed() && strings.HasSuffix(path, ".log") {
				t.Errorf("%s contains:\n%s", path, content)
			}
			return err
		}))
	})
	node := launcher.Node{Entry: process.Entry{Name: "nginx"}, Arguments: []string{"-p", root, "-c", filepath.Join(root, "nginx.conf")}}
	startServer(t, &launcher.Cluster{Binary: "nginx", LogDirectory: root}, node, s.settings.Listen)
}

func runWithEachHTTPVersion(t *testing.T, test func(t *testing.T, site *testSite, hasHTTP2 bool)) {
	t.Parallel()
	for name, hasHTTP2 := range map[string]bool{"HTTP1": false, "HTTP2": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newTestSite(t), hasHTTP2)
		})
	}
}

func TestNginxRoutesAndRecordsNoAddress(t *testing.T) {
	runWithEachHTTPVersion(t, func(t *testing.T, site *testSite, hasHTTP2 bool) {
		site.startNginx(t, hasHTTP2)
		site.checkFrontBehaviour(t)
	})
}

// A real poll is held for its whole 20 s, and offers get replies with one of two
// real brokers paused and then killed, through nginx and the real transports.
func TestNginxCarriesSealedSignaling(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "pathfrost")
	if output, err := exec.Command("go", "build", "-trimpath", "-o", binary, "../../cmd/pathfrost").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	runWithEachHTTPVersion(t, func(t *testing.T, site *testSite, hasHTTP2 bool) {
		cluster := &launcher.Cluster{Binary: binary, LogDirectory: t.TempDir()}
		var brokers []*process.Process
		for index, node := range site.Spec.Brokers {
			require.NoError(t, site.brokers[index].Close())
			brokers = append(brokers, startServer(t, cluster, launcher.NewNode("broker", node.Name, site.GetConfigPath(node.Name)), strings.TrimPrefix(node.URL, "http://")))
		}
		site.startNginx(t, hasHTTP2)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		store, options := directory.NewStore(site.GetLink(), nil, nil), transport.Options{DialContext: dialAsVisitor}
		relayTransport, clientTransport := transport.NewRelay(store, options), transport.NewClient(store, options)
		defer relayTransport.Close()
		defer clientTransport.Close()
		relay, client := signaling.NewRelay(relayTransport, store, ""), signaling.NewClient(clientTransport, store)
		relay.SetClass(nat.Open, nil)
		poll := signaling.Poll{FreeSlots: signaling.MaxSlots, Capacity: signaling.MaxSlots}
		for isHeld := false; !isHeld; {
			result, err := relay.Poll(ctx, poll)
			require.NoError(t, err)
			isHeld = result.Age >= signaling.MaxPollHold
		}

		address := netip.MustParseAddrPort("198.18.0.1:5000")
		relayDescriptor := carriertest.NewDescriptor(address)
		go func() {
			for ctx.Err() == nil {
				result, _ := relay.Poll(ctx, poll)
				poll.Answers = nil
				for _, offer := range result.Offers {
					poll.Answers = append(poll.Answers, signaling.RelayAnswer{Offer: offer.Offer, Match: offer.Match, Descriptor: relayDescriptor})
				}
			}
		}()
		waitForMatch := func() {
			for {
				answer, err := client.SendOffer(ctx, signaling.Offer{ID: signaling.NewOfferID(), Class: nat.PortRestricted, Descriptor: carriertest.NewDescriptor(address)})
				if err == nil && answer.Descriptor.Fingerprint == relayDescriptor.Fingerprint {
					return
				} else if err == nil || ctx.Err() != nil {
					t.Fatalf("got %+v, %v; expected the relay's answer", answer, err)
				}
				time.Sleep(time.Second)
			}
		}
		waitForMatch()
		brokers[0].Signal(process.Pause)
		for range 3 {
			// The relay's poll may be on the paused node, so a refusal is a valid reply.
			_, err := client.SendOffer(ctx, signaling.Offer{ID: signaling.NewOfferID(), Descriptor: carriertest.NewDescriptor(address)})
			if _, isRefused := errors.AsType[*signaling.RefusedError](err); !isRefused {
				require.NoError(t, err)
			}
		}
		brokers[0].Signal(os.Kill)
		waitForMatch()
	})
}
