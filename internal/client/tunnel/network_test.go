package tunnel

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/client/rendezvous"
	"pathfrost.org/pathfrost/internal/client/state"
	"pathfrost.org/pathfrost/internal/cluster/clustertest"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/insession"
	"pathfrost.org/pathfrost/internal/signaling/transport"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/carriertest"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
	"pathfrost.org/pathfrost/internal/transport/control"
	"pathfrost.org/pathfrost/internal/transport/path"
	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/test/testutil/require"
)

const (
	roundTrip = 100 * time.Millisecond
	retryHint = time.Second
)

// testNetwork is brokers, relays and fronts on a virtual clock. Its bridges run real sessions, which
// send their owner's name and then echo every stream.
type testNetwork struct {
	recorder *state.BridgeRecorder
	t        *testing.T
	manager  *Manager
	bridges  []*testBridge
	// isFull refuses every match, and isLinkDown drops every packet.
	isFull, isLinkDown, hasStandby atomic.Bool
	endedWaitCount                 atomic.Int32
	// fronts, if set, opens the standbys.
	fronts atomic.Pointer[transport.Transport]

	// mutex guards the fields below.
	mutex    sync.Mutex
	requests []rendezvous.Request
	relays   []*testCarrier
	standbys []*testCarrier
}

type testBridge struct {
	name     string
	server   *path.Server[*session.Session]
	isFrozen atomic.Bool
	// With a burstInterval, which is a time.Duration, the bridge's datagrams arrive only at its multiples.
	burstInterval atomic.Int64
	// dialCount counts the streams, each of which is accepted after dialDuration, a time.Duration.
	dialCount    atomic.Int32
	dialDuration atomic.Int64
	// sessionCount counts the sessions that have not ended.
	sessionCount atomic.Int32
	lastSession  atomic.Pointer[session.Session]
	// spoolOffer is the last control.SpoolOffer.
	spoolOffer atomic.Value
}

// runWithNetwork runs test in a synctest bubble, which fails if the Manager leaves a goroutine behind.
func runWithNetwork(t *testing.T, hasStandby bool, test func(n *testNetwork)) {
	keys := map[string]ed25519.PrivateKey{}
	cluster := clustertest.New(t, clustertest.Options{Brokers: 1, Bridges: 2, EditDirectory: func(edited *directory.Directory) {
		for index := range edited.Bridges {
			edited.Bridges[index].PublicKey, keys[edited.Bridges[index].Name], _ = ed25519.GenerateKey(nil)
		}
	}})
	synctest.Test(t, func(t *testing.T) {
		n, store := &testNetwork{t: t, recorder: state.NewBridgeRecorder("", nil)}, cluster.NewStore()
		for _, endpoint := range store.Current().Bridges {
			server, err := path.NewServer[*session.Session](endpoint.Name, keys[endpoint.Name])
			require.NoError(t, err)
			n.bridges = append(n.bridges, &testBridge{name: endpoint.Name, server: server})
		}
		n.hasStandby.Store(hasStandby)
		n.manager = Start(Config{
			Source: n, Brokers: n, Standby: n, Bridges: n.recorder, Store: store, Logger: slog.New(slog.DiscardHandler),
			InSession: &insession.Transport{}, Pool: session.NewBufferPool(1 << 20), MaxMatches: 4, IdleTimeout: DefaultIdleTimeout,
		})
		defer time.Sleep(5 * time.Minute) // The bridges' sessions time out.
		defer n.manager.Close()
		test(n)
	})
}

// selectBridge returns the named bridge, or else the first that is not avoided.
func (n *testNetwork) selectBridge(name string, avoided []string) *testBridge {
	return n.bridges[slices.IndexFunc(n.bridges, func(bridge *testBridge) bool {
		return bridge.name == name || (name == "" && !slices.Contains(avoided, bridge.name))
	})]
}

func (n *testNetwork) listOpen(carriers *[]*testCarrier) []*testCarrier {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(*carriers), func(c *testCarrier) bool { return c.hasEnded.Load() })
}

func (n *testNetwork) listRequests() []rendezvous.Request {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.requests)
}

func (n *testNetwork) RequestMatch(ctx context.Context, request rendezvous.Request, _ func(*rendezvous.Failure)) (Match, error) {
	n.mutex.Lock()
	n.requests = append(n.requests, request)
	grant := rendezvous.Grant{Domain: signaling.FailureDomain{Prefix: uint32(len(n.requests))}, HasMapping: true, RelayClass: nat.PortRestricted}
	n.mutex.Unlock()
	switch err := backoff.Sleep(ctx, 2*roundTrip); {
	case err != nil || n.isLinkDown.Load():
		return nil, &rendezvous.Failure{Stage: rendezvous.StageFront, Cause: err}
	case n.isFull.Load():
		return nil, &rendezvous.Failure{Stage: rendezvous.StageBroker, Cause: &signaling.RefusedError{RetryAfter: retryHint}}
	}
	return testMatch{grant, n, n.selectBridge(request.OwnerHint, nil)}, nil
}

func (n *testNetwork) OpenStandby(ctx context.Context, request standby.Request) (rendezvous.StandbyConn, error) {
	if fronts := n.fronts.Load(); fronts != nil {
		return fronts.OpenStandby(ctx, request), nil
	}
	if !n.hasStandby.Load() {
		return nil, standby.ErrUnavailable
	}
	bridge := n.selectBridge(cmp.Or(request.Owner, request.PreferredBridge), request.AvoidedBridges)
	return n.connect(bridge, &n.standbys, session.PathTraits{IsFallback: true, IsReliable: true}), nil
}

