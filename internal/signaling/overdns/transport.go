package overdns

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/cluster/resolver"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// encryptedDelay leaves a slow front its handshake, before a DNS over HTTPS server learns the zone.
	encryptedDelay = time.Second
	// encryptedStagger separates the dials of those servers, so that all have had a round trip before plain DNS.
	encryptedStagger = 400 * time.Millisecond
	// plainDelay is how long the fronts must stay out of reach after a name server has answered. The
	// provider sees plain queries, so an outage of the link must not cause them. It covers a link's four fronts.
	plainDelay = 3 * time.Second
	// connectedDelay is added while a DNS over HTTPS server has a connection and no result.
	connectedDelay = 3 * time.Second
	// plainStagger separates plain name servers, and also zones.
	plainStagger = 1500 * time.Millisecond
	// The name of a link test has a label of random letters, whose length is in this range.
	minLinkTestLength, maxLinkTestLength = 10, 16
	// linkTestStagger separates the plain servers' lookups of that name, and is the first timeout of each.
	linkTestStagger = time.Second
	// openTimeout bounds the search for a route.
	openTimeout = 15 * time.Second
)

var errNotCutOff = errors.New("another transport has reached its server")

// NameServers is implemented by *resolver.Resolver.
type NameServers interface {
	ListNameServers(domain string) []resolver.NameServer
	OpenClient(ctx context.Context, server resolver.NameServer) (resolver.Client, error)
}

// Transport implements signaling.Alternative, as the last one. It is safe for concurrent use.
type Transport struct {
	store   *directory.Store
	servers NameServers

	// mutex guards the fields below.
	mutex sync.Mutex
	// last is the route of the last transfer, or zero. Its kind of name server is used without delay.
	// It goes first, or last if it hasFailed.
	last      route
	hasFailed bool
}

// NewTransport returns a Transport to the gateways in the directory of store.
func NewTransport(store *directory.Store, servers NameServers) *Transport {
	return &Transport{store: store, servers: servers}
}

// Reset forgets which route works. Call it when a front replies, and when the network changes.
func (t *Transport) Reset() { t.setLastRoute(route{}, false) }

func (t *Transport) setLastRoute(last route, hasFailed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.last, t.hasFailed = last, hasFailed
}

func (t *Transport) getLastRoute() (_ route, hasFailed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.last, t.hasFailed
}

// GetLastServer returns the name server that carried the last transfer, or zero after Reset.
func (t *Transport) GetLastServer() resolver.NameServer {
	last, _ := t.getLastRoute()
	return last.server
}

// CanPost implements signaling.Alternative. A directory refresh is not worth the exposure.
func (t *Transport) CanPost(request signaling.Request) bool {
	envelope, err := signaling.ParseEnvelope(request.Body)
	return len(t.store.Current().GatewayZones) > 0 && err == nil && !envelope.IsDirectoryRequest() && request.IsCutOff()
}

// Post implements signaling.Transport, for signaling.ClientPath. Its error has no name or address.
func (t *Transport) Post(ctx context.Context, request signaling.Request) (result signaling.PostResult, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	current := t.newSearch(ctx, request)
	opened, err := current.openRoute()
	if err != nil {
		return result, err
	}
	request.ReportReached()
	reply, err := opened.exchangeMessages(ctx, &result)
	if err != nil {
		// The request is repeated once, as at a front. The caller would do so only after the blocked fronts' timeouts,
		// when a relay no longer reposts the answer that a crashed broker has lost.
		zones := sortByHistory(slices.Clone(current.zones), opened.zone, true)
		if repeated, openErr := openAnyZone(ctx, opened.client, opened.server, zones, signaling.Request{Body: request.Body, ResumeDeadline: request.ResumeDeadline}); openErr == nil {
			opened = repeated
			reply, err = opened.exchangeMessages(ctx, &result)
		}
	}
	if err == nil {
		err = request.Validate(reply)
	}
	if !errors.Is(ctx.Err(), context.Canceled) {
		t.setLastRoute(opened.route, err != nil)
	}
	if err != nil {
		return result, fmt.Errorf("%s: %w", opened.server.Source, err)
	}
	return result, nil
}

// search finds the route of one Post.
type search struct {
	// ctx ends with the Post, and then closes every resolver.Client.
	ctx              context.Context
	request          signaling.Request
	servers          NameServers
	lastServer       resolver.NameServer
	zones            []string
	encrypted, plain []resolver.NameServer
	// hasConnection is set once a DNS over HTTPS server has one. encryptedDone is closed once all have failed.
	hasConnection atomic.Bool
	encryptedDone chan struct{}
}

func (t *Transport) newSearch(ctx context.Context, request signaling.Request) *search {
	last, hasFailed := t.getLastRoute()
	s := &search{ctx: ctx, request: request, servers: t.servers, lastServer: last.server, encryptedDone: make(chan struct{})}
	// A link is not signed, so its zones are not known to be valid.
	zones := slices.DeleteFunc(slices.Clone(t.store.Current().GatewayZones), func(zone string) bool { return directory.ValidateZone("", zone) != nil })
	if s.zones = sortByHistory(zones, last.zone, hasFailed); len(s.zones) == 0 {
		return s
	}
	for _, server := range sortByHistory(t.servers.ListNameServers(s.zones[0]), last.server, hasFailed) {
		if server.IsEncrypted() {
			s.encrypted = append(s.encrypted, server)
		} else {
			s.plain = append(s.plain, server)
		}
	}
	return s
}

// sortByHistory moves last to the start of items, or to the end if it hasFailed.
func sortByHistory[T comparable](items []T, last T, hasFailed bool) []T {
	ranks := map[T]int{last: -1}
	if hasFailed {
		ranks[last] = 1
	}
	slices.SortStableFunc(items, func(a, b T) int { return ranks[a] - ranks[b] })
	return items
}

