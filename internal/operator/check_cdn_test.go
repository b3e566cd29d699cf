package operator

import (
	"crypto/x509"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/frontcheck"
)

func TestCheckNamesTheFaultySettingOfACDN(t *testing.T) {
	c := &checker{deployment: generateDeployment(t, func(*deployment.Spec) {}), roots: x509.NewCertPool()}
	loopback := netip.MustParseAddr("127.0.0.1")
	// The server name selects the fault.
	edge := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		seen := frontcheck.Observation{Node: "broker-1", Peer: loopback, Client: loopback, IsPeerTrusted: true}
		switch request.TLS.ServerName {
		case "challenge.example":
			writer.Header().Set("cf-mitigated", "challenge")
			writer.WriteHeader(http.StatusForbidden)
		case "no-fronting.example":
			writer.WriteHeader(http.StatusMisdirectedRequest)
		case "fastly.example":
			seen.Client, _ = netip.ParseAddr(request.Header.Get("Fastly-Client-IP"))
		}
		body, _ := io.ReadAll(request.Body)
		reply, _ := frontcheck.Answer(request.Context(), c.secrets.BrokerSecret, body, 0, seen)
		_, _ = writer.Write(reply)
	}))
	defer edge.Close()
	expectResult := func(serverName, expected string) {
		t.Helper()
		text, err := c.checkServerName(t.Context(), directory.Front{URL: edge.URL, ServerName: serverName}, route{edge.URL + signaling.ClientPath, "front"})
		if err != nil {
			text = err.Error()
		}
		if !strings.Contains(text, expected) {
			t.Errorf("with server name %s the result is %q, expected %q", serverName, text, expected)
		}
	}
	expectResult(directory.NoServerName, "unknown authority")
	c.roots.AddCert(edge.Certificate())
	expectResult(directory.NoServerName, "reaches broker-1")
	expectResult("challenge.example", "bot protection")
	expectResult("no-fronting.example", "status 421")
	expectResult("fastly.example", "client_address_header")
}
