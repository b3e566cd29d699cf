package tun

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/miekg/dns"

	"pathfrost.org/pathfrost/internal/client/proxy"
	"pathfrost.org/pathfrost/internal/transport/lookup"
	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/internal/transport/udp"
)

const (
	// preconnectTimeout starts with the DNS response. It is below the time for which servers wait for a TLS hello.
	// It also bounds the wait of an application, because a preconnect cannot move to another session as a dial does.
	preconnectTimeout = 2 * time.Second
	// Each HTTPS connection allows preconnectsPerConnection lookups of its IP version to preconnect, so a
	// device that only looks names up causes no connection. maxPreconnectCredit covers the names of a page.
	preconnectsPerConnection, maxPreconnectCredit = 2, 32
)

// preconnect is a connection that the exit dials after a lookup, before an application asks for it.
type preconnect struct {
	target netip.AddrPort
	// connected has no buffer. It passes the stream once the exit has connected, and is closed after a failure or timeout.
	connected chan proxy.Stream
}

// preconnectTable is safe for concurrent use, and its zero value is empty.
type preconnectTable struct {
	// mutex guards the fields below.
	mutex                  sync.Mutex
	ipv4Credit, ipv6Credit int
	unclaimed              []*preconnect
}

// getCredit needs the mutex.
func (t *preconnectTable) getCredit(isIPv4 bool) *int {
	if isIPv4 {
		return &t.ipv4Credit
	}
	return &t.ipv6Credit
}

func (t *preconnectTable) takeCredit(isIPv4 bool) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	credit := t.getCredit(isIPv4)
	if *credit == 0 {
		return false
	}
	*credit--
	return true
}

func (t *preconnectTable) addPreconnect(target netip.AddrPort) *preconnect {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	added := &preconnect{target, make(chan proxy.Stream)}
	t.unclaimed = append(t.unclaimed, added)
	return added
}

func (t *preconnectTable) endPreconnect(ended *preconnect) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.unclaimed = slices.DeleteFunc(t.unclaimed, func(other *preconnect) bool { return other == ended })
	close(ended.connected)
}

// claimStream runs for each connection of an application. It returns nil if the caller must dial destination.
func (t *preconnectTable) claimStream(destination netip.AddrPort) proxy.Stream {
	if destination.Port() != lookup.DialPort {
		return nil
	}
	t.mutex.Lock()
	credit := t.getCredit(destination.Addr().Is4())
	*credit = min(*credit+preconnectsPerConnection, maxPreconnectCredit)
	index := slices.IndexFunc(t.unclaimed, func(candidate *preconnect) bool { return candidate.target == destination })
	if index < 0 {
		t.mutex.Unlock()
		return nil
	}
	claimed := t.unclaimed[index]
	t.unclaimed = slices.Delete(t.unclaimed, index, index+1)
	t.mutex.Unlock()
	return <-claimed.connected
}

// admitPreconnect is false wherever the application might connect directly. The destination would
// see the exit's connection just before that one, and so learn that the user's address uses Pathfrost.
func (s *server) admitPreconnect(question dns.Question) bool {
	name := strings.ToLower(strings.TrimSuffix(question.Name, "."))
	if s.options.Routes.HasPublicRanges() || s.options.Routes.IsDirect(udp.Address{Name: name}) {
		return false
	}
	return slices.Contains([]uint16{dns.TypeA, dns.TypeAAAA}, question.Qtype) && s.preconnects.takeCredit(question.Qtype == dns.TypeA)
}

// exchangeAndPreconnect returns the exit's response to query, or nil.
func (s *server) exchangeAndPreconnect(ctx context.Context, network string, query []byte) []byte {
	response, finishDial, _ := s.tunnel.ExchangeDNSAndDial(ctx, network, query)
	if finishDial == nil {
		return response
	}
	var message dns.Msg
	_ = message.Unpack(response) // Without an address, no application claims the preconnect.
	pending := s.preconnects.addPreconnect(lookup.GetDialTarget(message.Answer))
	if run := func() { s.runPreconnect(pending, finishDial) }; !s.startHandler(run) {
		run() // The server has stopped, so this only cancels the dial.
	}
	return response
}

func (s *server) runPreconnect(pending *preconnect, finishDial func(context.Context) (net.Conn, error)) {
	defer s.preconnects.endPreconnect(pending)
	ctx, cancel := context.WithTimeout(s.ctx, preconnectTimeout)
	defer cancel()
	conn, err := finishDial(ctx)
	if err != nil {
		return
	}
	stream := conn.(proxy.Stream)
	select {
	case pending.connected <- stream:
		return
	case <-ctx.Done():
	case <-stream.Context().Done():
	}
	stream.Reset(session.CodeAborted)
}
