//go:build lab

package deployment_test

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"

	"pathfrost.org/pathfrost/internal/lab/launcher"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/lab/process"
	"pathfrost.org/pathfrost/test/testutil/require"
)

const (
	// serviceDomain holds every lab host's name, and destinationDomain the names that users visit.
	serviceDomain     = ".service.test"
	destinationDomain = ".destination.test"
	// hostLogName makes all scripts of a host write to its output.log.
	hostLogName = "output"
)

// internet is a closed network with a name server and a certificate authority
// that all its hosts use.
type internet struct {
	network *network.Network
	// directory holds one subdirectory for each host, and the shared files.
	directory  string
	nameServer *host
	// addressByName maps a fully qualified name to a netip.Addr.
	addressByName sync.Map
	authority     *x509.Certificate
	authorityKey  *ecdsa.PrivateKey
}

// host is a lab host with a home directory, which holds its logs and state.
type host struct {
	*network.Host
	internet        *internet
	name, directory string
	cluster         launcher.Cluster
}

func newInternet(t testing.TB) *internet {
	i := &internet{network: network.New(1), directory: t.TempDir()}
	t.Cleanup(i.network.Close)
	i.nameServer = i.addHost(t, network.HostConfig{Name: "dns"})
	socket, err := i.nameServer.ListenPacket("udp", ":53")
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	go i.serveNames(socket)
	writeFile(t, i.getPath("resolv.conf"), fmt.Sprintln("nameserver", i.nameServer.GetAddress()))

	i.authorityKey, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	i.authority = &x509.Certificate{
		Subject: pkix.Name{CommonName: "Lab CA"}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
		NotBefore: time.Now().AddDate(-20, 0, 0), NotAfter: time.Now().AddDate(20, 0, 0),
	}
	i.writeCertificate(t, i.getPath("roots"), i.authority, i.authorityKey)
	i.issueCertificate(t, i.getPath("server"), time.Now().Add(-time.Hour))
	return i
}

func (i *internet) getPath(name string) string { return filepath.Join(i.directory, name) }

// issueCertificate writes pathPrefix.crt and pathPrefix.key, valid for all lab names for 90 days.
func (i *internet) issueCertificate(t testing.TB, pathPrefix string, notBefore time.Time) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	i.writeCertificate(t, pathPrefix, &x509.Certificate{
		Subject: pkix.Name{CommonName: "Lab server"}, DNSNames: []string{"*" + serviceDomain, "*" + destinationDomain},
		NotBefore: notBefore, NotAfter: notBefore.AddDate(0, 0, 90), ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}, key)
}

func (i *internet) writeCertificate(t testing.TB, pathPrefix string, template *x509.Certificate, key *ecdsa.PrivateKey) {
	certificate, err := x509.CreateCertificate(rand.Reader, template, i.authority, key.Public(), i.authorityKey)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	writeFile(t, pathPrefix+".crt", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})))
	writeFile(t, pathPrefix+".key", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})))
}

func (i *internet) addName(name string, address netip.Addr) { i.addressByName.Store(name+".", address) }

func (i *internet) serveNames(socket net.PacketConn) {
	buffer := make([]byte, 1500)
	for {
		size, peer, err := socket.ReadFrom(buffer)
		if err != nil {
			return
		}
		var query dns.Msg
		if query.Unpack(buffer[:size]) != nil || len(query.Question) != 1 {
			continue
		}
		question, reply := query.Question[0], new(dns.Msg).SetReply(&query)
		reply.RecursionAvailable = true
		header := dns.RR_Header{Name: question.Name, Rrtype: question.Qtype, Class: question.Qclass}
		value, isKnown := i.addressByName.Load(strings.ToLower(question.Name))
		switch address, _ := value.(netip.Addr); {
		case !isKnown:
			reply.Rcode = dns.RcodeNameError
		case question.Qtype == dns.TypeA && address.Is4():
			reply.Answer = []dns.RR{&dns.A{Hdr: header, A: address.AsSlice()}}
		case question.Qtype == dns.TypeAAAA && address.Is6():
			reply.Answer = []dns.RR{&dns.AAAA{Hdr: header, AAAA: address.AsSlice()}}
		}
		if packed, err := reply.Pack(); err == nil {
			_, _ = socket.WriteTo(packed, peer)
		}
	}
}