func (*testNetwork) CheckBrokers(context.Context) (signaling.Scarcity, error) {
	return signaling.Scarcity{IsComplete: true}, nil
}

func (n *testNetwork) EndResumeWait(context.Context) { n.endedWaitCount.Add(1) }
func (*testNetwork) PrepareOffer(context.Context)    {}
func (*testNetwork) CancelDials()                    {}
func (*testNetwork) SetTickets([][]byte)             {}
func (*testNetwork) CountLostTickets() uint64        { return 0 }
func (*testNetwork) GetClass() nat.Class             { return nat.PortRestricted }

type testMatch struct {
	rendezvous.Grant
	network *testNetwork
	bridge  *testBridge
}

func (m testMatch) Connect(ctx context.Context) (carrier.ClientConn, error) {
	if err := backoff.Sleep(ctx, 4*roundTrip); err != nil {
		return nil, &rendezvous.Failure{Stage: rendezvous.StageHolePunching, Cause: err}
	}
	return m.network.connect(m.bridge, &m.network.relays, session.PathTraits{}), nil
}

func (testMatch) GetLastPacketTime() time.Time      { return time.Now() }
func (testMatch) ReportSuccess()                    {}
func (testMatch) ReportFailure(*rendezvous.Failure) {}

// testCarrier is the client's end of a carrier to one bridge, which forwards nothing.
type testCarrier struct {
	*carriertest.PipeEnd
	bridge *testBridge
	// isCutOff means that this standby's front reports a silent bridge.
	isSilent, isCutOff, hasEnded atomic.Bool
	// bridgeEnd reports the relay's hop. With refusesChannels, no further channel reaches the bridge.
	bridgeEnd       *carriertest.PipeEnd
	refusesChannels atomic.Bool
}

func (*testCarrier) GetFront() standby.Front { return nil }
func (*testCarrier) CheckFront()             {}
func (*testCarrier) SetReceiveRate(float64)  {}
func (*testCarrier) NeedsSpare(float64) bool { return false }
func (*testCarrier) IsFrontLate() bool       { return false }
func (c *testCarrier) IsBridgeSilent() bool  { return c.bridge.isFrozen.Load() || c.isCutOff.Load() }

func (n *testNetwork) connect(bridge *testBridge, list *[]*testCarrier, traits session.PathTraits) *testCarrier {
	clientEnd, bridgeEnd := carriertest.NewPipe()
	created := &testCarrier{PipeEnd: clientEnd, bridge: bridge, bridgeEnd: bridgeEnd}
	shouldDeliver := func([]byte) bool { return !created.isSilent.Load() && !n.isLinkDown.Load() && !bridge.isFrozen.Load() }
	clientEnd.SetFilter(shouldDeliver)
	bridgeEnd.SetFilter(shouldDeliver)
	go func() {
		channels := map[uint8]*path.ServerChannel[*session.Session]{}
		for datagrams, err := bridgeEnd.ReadDatagrams(); err == nil; datagrams, err = bridgeEnd.ReadDatagrams() {
			for number, run := range path.GroupByChannel(datagrams) {
				if channels[number] == nil {
					if created.refusesChannels.Load() {
						continue
					}
					channels[number] = bridge.server.NewChannel(number, testHost{bridge, bridgeEnd})
					channels[number].SetPathTraits(traits)
				}
				channels[number].ReceiveDatagrams(run)
			}
		}
		created.hasEnded.Store(true)
		for _, channel := range channels {
			channel.Fail(io.EOF)
		}
	}()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	*list = append(*list, created)
	return created
}

// testHost implements path.Host, and delays its writes by roundTrip.
type testHost struct {
	bridge *testBridge
	conn   carrier.Conn
}

func (h testHost) WriteDatagrams(datagrams [][]byte) error {
	var copies [][]byte
	for _, datagram := range datagrams {
		copies = append(copies, bytes.Clone(datagram))
	}
	delay := roundTrip
	if interval := h.bridge.burstInterval.Load(); interval > 0 {
		delay += time.Duration(interval - time.Now().UnixNano()%interval)
	}
	time.AfterFunc(delay, func() { _ = h.conn.WriteDatagrams(copies) })
	return nil
}

func (testHost) Schedule(_ path.Task, run func()) path.Status {
	go run()
	return path.StatusAccepted
}

func (h testHost) CreateSession(removeKeys func()) (*session.Session, path.Status) {
	created := session.New(session.Config{HandleStream: func(stream *session.Stream) {
		defer stream.Close()
		h.bridge.dialCount.Add(1)
		time.Sleep(time.Duration(h.bridge.dialDuration.Load()))
		_ = stream.Accept()
		_, _ = io.WriteString(stream, h.bridge.name)
		_, _ = io.Copy(struct{ io.Writer }{stream}, struct{ io.Reader }{stream})
	}, HandleControl: func(encoded []byte) {
		message, _ := control.Parse(encoded)
		if offer, isOffer := message.(control.SpoolOffer); isOffer {
			h.bridge.spoolOffer.Store(offer)
		}
	}})
	h.bridge.lastSession.Store(created)
	_ = created.SendControl(control.Marshal(control.Tickets{Tickets: [][]byte{[]byte("ticket")}}))
	h.bridge.sessionCount.Add(1)
	go func() {
		<-created.Done()
		removeKeys()
		h.bridge.sessionCount.Add(-1)
	}()
	return created, path.StatusAccepted
}

func (testHost) AddPath(target *session.Session, join func(*session.Session) (*session.Path, error)) error {
	_, err := join(target)
	return err
}

func (h testHost) EndChannel(_ path.Status, closeSignal []byte) {
	_ = h.WriteDatagrams([][]byte{closeSignal})
}
