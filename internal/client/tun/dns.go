package tun

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/net/publicsuffix"
	"golang.org/x/sync/errgroup"

	"pathfrost.org/pathfrost/internal/client/proxy"
	"pathfrost.org/pathfrost/internal/netutil/netpolicy"
	"pathfrost.org/pathfrost/internal/transport/lookup"
	"pathfrost.org/pathfrost/internal/transport/udp"
)

const (
	dnsPort = 53
	// maxPendingQueries leaves most of a session's streams to connections. A further
	// query is dropped, and the application repeats it.
	maxPendingQueries = 256
	// maxConnectionQueries bounds the pending queries of all TCP connections, beyond one for
	// each. A further one waits.
	maxConnectionQueries = maxPendingQueries / 2
	// queryTimeout is twice the time after which resolvers repeat a query. It is also
	// how long an idle DNS connection is kept.
	queryTimeout = 10 * time.Second
	// exitQueryTimeout exceeds the 20 s within which the exit answers, with SERVFAIL if its name servers are silent.
	exitQueryTimeout = 25 * time.Second
	// maxValidatedDomains is more than a user visits in a day.
	maxValidatedDomains = 1024
)

// validatedDomain is a registrable domain for whose DNSSEC keys server has been asked.
type validatedDomain struct {
	server udp.Address
	name   string
}

// startQuery answers a query that came by UDP, and does not block.
func (s *server) startQuery(destination netip.AddrPort, query []byte, sendResponse func([]byte)) {
	s.startHandler(func() {
		if response := s.exchangeDNS("udp", destination, query); response != nil {
			sendResponse(response)
		}
	})
}

// exchangeDNS returns nil if the query gets no response.
func (s *server) exchangeDNS(network string, destination netip.AddrPort, query []byte) []byte {
	message, err := lookup.UnpackQuery(query)
	isValid := err == nil
	// A probe or a local answer needs no slot, because other queries hold them all while the tunnel is down.
	if isValid && s.lookups.recordUpstream(message, destination) {
		// A failure makes the resolver try its other servers.
		message.Response, message.RecursionAvailable, message.Rcode = true, true, dns.RcodeServerFailure
		response, _ := message.Pack()
		return response
	}
	if isValid {
		s.recordTunneledName(getHostName(message.Question[0]))
	}
	nameServer, isReachable := s.findNameServer(destination)
	isForwarded := isValid && isReachable && s.needsOriginalServer(message, nameServer)
	if isValid && !isForwarded {
		if response := s.answerLocally(network, message, query); response != nil {
			return response
		}
	}
	select {
	case s.querySlots <- struct{}{}:
		defer func() { <-s.querySlots }()
	default:
		return nil
	}
	if isForwarded {
		ctx, cancel := context.WithTimeout(s.ctx, queryTimeout)
		defer cancel()
		return forwardQuery(ctx, s.dialThroughTunnel, network, nameServer, query)
	}
	ctx, cancel := context.WithTimeout(s.ctx, exitQueryTimeout)
	defer cancel()
	var response []byte
	if isValid && s.admitPreconnect(message.Question[0]) {
		response = s.exchangeAndPreconnect(ctx, network, query)
	} else {
		response, _ = s.tunnel.ExchangeDNS(ctx, network, query)
	}
	s.cacheResponse(query, response)
	return response
}

// findNameServer returns the server that an application means by destination, and whether an exit can reach it.
func (s *server) findNameServer(destination netip.AddrPort) (_ udp.Address, isReachable bool) {
	nameServer, isKnown := s.placeholders.TranslateDestination(destination)
	return nameServer, isKnown && (nameServer.Name != "" || netpolicy.IsPublic(nameServer.IP))
}

// needsOriginalServer reports whether query comes from a resolver that iterates or validates.
// Such a resolver rejects the exit's answers, which have neither referrals nor signatures.
func (s *server) needsOriginalServer(query *dns.Msg, destination udp.Address) bool {
	// A server thus learns no domain but those whose keys it was asked for. A public suffix has no name here.
	domain := validatedDomain{server: destination}
	domain.name, _ = publicsuffix.EffectiveTLDPlusOne(getHostName(query.Question[0]))
	switch recordType := query.Question[0].Qtype; {
	case !query.RecursionDesired:
		return true
	case recordType == dns.TypeDS || recordType == dns.TypeDNSKEY: // Only a validator asks for these.
		s.validatedDomains.Add(domain, struct{}{})
		return true
	default:
		// Many forwarders ask for signatures without checking them.
		return s.validatedDomains.Contains(domain) && query.IsEdns0() != nil && query.IsEdns0().Do()
	}
}

// connectedFlow is a UDP flow with one destination.
type connectedFlow struct {
	net.PacketConn
	destination udp.Address
}

