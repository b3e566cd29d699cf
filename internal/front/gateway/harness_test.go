package gateway

import (
	"context"
	"crypto/rand"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
	"github.com/prometheus/client_golang/prometheus"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/cluster/resolver"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/overdns"
)

const (
	// testZone is as long as a zone may be.
	testZone  = "a-zone-with-the-longest-name.example.org"
	roundTrip = 200 * time.Millisecond
)

// testNetwork implements overdns.NameServers, with recursive resolvers before real gateways, on synctest's clock.
type testNetwork struct {
	t     *testing.T
	zones []string
	// brokerDelay and replySize describe the brokers. A reply is its request, repeated.
	brokerDelay time.Duration
	replySize   int
	// blockedSources drop everything. The whole link does until linkUpTime.
	blockedSources []resolver.Source
	linkUpTime     time.Time
	// isLossy drops the first query or response of every third fragment.
	isLossy bool

	// mutex guards the fields below.
	mutex sync.Mutex
	// sentQueries has the names that were asked for, without their attempt.
	sentQueries  map[string]bool
	serverByZone map[string]*nameServer
	// cachedNames are answered by the user's router, which is the system's name server, also while the link is down.
	cachedNames map[string]bool
	postCount   int
	// firstQueryTimes has when each source first carried a name below a zone.
	firstQueryTimes map[resolver.Source]time.Time
}

func runNetwork(t *testing.T, run func(n *testNetwork)) {
	synctest.Test(t, func(t *testing.T) {
		n := &testNetwork{
			t: t, zones: []string{testZone}, replySize: 1300, sentQueries: map[string]bool{}, cachedNames: map[string]bool{},
			serverByZone: map[string]*nameServer{}, firstQueryTimes: map[resolver.Source]time.Time{},
		}
		n.startGateway(testZone, DefaultConfig().RequestRate)
		run(n)
		time.Sleep(2 * transferLifetime)
		for zone, server := range n.serverByZone {
			server.transfers.mutex.Lock()
			if table := server.transfers; len(table.transfers) > 0 || table.replyBytes != 0 {
				t.Errorf("%s still has %d transfers and %d bytes", zone, len(table.transfers), table.replyBytes)
			}
			server.transfers.mutex.Unlock()
		}
	})
}

// startGateway replaces the process of zone.
func (n *testNetwork) startGateway(zone string, requestRate int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.serverByZone[zone] = newNameServer(zone, newTransferTable(n.t.Context(), requestRate, prometheus.NewRegistry(), func(_ context.Context, body []byte) ([]byte, error) {
		n.mutex.Lock()
		n.postCount++
		delay, reply := n.brokerDelay, n.makeReply(body)
		n.mutex.Unlock()
		time.Sleep(delay)
		return reply, nil
	}))
}

func (n *testNetwork) makeReply(body []byte) []byte {
	return slices.Repeat(body, n.replySize/len(body)+1)[:n.replySize]
}

func (n *testNetwork) getPostCount() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.postCount
}

// getFirstQueryDelay returns 0 if source has carried no name below a zone.
func (n *testNetwork) getFirstQueryDelay(source resolver.Source, startTime time.Time) time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return max(n.firstQueryTimes[source].Sub(startTime), 0)
}

func (n *testNetwork) newTransport() *overdns.Transport {
	return overdns.NewTransport(directory.NewStore(&directory.Link{Bootstrap: &directory.Directory{GatewayZones: n.zones}}, nil, nil), n)
}

// newRequest returns an offer's size, and accepts only the brokers' reply to it.
func (n *testNetwork) newRequest() signaling.Request {
	body := append([]byte{signaling.ProtocolVersion, uint8(signaling.TypeOffer), 1, 1, 1, 1, 0}, make([]byte, 893)...)
	_, _ = rand.Read(body[7:])
	return signaling.Request{Path: signaling.ClientPath, Body: body, Validate: func(reply []byte) error {
		if signaling.IsRefusalReply(reply) {
			return errRefused
		} else if !slices.Equal(reply, n.makeReply(body)) {
			n.t.Errorf("the reply has %d bytes and differs from the broker's", len(reply))
		}
		return nil
	}}
}

