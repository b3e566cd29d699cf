package relay

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/clustertest"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/carriertest"
	"pathfrost.org/pathfrost/test/testutil/require"
)

var (
	publicAddress  = netip.MustParseAddrPort("198.18.0.1:4000")
	privateAddress = netip.MustParseAddrPort("192.168.1.1:80")
)

// fixture is a running Relay with an in-memory broker and platform. It must be
// used inside a synctest bubble.
type fixture struct {
	t       testing.TB
	relay   *Relay
	cluster *clustertest.Cluster
	// drain cancels the context of Run, and stopped is closed when Run returns.
	drain   context.CancelFunc
	stopped chan struct{}
	replies chan pollReply
	// A dial to a bridge whose name starts with slowBridge takes dialDelay. Set both
	// before the first offer.
	slowBridge string
	dialDelay  time.Duration
	// probeDelay is the duration of each measurement.
	probeDelay time.Duration

	// mutex guards the fields below.
	mutex        sync.Mutex
	polls        []signaling.Poll
	heldPolls    int
	reposts      []signaling.RelayAnswer
	class        nat.Class
	brokerError  error
	answers      []*fakeAnswer
	dials        []fakeDial
	deadBridge   string // a name prefix
	silentBridge string // the name of one that ignores pings
	refusesToken bool   // for every bridge but silentBridge
	probeError   error
	resetCount   int
	probeClass   nat.Class // Unknown for PortRestricted
	probeCount   int
	endReasons   []string
	// measuredDescriptor, if not nil, is the result of each gathering for a measurement.
	measuredDescriptor *nat.Descriptor
	measurements       []*fakeAnswer
	probeOfferCount    int
	// answerDescriptor, if not nil, is the result of each gathering for a client.
	answerDescriptor *nat.Descriptor
}

type pollReply struct {
	result signaling.PollResult
	err    error
}

type fakeDial struct {
	name string
	conn *carriertest.PipeEnd
}

type fakeAnswer struct {
	offer       nat.Descriptor
	descriptor  *nat.Descriptor // nil for the default
	connected   chan carrier.RelayConn
	ctx         context.Context
	close       context.CancelFunc
	isReachable atomic.Bool
	isStalled   atomic.Bool
}

// fakeBridgeConn sends the token as a datagram, and answers pings in the bridge's place.
type fakeBridgeConn struct {
	carrier.Conn
	f    *fixture
	dial fakeDial
}

func (c fakeBridgeConn) WriteDatagrams(datagrams [][]byte) error {
	datagrams, signals := carrier.ExtractHopSignals(datagrams)
	c.f.runLocked(func() {
		switch {
		case signals != carrier.SignalPing || c.dial.name == c.f.silentBridge:
		case c.f.refusesToken:
			carrier.WriteHopSignal(c.dial.conn, carrier.SignalEnd)
		default:
			carrier.WriteHopSignal(c.dial.conn, carrier.SignalPong)
		}
	})
	return c.Conn.WriteDatagrams(datagrams)
}

func (c fakeBridgeConn) WriteToken(token []byte) error { return c.WriteDatagrams([][]byte{token}) }

func startFixture(t testing.TB, config Config) *fixture {
	return startFixtureWithProbeDelay(t, config, 0)
}

func startFixtureWithProbeDelay(t testing.TB, config Config, probeDelay time.Duration) *fixture {
	f := &fixture{t: t, stopped: make(chan struct{}), replies: make(chan pollReply), probeDelay: probeDelay}
	f.cluster = clustertest.New(t, clustertest.Options{Bridges: 2, Probes: 1})
	config.Store = f.cluster.NewStore()
	config.Platform = f
	config.Limits.Capacity = max(config.Limits.Capacity, 1)
	config.OnEvent = func(name string, attributes ...any) {
		if name == "match_ended" {
			f.runLocked(func() { f.endReasons = append(f.endReasons, attributes[3].(string)) })
		}
	}
	var err error
	if f.relay, err = New(config); err != nil {
		t.Fatal(err)
	}
	f.relay.signaler = observedSignaler{f, f.relay}
	var ctx context.Context
	ctx, f.drain = context.WithCancel(context.Background())
	go func() {
		defer close(f.stopped)
		f.relay.Run(ctx)
	}()
	t.Cleanup(func() {
		f.relay.Close()
		<-f.stopped
	})
	synctest.Wait()
	return f
}