// openRoute runs the encrypted and the plain search side by side. The latter holds itself back.
func (s *search) openRoute() (*transfer, error) {
	ctx, cancel := context.WithTimeout(s.ctx, openTimeout)
	defer cancel()
	plainErrors := make(chan error, 1)
	opened, err := raceAttempts(ctx, 2, 0, func(ctx context.Context, index int) (*transfer, error) {
		if index == 0 {
			return s.openEncrypted(ctx)
		}
		opened, err := s.openPlain(ctx)
		plainErrors <- err
		return opened, err
	})
	if err != nil && len(plainErrors) > 0 {
		err = cmp.Or(<-plainErrors, err) // Only the plain search is on every network.
	}
	return opened, err
}

func (s *search) openEncrypted(ctx context.Context) (opened *transfer, err error) {
	stagger := plainStagger
	if !s.lastServer.IsEncrypted() {
		stagger, err = encryptedStagger, backoff.Sleep(ctx, encryptedDelay)
	}
	if err == nil {
		opened, err = s.raceServers(ctx, s.encrypted, stagger)
	}
	if err != nil {
		close(s.encryptedDone)
	}
	return opened, err
}

func (s *search) openPlain(ctx context.Context) (*transfer, error) {
	if !slices.Contains(s.plain, s.lastServer) {
		if err := s.waitForLastResort(ctx); err != nil {
			return nil, err
		}
	}
	return s.raceServers(ctx, s.plain, plainStagger)
}

// waitForLastResort returns nil once the link is known to work, and the fronts and DNS over HTTPS have had their time on it.
func (s *search) waitForLastResort(ctx context.Context) error {
	name := newLinkTestName()
	if _, err := raceAttempts(ctx, len(s.plain), linkTestStagger, func(ctx context.Context, index int) (any, error) {
		return nil, s.testLink(ctx, s.plain[index], name)
	}); err != nil {
		return fmt.Errorf("every name server %w", resolver.ErrNoAnswer)
	}
	if err := backoff.Sleep(ctx, plainDelay); err != nil || !s.hasConnection.Load() {
		return err
	}
	select {
	case <-s.encryptedDone:
	case <-time.After(connectedDelay):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// newLinkTestName returns a name that no cache on this side of the link has. It is rooted,
// because a home router answers for its own search domain.
func newLinkTestName() string {
	label := make([]byte, minLinkTestLength+rand.IntN(maxLinkTestLength-minLinkTestLength+1))
	for index := range label {
		label[index] = 'a' + rand.N[byte]('z'-'a'+1)
	}
	return string(label) + resolver.ProbeZone + "."
}

func (s *search) testLink(ctx context.Context, server resolver.NameServer, name string) error {
	client, err := s.servers.OpenClient(ctx, server)
	if err != nil {
		return err
	}
	defer client.Close()
	// A lookup must end before its repetition, because net.Resolver merges concurrent ones.
	for timeout := linkTestStagger; ; timeout *= 2 {
		lookupContext, cancel := context.WithTimeout(ctx, timeout)
		_, err := client.LookupAddresses(lookupContext, name)
		isOverdue := lookupContext.Err() != nil && ctx.Err() == nil
		if cancel(); err == nil || errors.Is(err, resolver.ErrNoSuchHost) {
			return nil
		} else if !isOverdue {
			return err
		}
	}
}

func (s *search) raceServers(ctx context.Context, servers []resolver.NameServer, stagger time.Duration) (*transfer, error) {
	return raceAttempts(ctx, len(servers), stagger, func(ctx context.Context, index int) (*transfer, error) {
		opened, err := s.openThrough(ctx, servers[index])
		if err != nil {
			return nil, fmt.Errorf("%s: %w", servers[index].Source, err)
		}
		return opened, nil
	})
}

func (s *search) openThrough(ctx context.Context, server resolver.NameServer) (*transfer, error) {
	if !s.request.IsCutOff() {
		return nil, errNotCutOff
	}
	client, err := s.servers.OpenClient(ctx, server)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(s.ctx, client.Close)
	if server.IsEncrypted() {
		s.hasConnection.Store(true)
	}
	return openAnyZone(ctx, client, server, s.zones, s.request)
}

func openAnyZone(ctx context.Context, client resolver.Client, server resolver.NameServer, zones []string, request signaling.Request) (*transfer, error) {
	return raceAttempts(ctx, len(zones), plainStagger, func(ctx context.Context, index int) (*transfer, error) {
		if !request.IsCutOff() {
			return nil, errNotCutOff
		}
		return openTransfer(ctx, client, route{server, zones[index]}, request)
	})
}

// CheckZone sends a directory request through the system's resolver to the gateway of zone, at once.
func CheckZone(ctx context.Context, store *directory.Store, servers NameServers, zone string) error {
	system := resolver.NameServer{Source: resolver.SourceSystem}
	client, err := servers.OpenClient(ctx, system)
	if err != nil {
		return err
	}
	defer client.Close()
	body, validate := signaling.NewDirectoryRequest(store)
	opened, err := openTransfer(ctx, client, route{system, zone}, signaling.Request{Body: body})
	if err != nil {
		return fmt.Errorf("%w: the resolver %w", ErrNoGateway, err)
	}
	reply, err := opened.exchangeMessages(ctx, &signaling.PostResult{})
	if err != nil {
		return err
	}
	return validate(reply)
}

// ErrNoGateway is the error of CheckZone if no query has reached the gateway.
var ErrNoGateway = errors.New("no gateway answers for the zone")
