package tun

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/miekg/dns"

	"pathfrost.org/pathfrost/internal/client/direct"
	"pathfrost.org/pathfrost/internal/cluster/resolver"
	"pathfrost.org/pathfrost/internal/transport/lookup"
)

const (
	// nextServerDelay is how long one name server has before the next is asked too.
	nextServerDelay = time.Second
	// maxUpstreams is two providers with two addresses each.
	maxUpstreams = 4
)

// ownLookups resolves the client's own names on a host whose resolver is on loopback. That
// resolver's queries enter the device, where they would wait for the tunnel that waits for them.
// The client therefore finds the resolver's upstream servers, and asks them itself.
type ownLookups struct {
	bypass      Bypass
	listServers func(configured netip.AddrPort) []netip.AddrPort
	// deviceReady is closed once the host's queries enter the device.
	deviceReady chan struct{}

	// mutex guards upstreams, which has an entry for the name of each probe in progress, in lower case.
	mutex     sync.Mutex
	upstreams map[string][]netip.AddrPort
}

func newOwnLookups(bypass Bypass, listServers func(configured netip.AddrPort) []netip.AddrPort) *ownLookups {
	return &ownLookups{bypass: bypass, listServers: listServers, deviceReady: make(chan struct{}), upstreams: map[string][]netip.AddrPort{}}
}

// probeUpstreams returns the servers to which forwarder sends a random name below domain.
// No other program knows that name, so none can add a server.
func (l *ownLookups) probeUpstreams(ctx context.Context, dial dialFunc, forwarder netip.AddrPort, domain string) []netip.AddrPort {
	name := strings.ToLower(rand.Text() + "." + domain)
	probe, err := new(dns.Msg).SetQuestion(name, dns.TypeA).Pack()
	if _, isValid := dns.IsDomainName(name); !isValid || err != nil {
		return nil
	}
	l.mutex.Lock()
	l.upstreams[name] = nil
	l.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, nextServerDelay)
	defer cancel()
	forwardQuery(ctx, dial, "udp", forwarder, probe)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	defer delete(l.upstreams, name)
	return l.upstreams[name]
}

// recordUpstream takes a query that has entered the device. l may be nil.
func (l *ownLookups) recordUpstream(query *dns.Msg, destination netip.AddrPort) (isProbe bool) {
	if l == nil {
		return false
	}
	name := strings.ToLower(query.Question[0].Name)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	upstreams, isProbe := l.upstreams[name]
	// The servers of a resolver that iterates would give the client only referrals. A link-local one arrives without its address.
	if isProbe && query.RecursionDesired && !destination.Addr().IsUnspecified() && len(upstreams) < maxUpstreams && !slices.Contains(upstreams, destination) {
		l.upstreams[name] = append(upstreams, destination)
	}
	return isProbe
}

// dialNameServer is a net.Resolver.Dial.
func (l *ownLookups) dialNameServer(ctx context.Context, network, address string) (net.Conn, error) {
	configured, err := netip.ParseAddrPort(address)
	if err != nil || network != "udp" || !configured.Addr().IsLoopback() {
		return l.bypass.dialAddress(ctx, network, address)
	}
	// Until then a probe would leave the host.
	select {
	case <-l.deviceReady:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	socket, err := (&net.ListenConfig{Control: l.bypass.Control}).ListenPacket(ctx, "udp", "")
	if err != nil {
		return nil, err
	}
	return &queryConn{UDPConn: socket.(*net.UDPConn), listServers: func(name string) []netip.AddrPort {
		servers := l.listServers(configured)
		if slices.Contains(servers, configured) {
			// The probe follows the dial, with which ctx may end, and has its own timeout.
			return append(l.probeUpstreams(context.WithoutCancel(ctx), l.bypass.dialAddress, configured, name), servers...)
		}
		return servers
	}}, nil
}

// queryConn sends one query to several servers in turn, each at least once, until one of them answers it.
type queryConn struct {
	*net.UDPConn
	listServers func(string) []netip.AddrPort
	servers     []netip.AddrPort
	askedCount  int
	query       []byte
	deadline    time.Time
}

func (c *queryConn) SetDeadline(deadline time.Time) error {
	c.deadline = deadline
	return nil
}

// Write leaves the sending to Read.
func (c *queryConn) Write(query []byte) (int, error) {
	message, err := lookup.UnpackQuery(query)
	if err != nil {
		return 0, err
	}
	c.query, c.servers = slices.Clone(query), c.listServers(message.Question[0].Name)
	return len(query), nil
}

func (c *queryConn) Read(buffer []byte) (int, error) {
	for {
		turnEnd := time.Now().Add(nextServerDelay)
		if len(c.servers) > 0 {
			_, _ = c.WriteToUDPAddrPort(c.query, c.servers[c.askedCount%len(c.servers)]) // An unreachable server counts as silent.
		}
		c.askedCount++
		size, err := c.readAnswer(buffer, turnEnd)
		if !errors.Is(err, os.ErrDeadlineExceeded) || c.askedCount >= len(c.servers) && !turnEnd.Before(c.deadline) {
			return size, err
		}
	}
}

func (c *queryConn) readAnswer(buffer []byte, deadline time.Time) (int, error) {
	_ = c.SetReadDeadline(deadline) // The read reports a closed socket.
	for {
		size, source, err := c.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return 0, err
		}
		var response dns.Msg
		_ = response.Unpack(buffer[:size]) // A truncated response has an error, and a valid header.
		isAnswer := response.Response && (response.Rcode == dns.RcodeSuccess || response.Rcode == dns.RcodeNameError)
		index := slices.Index(c.servers, netip.AddrPortFrom(source.Addr().Unmap(), source.Port()))
		if isAnswer && index >= 0 && !c.mayBeFromDevice(&response, index) {
			return size, nil
		}
	}
}

// mayBeFromDevice reports whether response, from the server at index, may be the device's own, which a local
// forwarder has passed on. A name with a placeholder has no IPv6 address there, so the forwarder's
// empty response counts only once its upstream servers, which precede it, have been asked twice.
func (c *queryConn) mayBeFromDevice(response *dns.Msg, index int) bool {
	isForwarder := index > 0 && c.servers[index].Addr().IsLoopback()
	isEmpty := response.Rcode == dns.RcodeSuccess && len(response.Answer) == 0 && !response.Truncated
	return isForwarder && isEmpty && c.askedCount <= len(c.servers)+index || slices.ContainsFunc(resolver.ListAddresses(response.Answer), direct.IsPlaceholder)
}
