// Package probetest runs a STUN server and prober inside a test.
package probetest

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/stunsocket"
	"pathfrost.org/pathfrost/internal/probe"
)

// Probe is a running probe.Service and its directory entry.
type Probe struct {
	*probe.Service
	Endpoint directory.Endpoint
}

// Start runs a probe on network until the test ends.
func Start(t testing.TB, config probe.Config, network stunsocket.Network) *Probe {
	t.Helper()
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		t.Fatal(err)
	}
	endpoint := directory.Endpoint{Name: "probe-1", PublicKey: publicKey}
	service, err := probe.NewService(config, probe.Environment{Name: endpoint.Name, PrivateKey: privateKey, Network: network})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(service.Close)
	return &Probe{Service: service, Endpoint: endpoint}
}

// StartOnLoopback runs a probe on free ports of 127.0.0.1.
func StartOnLoopback(t testing.TB) *Probe {
	t.Helper()
	return Start(t, probe.Config{STUNListen: []string{"127.0.0.1:0"}, AllowPrivateCandidates: true}, stunsocket.HostNetwork{})
}

// NewRequester returns a requester that calls the probe's handler directly. The
// caller sets Answer.
func (p *Probe) NewRequester() nat.Requester {
	return nat.Requester{
		GetProbes: func() []directory.Endpoint { return []directory.Endpoint{p.Endpoint} },
		Post: func(ctx context.Context, _ directory.Endpoint, path string, body []byte) ([]byte, error) {
			recorder := httptest.NewRecorder()
			p.ServeHTTP(recorder, httptest.NewRequestWithContext(ctx, http.MethodPost, path, bytes.NewReader(body)))
			if recorder.Code != http.StatusOK {
				return nil, fmt.Errorf("status %d: %s", recorder.Code, recorder.Body)
			}
			return recorder.Body.Bytes(), nil
		},
	}
}