func (*testNetwork) ListNameServers(string) []resolver.NameServer {
	return []resolver.NameServer{{Source: resolver.SourceSystem}, {Source: resolver.SourcePublicDoH}, {Source: resolver.SourcePublicTCP}}
}

func (n *testNetwork) OpenClient(ctx context.Context, server resolver.NameServer) (_ resolver.Client, err error) {
	client := testResolver{n, server.Source}
	if server.IsEncrypted() {
		err = client.crossLink(ctx, 2*roundTrip, false)
	}
	return client, err
}

// testResolver implements resolver.Client. It minimizes names, changes their case, and repeats each query.
type testResolver struct {
	*testNetwork
	source resolver.Source
}

func (r testResolver) crossLink(ctx context.Context, delay time.Duration, isLost bool) error {
	if isLost || slices.Contains(r.blockedSources, r.source) || time.Now().Before(r.linkUpTime) {
		_ = backoff.Sleep(ctx, 10*time.Second)
		return resolver.ErrNoAnswer
	}
	return backoff.Sleep(ctx, delay)
}

func (r testResolver) LookupAddresses(ctx context.Context, host string) ([]netip.Addr, error) {
	r.mutex.Lock()
	isCached := r.source == resolver.SourceSystem && r.cachedNames[host]
	r.mutex.Unlock()
	if isCached {
		return nil, nil
	}
	err := r.crossLink(ctx, roundTrip, false)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.cachedNames[host] = r.cachedNames[host] || err == nil
	return nil, err
}

func (testResolver) Close() {}

func (r testResolver) LookupText(ctx context.Context, name string) ([]string, error) {
	r.mutex.Lock()
	if r.firstQueryTimes[r.source].IsZero() {
		r.firstQueryTimes[r.source] = time.Now()
	}
	query, _ := overdns.ParseName(name, testZone)
	query.Attempt = 0
	mayBeLost := r.isLossy && !r.sentQueries[query.FormatName(testZone)]
	r.sentQueries[query.FormatName(testZone)] = true
	r.mutex.Unlock()
	if err := r.crossLink(ctx, roundTrip/2, mayBeLost && query.Index%6 == 3); err != nil {
		return nil, err
	}
	r.mutex.Lock()
	server := r.serverByZone[r.zones[slices.IndexFunc(r.zones, func(zone string) bool { return strings.HasSuffix(name, "."+zone+".") })]]
	r.mutex.Unlock()
	if server == nil {
		return nil, resolver.ErrNoSuchHost
	}
	name = strings.ToUpper(name[:20]) + name[20:]
	for _, offset := range dns.Split(name)[:2] {
		if response := r.askGateway(server, name[offset:], dns.TypeA); response.Rcode != dns.RcodeSuccess {
			r.t.Errorf("a minimized name has the response code %d", response.Rcode)
		}
	}
	response := r.askGateway(server, name, dns.TypeTXT)
	time.AfterFunc(time.Second, func() { server.handleDatagram(packQuery(name, dns.TypeTXT)) })
	if err := r.crossLink(ctx, roundTrip/2, mayBeLost && query.Index%6 == 0); err != nil {
		return nil, err
	} else if len(response.Answer) == 0 {
		return nil, resolver.ErrNoSuchHost
	}
	return []string{strings.Join(response.Answer[0].(*dns.TXT).Txt, "")}, nil
}

func packQuery(name string, recordType uint16) []byte {
	query, _ := new(dns.Msg).SetQuestion(name, recordType).SetEdns0(512, true).Pack()
	return query
}

func (r testResolver) askGateway(server *nameServer, name string, recordType uint16) *dns.Msg {
	query, response := packQuery(name, recordType), new(dns.Msg)
	if err := response.Unpack(server.handleDatagram(query)); err != nil {
		r.t.Errorf("no response over UDP: %v", err)
	}
	if response.Truncated {
		responses := make(chan *dns.Msg, 1)
		server.handleStreamQuery(query, netip.Prefix{}, func(response *dns.Msg) { responses <- response })
		response = <-responses
	}
	if len(name) > 101 || response.Len() > 512 || response.Question[0].Name != name {
		r.t.Errorf("a name of %d characters has a response of %d bytes, for %s", len(name), response.Len(), response.Question[0].Name)
	}
	return response
}