func (f *fixture) runLocked(function func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	function()
}

// advanceTime orders the test's earlier reads of the fixture before the writes
// that timers cause, which time.Sleep alone does not.
func (f *fixture) advanceTime(duration time.Duration) {
	synctest.Wait()
	f.runLocked(func() {})
	time.Sleep(duration)
	synctest.Wait()
}

func (f *fixture) SetClass(class nat.Class, _ []byte) { f.runLocked(func() { f.class = class }) }

func (f *fixture) ResetIdentity() { f.runLocked(func() { f.resetCount++ }) }

func (*fixture) ObserveDescriptor(nat.Descriptor) {}

func (f *fixture) Register(context.Context) (err error) {
	f.runLocked(func() { err = f.brokerError })
	return err
}

func (f *fixture) Poll(ctx context.Context, poll signaling.Poll) (signaling.PollResult, error) {
	if err := f.Register(ctx); err != nil {
		return signaling.PollResult{}, err
	}
	f.runLocked(func() {
		f.heldPolls++
		if f.heldPolls > 1 {
			f.t.Error("two polls are outstanding")
		}
		if poll.FreeSlots > poll.Capacity || len(poll.Answers) > signaling.MaxAnswers || len(poll.Outcomes) > signaling.MaxOutcomes {
			f.t.Errorf("poll is out of range: %+v", poll)
		}
		f.polls = append(f.polls, poll)
	})
	defer f.runLocked(func() { f.heldPolls-- })
	select {
	case reply := <-f.replies:
		return reply.result, reply.err
	case <-ctx.Done():
		return signaling.PollResult{}, ctx.Err()
	}
}

func (f *fixture) PostAnswers(ctx context.Context, answers []signaling.RelayAnswer, _ []signaling.Outcome) ([]signaling.MatchID, error) {
	f.runLocked(func() { f.reposts = append(f.reposts, answers...) })
	return nil, f.Register(ctx)
}

func (f *fixture) NewAnswer(_ context.Context, offer nat.Descriptor, options AnswerOptions) (Answer, error) {
	answer := &fakeAnswer{offer: offer, connected: make(chan carrier.RelayConn, 1)}
	answer.ctx, answer.close = context.WithCancel(context.Background())
	if options.IsMeasurement {
		f.runLocked(func() { answer.descriptor, f.measurements = f.measuredDescriptor, append(f.measurements, answer) })
	} else {
		f.runLocked(func() { answer.descriptor = f.answerDescriptor })
	}
	if len(offer.Candidates) > 0 || offer.Guesses.IsPaced { // The prober's offer has none.
		f.runLocked(func() { f.answers = append(f.answers, answer) })
	}
	return answer, nil
}