func (i *internet) addHost(t testing.TB, config network.HostConfig) *host {
	added, err := i.network.AddHost(config)
	require.NoError(t, err)
	h := &host{Host: added, internet: i, name: config.Name, directory: filepath.Join(i.directory, "hosts", config.Name)}
	require.NoError(t, os.MkdirAll(h.directory, 0o755))
	h.cluster.LogDirectory = h.directory
	i.addName(h.getDNSName(), h.GetAddress())
	return h
}

// addHomeHost adds a host behind a home router.
func (i *internet) addHomeHost(t testing.TB, name string) *host {
	return i.addHost(t, network.HostConfig{Name: name, Routers: []network.RouterType{network.PortRestricted}, Link: network.Link{Delay: 2 * time.Millisecond}})
}

func (h *host) getDNSName() string { return h.name + serviceDomain }

func (h *host) getPath(name string) string { return filepath.Join(h.directory, name) }

// newCommand returns a shell script that runs in the host's home directory, in a
// mount namespace of its own, with the installed package first on PATH.
func (h *host) newCommand(ctx context.Context, script string) *exec.Cmd {
	command := h.Command(ctx, "unshare", "--mount", "sh", "-ec", `mount --bind "$SHARED/resolv.conf" /etc/resolv.conf; `+script)
	roots := h.internet.getPath("roots.crt")
	command.Dir, command.WaitDelay = h.directory, waitTimeout
	command.Env = []string{
		"PATH=" + filepath.Join(packageRoot, "usr/bin") + ":" + os.Getenv("PATH") + ":/usr/sbin", "HOME=" + h.directory, "SHARED=" + h.internet.directory,
		"SSL_CERT_FILE=" + roots, "CURL_CA_BUNDLE=" + roots, "GIT_SSL_CAINFO=" + roots, "PATHFROST_LOG_LEVEL=debug",
	}
	return command
}

// tryScript returns the script's standard output and error.
func (h *host) tryScript(t testing.TB, script string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	output, err := h.newCommand(ctx, script).CombinedOutput()
	return string(output), err
}

func (h *host) runScript(t testing.TB, script string) string {
	t.Helper()
	output, err := h.tryScript(t, script)
	if err != nil {
		t.Fatalf("%s: %s: %v\n%s", h.name, script, err, output)
	}
	return output
}

// startScript runs a script that ends in exec until the test ends, with its output in the host's log.
func (h *host) startScript(t testing.TB, script string) *process.Process {
	started, err := h.cluster.StartCommand(process.Entry{Name: hostLogName}, h.newCommand(context.Background(), script), nil)
	require.NoError(t, err)
	t.Cleanup(func() {
		// Only nginx needs time to stop: a killed master would leave its workers.
		gracePeriod := time.Duration(0)
		if strings.Contains(script, "exec nginx") {
			gracePeriod = waitTimeout
		}
		started.Stop(gracePeriod)
		printLogOnFailure(t, h.name, h.cluster.GetLogPath(hostLogName))
	})
	return started
}

func printLogOnFailure(t testing.TB, name, path string) {
	if content, _ := os.ReadFile(path); t.Failed() {
		fmt.Fprintf(t.Output(), "end of the log of %s:\n%s\n", name, content[max(0, len(content)-4000):])
	}
}

func (h *host) readLog(t testing.TB) string { return readFile(t, h.cluster.GetLogPath(hostLogName)) }

func (h *host) waitForLog(t testing.TB, expected string) {
	t.Helper()
	require.WaitUntil(t, waitTimeout, fmt.Sprintf("%s logs %q", h.name, expected), func() bool { return strings.Contains(h.readLog(t), expected) })
}

func (h *host) waitForListener(t testing.TB, port int) {
	t.Helper()
	require.WaitUntil(t, waitTimeout, fmt.Sprintf("%s listens on port %d", h.name, port), func() bool {
		conn, err := h.DialContext(t.Context(), "tcp", fmt.Sprint("127.0.0.1:", port))
		return err == nil && conn.Close() == nil
	})
}
