package operator

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/frontcheck"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// mockFront passes requests in rotation to the first reachableCount brokers.
type mockFront struct {
	brokerSecret                 cluster.Key
	roundTrip                    time.Duration
	reachableCount, requestCount atomic.Int64
}

func (f *mockFront) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	loopback, reachableCount := netip.MustParseAddr("127.0.0.1"), f.reachableCount.Load()
	reply, err := frontcheck.Answer(request.Context(), f.brokerSecret, body, 0, frontcheck.Observation{
		Node: fmt.Sprint("broker-", 1+f.requestCount.Add(1)%max(reachableCount, 1)), Peer: loopback, Client: loopback, IsPeerTrusted: true,
	})
	if err != nil || reachableCount == 0 {
		writer.WriteHeader(http.StatusBadGateway)
	}
	_, _ = writer.Write(reply)
}

func (f *mockFront) RoundTrip(request *http.Request) (*http.Response, error) {
	time.Sleep(f.roundTrip)
	recorder := httptest.NewRecorder()
	f.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

func TestRouteCheckNeedsEveryCellAndFitsItsTimeoutFromAfar(t *testing.T) {
	var ports deployment.PortAllocator
	spec := deployment.NewLoopbackSpec(12, 1, &ports)
	for index := range spec.Brokers {
		spec.Brokers[index].Cell = index / 3
	}
	d, err := deployment.Generate(spec, t.TempDir())
	require.NoError(t, errors.Join(err, ports.Err(), ports.Release()))
	synctest.Test(t, func(t *testing.T) {
		c, front := &checker{deployment: d, transport: &http.Transport{}}, &mockFront{roundTrip: 700 * time.Millisecond}
		c.transport.RegisterProtocol("mock", front)
		for reachableCount, expected := range map[int64]string{12: "<nil>", 10: "<nil>", 6: "no broker of the cells [2 3]"} {
			front.reachableCount.Store(reachableCount)
			startTime := time.Now()
			_, err := c.checkRoute(t.Context(), route{"mock://front" + signaling.ClientPath, "front"})
			if !strings.Contains(fmt.Sprint(err), expected) || time.Since(startTime) > checkTimeout {
				t.Errorf("with %d brokers the check took %v and returned %v, expected %q", reachableCount, time.Since(startTime), err, expected)
			}
		}
		front.reachableCount.Store(3)
		d.Spec.Fronts = append(d.Spec.Fronts, deployment.Front{Node: deployment.Node{URL: "mock://nginx"}, External: true})
		for baseURL, expectsSuccess := range map[string]bool{"mock://nginx": true, "mock://nginx-2": false} {
			if _, err := c.checkRoute(t.Context(), route{baseURL + signaling.ClientPath, "front"}); (err == nil) != expectsSuccess {
				t.Errorf("%s reaches one cell: the error is %v, expected a success: %t", baseURL, err, expectsSuccess)
			}
		}
	})
}

func TestStatusFailsUnlessAFrontReachesABroker(t *testing.T) {
	d := generateDeployment(t, func(spec *deployment.Spec) { spec.Standby = new(false) })
	secrets, err := d.ReadSecrets()
	require.NoError(t, err)
	front, misconfigured := &mockFront{brokerSecret: secrets.BrokerSecret}, httptest.NewServer(http.NotFoundHandler())
	running := httptest.NewServer(front)
	defer running.Close()
	defer misconfigured.Close()
	d.Manifest.Directory.Fronts = []directory.Front{{URL: misconfigured.URL, Host: "front"}, {URL: running.URL, Host: "front"}}
	for reachableCount := range int64(2) {
		front.reachableCount.Store(reachableCount)
		status := &Status{Nodes: []NodeStatus{{Role: cluster.RoleBridge, State: stateReady}}}
		require.NoError(t, status.AddStandby(t.Context(), d))
		if err := status.CheckNodes(); (err == nil) != (reachableCount > 0) {
			t.Errorf("with %d brokers behind the front the error is %v", reachableCount, err)
		}
	}
}