func (f *fixture) DialBridge(ctx context.Context, bridge directory.Endpoint) (BridgeConn, error) {
	if f.dialDelay > 0 && strings.HasPrefix(bridge.Name, f.slowBridge) {
		if err := backoff.Sleep(ctx, f.dialDelay); err != nil {
			return nil, err
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.deadBridge != "" && strings.HasPrefix(bridge.Name, f.deadBridge) {
		return nil, errors.New("connection refused")
	}
	relayEnd, bridgeEnd := carriertest.NewPipe()
	f.dials = append(f.dials, fakeDial{bridge.Name, bridgeEnd})
	return fakeBridgeConn{relayEnd, f, f.dials[len(f.dials)-1]}, nil
}

// PostToProbe measures an address other than publicAddress.
func (f *fixture) PostToProbe(ctx context.Context, _ directory.Endpoint, path string, _ []byte) (_ []byte, err error) {
	if path == nat.OfferPath {
		f.runLocked(func() { f.probeOfferCount++ })
		return carriertest.NewDescriptor().Marshal(), nil
	}
	if err := backoff.Sleep(ctx, f.probeDelay); err != nil {
		return nil, err
	}
	proof := nat.Proof{Address: netip.MustParseAddr("198.18.9.9"), IssuedAt: time.Now(), ProbeName: "probe-1"}
	f.runLocked(func() {
		err, f.probeCount, proof.Class = f.probeError, f.probeCount+1, cmp.Or(f.probeClass, nat.PortRestricted)
	})
	proof.Sign(f.cluster.Nodes["probe-1"].Member.PrivateKey())
	return proof.Marshal(), err
}

// Descriptor has a server-reflexive candidate only for a client's offer.
func (a *fakeAnswer) Descriptor() nat.Descriptor {
	if a.descriptor != nil {
		return *a.descriptor
	}
	if len(a.offer.Candidates) == 0 {
		descriptor := carriertest.NewDescriptor(publicAddress)
		descriptor.Candidates[0].Type = nat.CandidateHost
		return descriptor
	}
	return carriertest.NewDescriptor(publicAddress, privateAddress)
}

func (a *fakeAnswer) Connect(ctx context.Context) (carrier.RelayConn, error) {
	select {
	case hop := <-a.connected:
		return hop, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (a *fakeAnswer) IsReachable() bool { return a.isReachable.Load() }

func (a *fakeAnswer) IsStalled() bool { return a.isStalled.Load() }

func (*fakeAnswer) SendGuess(netip.AddrPort) bool { return false }

func (a *fakeAnswer) Close() error {
	a.close()
	return nil
}

func newOffer() signaling.RelayOffer {
	return signaling.RelayOffer{
		Offer: signaling.NewOfferID(), Match: signaling.MatchID(signaling.NewOfferID()),
		Descriptor: carriertest.NewDescriptor(publicAddress, privateAddress), Bridge: "bridge-1", MatchToken: []byte("token"),
	}
}

// sendReply completes the outstanding poll.
func (f *fixture) sendReply(result signaling.PollResult) {
	result.Age = max(result.Age, time.Second)
	f.replies <- pollReply{result: result}
	synctest.Wait()
}

func (f *fixture) sendOffers(offers ...signaling.RelayOffer) {
	f.sendReply(signaling.PollResult{Offers: offers})
}

func (f *fixture) getLastPoll() signaling.Poll {
	synctest.Wait()
	return f.polls[len(f.polls)-1]
}

// connectLastCarrier opens the newest answer's channel, and returns the client's
// and the bridge's end after the token.
func (f *fixture) connectLastCarrier() (client, bridge *carriertest.PipeEnd) {
	synctest.Wait()
	client, relayEnd := carriertest.NewPipe()
	f.answers[len(f.answers)-1].connected <- relayEnd
	synctest.Wait() // A paced match dials only now.
	bridge = f.dials[len(f.dials)-1].conn
	carriertest.ExpectDatagrams(f.t, bridge, []byte("token"))
	synctest.Wait()
	return client, bridge
}

func (f *fixture) connectClient() (client, bridge *carriertest.PipeEnd) {
	f.sendOffers(newOffer())
	return f.connectLastCarrier()
}

func (f *fixture) expectStatus(state State, matchCount int) {
	f.t.Helper()
	synctest.Wait()
	if status := f.relay.GetStatus(); status.State != state || status.MatchCount != matchCount {
		f.t.Fatalf("status = %+v, expected state %s with %d matches", status, state, matchCount)
	}
}

func (f *fixture) expectEndReason(expected endReason) {
	f.t.Helper()
	synctest.Wait()
	if len(f.endReasons) == 0 || f.endReasons[len(f.endReasons)-1] != string(expected) {
		f.t.Fatalf("end reasons = %v, expected %s last", f.endReasons, expected)
	}
}

func newDatagrams(count, size int) [][]byte {
	return slices.Repeat([][]byte{make([]byte, size)}, count)
}

// expectForwarding fails unless one datagram passes from sender to receiver.
func expectForwarding(t testing.TB, sender, receiver carrier.Conn) {
	t.Helper()
	require.NoError(t, sender.WriteDatagrams(newDatagrams(1, 100)))
	carriertest.ExpectDatagrams(t, receiver, newDatagrams(1, 100)...)
}
