package scale

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"strings"
	"sync"
	"time"

	"pathfrost.org/pathfrost/client"
	"pathfrost.org/pathfrost/internal/client/app"
	"pathfrost.org/pathfrost/internal/lab/scenario"
	"pathfrost.org/pathfrost/internal/lab/traffic"
)

const (
	mainLabel, connectionTestLabel = "main", "connection_test"
	// connectionTestDelay is when, after a bridge fault, every user opens a new connection.
	connectionTestDelay = 500 * time.Millisecond
	// reconnectDelay is how long an application waits after a failed connection.
	reconnectDelay = 200 * time.Millisecond
)

// user is one client, its proxy and its application.
type user struct {
	name    string
	cohort  ClientCohort
	network *peerNetwork
	log     eventLog
	started time.Time
	// connectionTime is from a bridge fault until a new connection worked; zero if none did.
	connectionTime time.Duration

	// mutex guards bytesBySecond, the UDP bytes of each remote address in each
	// second of the run.
	mutex         sync.Mutex
	bytesBySecond map[remoteSecond]int32
}

type remoteSecond struct {
	remote netip.AddrPort
	second int32
}

func (h *host) runClients(ctx context.Context, hostIndex int) error {
	listener, err := net.Listen("tcp", net.JoinHostPort(h.Address, "0"))
	if err != nil {
		return err
	}
	origin := traffic.NewOrigin(listener)
	// Clients outlive their applications, so that the end of the run breaks no stream.
	clientContext, stopClients := context.WithCancel(ctx)
	defer stopClients()
	applicationContext, cancel := context.WithDeadline(ctx, h.Start.Add(h.plan.Duration))
	defer cancel()
	var users []*user
	var applications sync.WaitGroup
	for _, cohort := range h.plan.Clients {
		for index := range h.plan.getShare(cohort.Cohort, hostIndex, len(h.hosts.Clients)) {
			u := &user{name: formatPeerName(cohort.Cohort, hostIndex, index), cohort: cohort, bytesBySecond: map[remoteSecond]int32{}}
			random := h.newRandom(u.name)
			u.network = newPeerNetwork(cohort.NAT.Draw(random))
			users = append(users, u)
			applications.Go(func() {
				if !h.waitUntil(applicationContext, scenario.DrawDuration(cohort.Start, random, 0)) {
					return
				}
				proxyAddress, err := h.startClient(clientContext, u, random)
				if err != nil {
					h.addFailure(err)
					return
				}
				application := &traffic.Application{Client: u.name, Origin: origin, Dial: (&net.Dialer{}).DialContext, ProxyAddress: proxyAddress}
				applications.Go(func() { h.testNewConnection(applicationContext, u, application) })
				h.runApplication(applicationContext, application, drawTraffic(cohort.Traffic, random))
			})
		}
	}
	applications.Wait()
	return errors.Join(ctx.Err(), h.analyzeUsers(ctx, users, origin.Close()))
}

// startClient returns the address of the client's proxy.
func (h *host) startClient(ctx context.Context, u *user, random *rand.Rand) (string, error) {
	u.started = time.Now()
	u.network.onPacket = func(remote netip.AddrPort, size int) {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		u.bytesBySecond[remoteSecond{remote, int32(time.Since(h.Start).Seconds())}] += int32(size)
	}
	logger := u.log.newLogger()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return "", err
	}
	running, err := client.New(client.Config{
		Link: h.drawLink(random), MaxMatches: u.cohort.MaxMatches, AllowPrivateCandidates: true, Logger: logger, Network: u.network,
	})
	if err != nil {
		return "", errors.Join(err, listener.Close())
	}
	go func() {
		defer running.Close()
		app.ServeProxy(ctx, listener, running, logger)
	}()
	return listener.Addr().String(), nil
}

func drawTraffic(choices []Traffic, random *rand.Rand) (chosen Traffic) {
	totalWeight := 0.0
	for _, choice := range choices {
		if totalWeight += choice.Weight; random.Float64()*totalWeight < choice.Weight {
			chosen = choice
		}
	}
	return chosen
}

// runApplication keeps one stream open until ctx ends, and reconnects if it breaks.
func (h *host) runApplication(ctx context.Context, application *traffic.Application, load Traffic) {
	// Cancelling a context with thousands of children takes milliseconds. With its
	// own context, both ends of a stream learn of the end before a reset can arrive.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request := traffic.NewChat(mainLabel, load.ChunkSize, load.Interval, 2*h.plan.Duration)
	if !load.IsChat {
		request.UpBytes, request.IsEcho = 0, false
	}
	for isRunning := true; isRunning; isRunning = traffic.Sleep(ctx, reconnectDelay) {
		application.RunStream(ctx, request)
	}
}

// findBridgeFault returns the scenario's first fault of a bridge.
func (s *Scenario) findBridgeFault() (Fault, bool) {
	for _, fault := range s.Faults {
		if strings.HasPrefix(fault.Node, "bridge") {
			return fault, true
		}
	}
	return Fault{}, false
}

// testNewConnection measures how soon after a bridge fault a new connection works.
func (h *host) testNewConnection(ctx context.Context, u *user, application *traffic.Application) {
	fault, exists := h.plan.findBridgeFault()
	if !exists || u.started.After(h.Start.Add(fault.At)) {
		return
	}
	for isRunning := h.waitUntil(ctx, fault.At+connectionTestDelay); isRunning; isRunning = traffic.Sleep(ctx, reconnectDelay) {
		if application.RunStream(ctx, traffic.Request{Label: connectionTestLabel, UpBytes: 100, DownBytes: 100}) {
			u.connectionTime = time.Since(h.Start.Add(fault.At))
			return
		}
	}
}