func (f connectedFlow) RemoteAddr() net.Addr { return f.destination }

func (f connectedFlow) Write(data []byte) (int, error) { return f.WriteTo(data, f.destination) }

func (f connectedFlow) Read(buffer []byte) (int, error) {
	for {
		size, source, err := f.ReadFrom(buffer)
		if err != nil || source.String() == f.destination.String() {
			return size, err
		}
	}
}

func (s *server) dialThroughTunnel(ctx context.Context, network, address string) (net.Conn, error) {
	if network == "tcp" {
		return s.tunnel.DialContext(ctx, network, address)
	}
	destination, err := udp.ParseAddress(address)
	if err != nil {
		return nil, err
	}
	conn, err := s.tunnel.ListenPacket(ctx)
	return connectedFlow{conn, destination}, err
}

type dialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// forwardQuery returns the response of destination to the unchanged query, or nil.
func forwardQuery(ctx context.Context, dial dialFunc, network string, destination fmt.Stringer, query []byte) []byte {
	conn, err := dial(ctx, network, destination.String())
	if err != nil {
		return nil
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	// After a failed write, the read fails too.
	if network == "tcp" {
		_ = writeDNSMessage(conn, query)
		return readDNSMessage(conn)
	}
	_, _ = conn.Write(query)
	response := make([]byte, udp.MaxDatagramSize)
	size, err := conn.Read(response)
	if err != nil {
		return nil
	}
	return response[:size]
}

// readDNSMessage returns the message after a two-byte length, or nil after an error.
func readDNSMessage(stream io.Reader) []byte {
	var size uint16
	if binary.Read(stream, binary.BigEndian, &size) != nil {
		return nil
	}
	message := make([]byte, size)
	if _, err := io.ReadFull(stream, message); err != nil {
		return nil
	}
	return message
}

func writeDNSMessage(stream io.Writer, message []byte) error {
	_, err := stream.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(message))), message...))
	return err
}

// serveDNSConnection answers queries concurrently and in any order (RFC 7766), because a resolver
// may send all of the host's queries on one connection. A query without a response closes it.
func (s *server) serveDNSConnection(local net.Conn, destination netip.AddrPort) {
	defer local.Close()
	cancelClose := context.AfterFunc(s.ctx, func() { _ = local.Close() })
	defer cancelClose()
	var exchanges errgroup.Group
	defer func() { _ = exchanges.Wait() }()
	// mutex orders the writes, and guards pendingCount and the read deadline, which only an idle connection has.
	var mutex sync.Mutex
	pendingCount := 0
	ownSlot := make(chan struct{}, 1)
	nameServer, isReachable := s.findNameServer(destination)
	_ = local.SetReadDeadline(time.Now().Add(queryTimeout))
	for query := readDNSMessage(local); query != nil; query = readDNSMessage(local) {
		if deviceConn, isFromDevice := local.(*localConn); isFromDevice && isZoneTransfer(query) && isReachable {
			if exchanges.Wait() == nil {
				cancelClose()
				s.transferZone(deviceConn, nameServer, query)
			}
			return
		}
		slots := ownSlot
		select {
		case ownSlot <- struct{}{}:
		case s.connectionQuerySlots <- struct{}{}:
			slots = s.connectionQuerySlots
		}
		mutex.Lock()
		pendingCount++
		_ = local.SetReadDeadline(time.Time{})
		mutex.Unlock()
		exchanges.Go(func() error {
			defer func() { <-slots }()
			response := s.exchangeDNS("tcp", destination, query)
			mutex.Lock()
			defer mutex.Unlock()
			pendingCount--
			_ = local.SetWriteDeadline(time.Now().Add(queryTimeout))
			if response == nil || writeDNSMessage(local, response) != nil {
				_ = local.Close()
				return net.ErrClosed
			}
			if pendingCount == 0 {
				_ = local.SetReadDeadline(time.Now().Add(queryTimeout))
			}
			return nil
		})
	}
}

func isZoneTransfer(query []byte) bool {
	message, err := lookup.UnpackQuery(query)
	return err == nil && (message.Question[0].Qtype == dns.TypeAXFR || message.Question[0].Qtype == dns.TypeIXFR)
}

// transferZone connects local to destination, whose response to query has any number of messages.
func (s *server) transferZone(local *localConn, destination udp.Address, query []byte) {
	ctx, cancel := context.WithTimeout(s.ctx, queryTimeout)
	defer cancel()
	remote, err := s.tunnel.DialContext(ctx, "tcp", destination.String())
	if err != nil {
		local.Abort()
		return
	}
	_ = local.SetDeadline(time.Time{})
	// After a failed write, the splice's read fails too.
	_ = writeDNSMessage(remote, query)
	s.spliceConnection(local, remote.(proxy.Stream))
}
