package scale

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"strings"
	"sync"
	"time"

	"pathfrost.org/pathfrost/client"
	"pathfrost.org/pathfrost/internal/client/app"
	"pathfrost.org/pathfrost/internal/lab/history"
	"pathfrost.org/pathfrost/internal/lab/scenario"
	"pathfrost.org/pathfrost/internal/lab/traffic"
	"pathfrost.org/pathfrost/internal/lab/workload"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
)

const (
	connectionTestLabel = "connection_test"
	// connectionTestDelay is when, after a bridge fault, every user opens a new connection.
	connectionTestDelay = 500 * time.Millisecond
	// reconnectDelay is the pause between the attempts of a connection test.
	reconnectDelay = 200 * time.Millisecond
)

// user is one client, its proxy and its application.
type user struct {
	name    string
	cohort  scenario.ClientCohort
	network *peerNetwork
	log     eventLog
	// streams are set when the run has ended.
	streams []*history.Stream
	// left is zero if the user stayed until the end.
	started, left time.Time
	// connectionTime is from a bridge fault until a new connection worked; zero if none did.
	connectionTime time.Duration

	// mutex guards bytesBySecond, the bytes of each remote address but the fronts in each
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
	frontAddresses := h.listFrontAddresses()
	var users []*user
	var applications sync.WaitGroup
	for _, cohort := range h.plan.Clients {
		routers := cohort.NAT.Assign(cohort.Count, h.newRandom("cohort "+cohort.Name))
		for index := hostIndex; index < cohort.Count; index += len(h.hosts.Clients) {
			u := &user{name: scenario.GetNodeName(cohort.Name, index), cohort: cohort, bytesBySecond: map[remoteSecond]int32{}}
			random := h.newRandom(u.name)
			u.network = h.newPeerNetwork(cohort.Cohort, routers[index], random)
			u.network.udpBlocks = h.drawUDPBlocks(u)
			u.network.onPacket = func(remote netip.AddrPort, size int) {
				if frontAddresses[remote] {
					return
				}
				u.mutex.Lock()
				defer u.mutex.Unlock()
				u.bytesBySecond[remoteSecond{remote, int32(time.Since(h.Start).Seconds())}] += int32(size)
			}
			users = append(users, u)
			applications.Go(func() {
				if h.waitUntil(applicationContext, scenario.DrawDuration(cohort.Start, random, 0)) {
					if err := h.runUser(clientContext, applicationContext, u, origin, random); err != nil {
						h.addFailure(err)
					}
				}
			})
		}
	}
	applications.Wait()
	return errors.Join(ctx.Err(), h.analyzeUsers(ctx, users, origin.Close()))
}

func (h *host) listFrontAddresses() map[netip.AddrPort]bool {
	addresses := map[netip.AddrPort]bool{}
	for _, front := range h.deployment.Manifest.Directory.Fronts {
		address, _ := netip.ParseAddrPort(strings.TrimPrefix(front.URL, "https://")) // Prepare wrote the URL.
		addresses[address] = true
	}
	return addresses
}

// runUser returns when the user leaves or applicationContext ends. A user who stays
// keeps the client until clientContext ends.
func (h *host) runUser(clientContext, applicationContext context.Context, u *user, origin *traffic.Origin, random *rand.Rand) error {
	u.started = time.Now()
	// Cancelling a context with thousands of children takes milliseconds. With its
	// own context, both ends of a stream learn of the end before a reset can arrive.
	ctx, cancel := context.WithTimeout(applicationContext, scenario.DrawDuration(u.cohort.Lifetime, random, 2*h.plan.Duration))
	defer cancel()
	for {
		proxyAddress, stopClient, err := h.startClient(clientContext, u, random)
		if err != nil {
			return err
		}
		application := &traffic.Application{Client: u.name, Origin: origin, Dial: (&net.Dialer{}).DialContext, ProxyAddress: proxyAddress}
		h.runApplication(ctx, u, application)
		if applicationContext.Err() != nil {
			return nil
		}
		stopClient()
		if ctx.Err() != nil {
			u.left = time.Now()
			return nil
		}
		h.addTotal(h.findPhaseAt(time.Now())+".clients.restarted", 1)
	}
}

// startClient returns the address of the client's proxy, and a function that closes the client.
func (h *host) startClient(ctx context.Context, u *user, random *rand.Rand) (proxyAddress string, stop func(), err error) {
	logger := u.log.newLogger()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return "", nil, err
	}
	settings, _ := h.plan.getClientSettings(u.cohort) // ReadScenario has checked them.
	running, err := client.New(client.Config{
		Link: h.drawLink(random), Metered: settings.Metered, MaxMatches: settings.MaxMatches, IdleTimeout: time.Duration(settings.IdleTimeout),
		AllowPrivateCandidates: true, Logger: logger, Network: u.network, DialFront: u.network.dialOverLink,
	})
	if err != nil {
		return "", nil, errors.Join(err, listener.Close())
	}
	ctx, stop = context.WithCancel(ctx)
	go func() {
		defer running.Close()
		app.ServeProxy(ctx, listener, running, logger)
	}()
	return listener.Addr().String(), stop, nil
}

// runApplication runs the user's traffic until ctx ends, or until the user restarts the client.
func (h *host) runApplication(ctx context.Context, u *user, application *traffic.Application) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if u.cohort.RestartEvery > 0 {
		defer time.AfterFunc(u.cohort.RestartEvery, func() {
			if !u.log.hasEvent("offer_matched") {
				cancel()
			}
		}).Stop()
	}
	var test sync.WaitGroup
	defer test.Wait()
	test.Go(func() { h.testNewConnection(ctx, u, application) })
	workload.Runner{
		Application: application, RunDuration: h.plan.Duration,
		NewRandom: func(index int) *rand.Rand { return h.newRandom(fmt.Sprint(u.name, " workload ", index)) },
	}.Run(ctx, ctx, u.cohort.Traffic, time.Now())
	<-ctx.Done()
}

// testNewConnection measures how soon after a bridge fault a new connection works.
func (h *host) testNewConnection(ctx context.Context, u *user, application *traffic.Application) {
	fault, exists := h.findBridgeLoss()
	if !exists || u.connectionTime > 0 || u.started.After(h.Start.Add(fault.at)) {
		return
	}
	for isRunning := h.waitUntil(ctx, fault.at+connectionTestDelay); isRunning; isRunning = backoff.Sleep(ctx, reconnectDelay) == nil {
		if application.RunStream(ctx, traffic.Request{Label: connectionTestLabel, UpBytes: 100, DownBytes: 100}) {
			u.connectionTime = time.Since(h.Start.Add(fault.at))
			return
		}
	}
}
