package tunnel

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/netutil/httpserver"
	"pathfrost.org/pathfrost/internal/signaling/transport"
	"pathfrost.org/pathfrost/internal/signaling/transport/fronttest"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
	"pathfrost.org/pathfrost/internal/transport/session"
)

// frontFault is what a testFront does in place of serving the standby.
type frontFault int32

const (
	faultNone frontFault = iota
	faultForbidden
	faultBadGateway
	faultBlockPage
	// faultIsolated refuses with a hint of three quarters of the fault's age, and faultSpent with a minute.
	faultIsolated
	faultSpent
	faultUnavailable
	faultBridgeUnreachable
	// faultBlocked answers no dial, and closes the open connections.
	faultBlocked
	frontFaultCount
)

// testFront serves the standby over HTTP/2 on in-memory connections. It is a net.Listener.
type testFront struct {
	network  *testNetwork
	accepted chan net.Conn
	closed   chan struct{}
	// openingCount counts the carriers that clients have asked for.
	dialCount, openingCount atomic.Int32

	// mutex guards the fields below.
	mutex     sync.Mutex
	fault     frontFault
	faultTime time.Time
	wires     []net.Conn
	// carriers has nil for those that were refused.
	carriers map[standby.CarrierID]*frontCarrier
}

type frontCarrier struct {
	*testCarrier
	output chan [][]byte
}

// startFronts makes the Manager open its standbys with the real transport. The caller must call stop.
func (n *testNetwork) startFronts(frontCount int) (fronts []*testFront, stop func()) {
	var addresses []net.IP
	for index := range frontCount {
		addresses = append(addresses, net.IPv4(192, 0, 2, byte(index+1)))
	}
	certificate := fronttest.NewCertificate(n.t, time.Now(), addresses...)
	listed := &directory.Directory{WebRoot: certificate.Certificate[0], IsTestNetwork: true}
	frontsByAddress, servers := map[string]*testFront{}, []*http.Server{}
	for _, address := range addresses {
		front := &testFront{network: n, accepted: make(chan net.Conn), closed: make(chan struct{}), carriers: map[standby.CarrierID]*frontCarrier{}}
		name := address.String()
		fronts, frontsByAddress[name+":443"], listed.Fronts = append(fronts, front), front, append(listed.Fronts, directory.Front{URL: "https://" + name})
		server := httpserver.New(front, slog.New(slog.DiscardHandler))
		servers = append(servers, server)
		go func() {
			_ = server.Serve(tls.NewListener(front, &tls.Config{NextProtos: []string{"h2"}, Certificates: []tls.Certificate{certificate}}))
		}()
	}
	client := transport.NewClient(directory.NewStore(&directory.Link{RootKey: make([]byte, ed25519.PublicKeySize), Bootstrap: listed}, nil, nil), transport.Options{
		AllowPrivate: true, FindProxy: func(*url.URL) (*url.URL, error) { return nil, nil },
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return frontsByAddress[address].connect(ctx)
		},
	})
	n.fronts.Store(client)
	return fronts, func() {
		_ = client.Close()
		for index, server := range servers {
			_ = server.Close()
			fronts[index].setFault(faultBadGateway)
		}
	}
}

func (f *testFront) connect(ctx context.Context) (net.Conn, error) {
	for delay := time.Second; f.isBlocked(); delay *= 2 { // TCP repeats a SYN at these intervals.
		if err := backoff.Sleep(ctx, delay); err != nil {
			return nil, err
		}
	}
	f.dialCount.Add(1)
	time.Sleep(roundTrip)
	clientEnd, clientWire := net.Pipe()
	serverEnd, serverWire := net.Pipe()
	select {
	case f.accepted <- serverEnd:
	case <-f.closed:
		return nil, syscall.ECONNREFUSED
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.wires = append(f.wires, clientWire, serverWire)
	go fronttest.ForwardBytes(serverWire, clientWire, roundTrip/2, func() bool { return true })
	go fronttest.ForwardBytes(clientWire, serverWire, roundTrip/2, func() bool { return true })
	return clientEnd, nil
}

func (f *testFront) isBlocked() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.fault == faultBlocked
}

func (f *testFront) Accept() (net.Conn, error) {
	select {
	case conn := <-f.accepted:
		return conn, nil
	case <-f.closed:
		return nil, net.ErrClosed
	}
}

func (f *testFront) Close() error { close(f.closed); return nil }
func (*testFront) Addr() net.Addr { return &net.TCPAddr{} }

// setFault ends the open carriers.
func (f *testFront) setFault(fault frontFault) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.fault, f.faultTime = fault, time.Now()
	for _, open := range f.carriers {
		if open != nil {
			_ = open.Close()
		}
	}
	clear(f.carriers)
	if fault == faultBlocked {
		for _, wire := range f.wires {
			_ = wire.Close()
		}
	}
}

// findOrOpenCarrier returns nil during a fault, and for an unknown carrier.
func (f *testFront) findOrOpenCarrier(request standby.RequestMessage) *frontCarrier {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if _, isKnown := f.carriers[request.CarrierID]; !isKnown && request.Opening != nil {
		f.carriers[request.CarrierID] = nil
		f.openingCount.Add(1)
	}
	if f.fault == faultNone && f.carriers[request.CarrierID] == nil && request.Opening != nil {
		n := f.network
		opened := &frontCarrier{n.connect(n.selectBridge(request.Opening.Owner, nil), &n.standbys, session.PathTraits{IsFallback: true, IsReliable: true}), make(chan [][]byte, 1024)}
		f.carriers[request.CarrierID] = opened
		go func() {
			defer close(opened.output)
			for datagrams, err := opened.ReadDatagrams(); err == nil; datagrams, err = opened.ReadDatagrams() {
				opened.output <- datagrams
			}
		}()
	}
	return f.carriers[request.CarrierID]
}

func (f *testFront) ServeHTTP(writer http.ResponseWriter, httpRequest *http.Request) {
	body, _ := io.ReadAll(httpRequest.Body)
	request, _ := standby.ParseRequest(body)
	response := standby.ResponseMessage{CarrierTag: request.CarrierID.GetTag(), Status: standby.StatusUnknownCarrier}
	if open := f.findOrOpenCarrier(request); open != nil {
		_ = open.WriteDatagrams(request.Datagrams) // A closed carrier's output is closed too.
		startTime, holdDuration, isOpen := time.Now(), 9*time.Second, true
		if request.NeedsResponse {
			holdDuration = standby.MaxResponseDelay
		}
		select {
		case response.Datagrams, isOpen = <-open.output:
		case <-time.After(holdDuration):
		}
		if response.HoldDuration = time.Since(startTime); isOpen {
			response.Status = standby.StatusOpen
		}
	}
	f.mutex.Lock()
	fault, faultAge := f.fault, time.Since(f.faultTime)
	f.mutex.Unlock()
	switch fault {
	case faultForbidden:
		writer.WriteHeader(http.StatusForbidden)
	case faultBadGateway:
		writer.WriteHeader(http.StatusBadGateway)
	case faultBlockPage:
		_, _ = io.WriteString(writer, "<html>")
	case faultIsolated:
		response.Status, response.RetryAfter = standby.StatusRefused, faultAge*3/4
	case faultSpent:
		response.Status, response.RetryAfter = standby.StatusRefused, time.Minute
	case faultUnavailable:
		response.Status = standby.StatusUnavailable
	case faultBridgeUnreachable:
		response.Status = standby.StatusBridgeUnreachable
	}
	_, _ = writer.Write(response.Marshal())
}
