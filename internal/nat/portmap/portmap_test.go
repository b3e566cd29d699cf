package portmap

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/huin/goupnp"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/discovery"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/probe/nattest"
	"pathfrost.org/pathfrost/internal/probe/probetest"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// fakeRouter grants port 5000 for a minute while isEnabled.
type fakeRouter struct {
	isEnabled                          atomic.Bool
	addCount, deleteCount, changeCount atomic.Int32
}

func (*fakeRouter) getProtocol() string { return "fake" }

func (r *fakeRouter) addMapping(context.Context, uint16, lease) (lease, error) {
	r.addCount.Add(1)
	if !r.isEnabled.Load() {
		return lease{}, errNoMapping
	}
	return lease{externalPort: 5000, lifetime: time.Minute}, nil
}

func (r *fakeRouter) deleteMapping(ctx context.Context, _ uint16, _ lease) error {
	r.deleteCount.Add(1)
	if !r.isEnabled.Load() {
		return backoff.Sleep(ctx, actionTimeout)
	}
	return nil
}

func (r *fakeRouter) newMaintainer(discoverer *discovery.Discoverer) *Maintainer {
	maintainer := New(Config{Discovery: discoverer, Lifetime: DefaultLifetime, OnChange: func() { r.changeCount.Add(1) }, Logger: slog.New(slog.DiscardHandler)})
	maintainer.listMappers = func(netip.Addr) ([]mapper, error) { return []mapper{r}, nil }
	return maintainer
}

func TestRelayOfALoopbackDeploymentAsksNoRouter(t *testing.T) {
	router := &fakeRouter{}
	maintainer := router.newMaintainer(discovery.New(discovery.Config{GetServers: probetest.StartOnLoopback(t).ListSTUNServers}))
	var err error
	maintainer.socket, err = maintainer.config.Discovery.Listen(0)
	require.NoError(t, err)
	defer maintainer.socket.Close()
	if err := maintainer.updateMapping(t.Context()); err != errNotBehindRouter || router.addCount.Load() > 0 { //nolint:errorlint // It is not wrapped.
		t.Errorf("error is %v after %d requests, expected errNotBehindRouter and none", err, router.addCount.Load())
	}
}

func TestLostMappingIsGivenUpAndRegained(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		internet, router := nattest.New(t, 100*time.Millisecond), &fakeRouter{}
		discoverer := discovery.New(discovery.Config{Network: internet.AddHost(nat.PortRestricted), GetServers: internet.AddProbe(false).ListSTUNServers})
		internet.Start()
		ctx, cancel := context.WithCancel(t.Context())
		go router.newMaintainer(discoverer).Run(ctx)
		for index, isEnabled := range []bool{true, false, true} {
			router.isEnabled.Store(isEnabled)
			time.Sleep(3 * time.Minute)
			socket, err := discoverer.OpenSocket()
			require.NoError(t, err)
			forwarded := discoverer.Gather(ctx, socket).Forwarded
			socket.Close()
			if (forwarded.Port() == 5000) != isEnabled || int(router.changeCount.Load()) != index+1 {
				t.Errorf("router enabled %v: forwarded address is %v after %d changes", isEnabled, forwarded, router.changeCount.Load())
			}
		}
		cancel()
		synctest.Wait()
		if router.deleteCount.Load() != 1 {
			t.Errorf("%d deletions, expected 1", router.deleteCount.Load())
		}
	})
}

func TestRepairsArePromptAndLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		internet, router := nattest.New(t, 100*time.Millisecond), &fakeRouter{}
		maintainer := router.newMaintainer(discovery.New(discovery.Config{Network: internet.AddHost(nat.PortRestricted), GetServers: internet.AddProbe(false).ListSTUNServers}))
		internet.Start()
		expectChangesAfter := func(delay time.Duration, expected int) {
			t.Helper()
			time.Sleep(delay)
			if count := router.changeCount.Swap(0); int(count) != expected {
				t.Fatalf("%d changes in %s, expected %d", count, delay, expected)
			}
		}
		router.isEnabled.Store(true)
		go maintainer.Run(t.Context())
		expectChangesAfter(time.Second, 1)
		for index := range repairBurst + 1 {
			maintainer.RequestRepair()
			expectChangesAfter(time.Second, min(1, repairBurst-index))
		}
		expectChangesAfter(repairInterval+time.Minute, 1)
		router.isEnabled.Store(false)
		expectChangesAfter(9*time.Minute, 1)
		router.isEnabled.Store(true)
		expectChangesAfter(20*time.Second, 1)
	})
}

func TestMappingIsDeletedPromptlyAfterAFailedRenewal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		internet, router := nattest.New(t, 100*time.Millisecond), &fakeRouter{}
		maintainer := router.newMaintainer(discovery.New(discovery.Config{Network: internet.AddHost(nat.PortRestricted), GetServers: internet.AddProbe(false).ListSTUNServers}))
		internet.Start()
		router.isEnabled.Store(true)
		time.AfterFunc(10*time.Second, func() { router.isEnabled.Store(false) })
		const runDuration = 40 * time.Second // The renewal is due after 30 s.
		ctx, cancel := context.WithTimeout(t.Context(), runDuration)
		defer cancel()
		start := time.Now()
		maintainer.Run(ctx)
		if delay := time.Since(start) - runDuration; router.deleteCount.Load() != 1 || delay > DeleteTimeout {
			t.Errorf("%d deletions took %v, expected 1 in at most %v", router.deleteCount.Load(), delay, DeleteTimeout)
		}
	})
}

func TestNewLocalAddressReplacesTheMapping(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		internet, routers := nattest.New(t, 100*time.Millisecond), [2]fakeRouter{}
		maintainer := routers[0].newMaintainer(discovery.New(discovery.Config{Network: internet.AddHost(nat.PortRestricted), GetServers: internet.AddProbe(false).ListSTUNServers}))
		var addressIndex atomic.Int32
		maintainer.findLocalAddress = func() netip.Addr { return netip.AddrFrom4([4]byte{192, 168, 0, 2 + byte(addressIndex.Load())}) }
		maintainer.listMappers = func(netip.Addr) ([]mapper, error) { return []mapper{&routers[addressIndex.Load()]}, nil }
		internet.Start()
		go maintainer.Run(t.Context())
		for index := range routers {
			routers[index].isEnabled.Store(true)
		}
		time.Sleep(time.Second)
		addressIndex.Store(1)
		maintainer.HandleNetworkChange()
		time.Sleep(time.Second)
		if counts := [3]int32{routers[0].addCount.Load(), routers[0].deleteCount.Load(), routers[1].addCount.Load()}; counts != [3]int32{1, 1, 1} {
			t.Errorf("the requests and deletions for the old address, and the requests for the new one, are %v; expected one each", counts)
		}
	})
}

func TestUPnPConflictSelectsAnotherPort(t *testing.T) {
	router := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		result := "<Response/>"
		if body, _ := io.ReadAll(request.Body); strings.Contains(string(body), "<NewExternalPort>5000<") {
			writer.WriteHeader(http.StatusInternalServerError)
			result = "<s:Fault><detail><UPnPError><errorCode>718</errorCode></UPnPError></detail></s:Fault>"
		}
		fmt.Fprintf(writer, `<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body>%s</s:Body></s:Envelope>`, result)
	}))
	defer router.Close()
	location, err := url.Parse(router.URL)
	require.NoError(t, err)
	client := &upnp{service: &goupnp.Service{ControlURL: goupnp.URLField{URL: *location}}}
	if granted, err := client.addMapping(t.Context(), 5000, lease{externalPort: 5000, lifetime: time.Minute}); err != nil || granted.externalPort < minDynamicPort {
		t.Errorf("the lease is %+v with error %v, expected a dynamic port", granted, err)
	}
}
