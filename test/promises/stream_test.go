//go:build lab

package promises

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// Each stream listens on its own port, so a second dial is visible even if it carries no byte.
	firstPort = 10000
	portCount = 20000
	// lateDialTimeout keeps a listener open after its application has finished.
	lateDialTimeout = 10 * time.Second
)

// protocol is how the application talks to the proxy.
type protocol string

const (
	socks            protocol = "socks5"
	socksPipelined   protocol = "socks5-pipelined" // sends content without waiting for the reply
	connect          protocol = "connect"
	connectPipelined protocol = "connect-pipelined"
	plainHTTP        protocol = "http"   // a POST whose response ends at EOF
	direct           protocol = "direct" // no proxy: the client has a TUN device
)

type streamPlan struct {
	Kind                     string
	Protocol                 protocol
	Application, Destination endpointPlan
}

// streamRecord is the history of one application connection.
type streamRecord struct {
	ID                       int
	Kind                     string
	Protocol                 protocol
	AddressType              string // empty for IPv4
	Port                     uint16 // of the destination
	Client                   string
	Owner                    string // the bridge whose address dialed the destination
	Started                  time.Time
	DialCount                int
	Application, Destination endpointRecord
	OtherDials               []*dialRecord // connections to the destination that the application did not get
}

// dialRecord is one connection to a stream's destination.
type dialRecord struct {
	Owner string
	endpointRecord
}

func (d *dialRecord) hasReceivedAnything() bool {
	return d.HasPreamble || d.ReceivedCount > 0 || !d.ReceivedEOF.IsZero()
}

// assignDials makes Destination the connection that the application's bytes
// reached, or else the last one before the proxy's reply.
func (s *streamRecord) assignDials(dials []*dialRecord) {
	s.DialCount = len(dials)
	if s.DialCount == 0 {
		return
	}
	index := slices.IndexFunc(dials, (*dialRecord).hasReceivedAnything)
	if index < 0 {
		index = len(dials) - 1
		// Behind TUN, a destination's quick abort fails the application's connect.
		replied := cmp.Or(s.Application.Connected, s.Application.Failed)
		for index > 0 && !replied.IsZero() && dials[index].Connected.After(replied) {
			index--
		}
	}
	s.Owner, s.Destination = dials[index].Owner, dials[index].endpointRecord
	s.OtherDials = slices.Delete(dials, index, index+1)
}

// recorder runs both ends of streams. Read streams only after listeners.Wait.
type recorder struct {
	ctx            context.Context // ends at the drain timeout
	origin         *node
	bridgeNames    map[string]string // by IP address
	addressTypes   []string          // streams use these in rotation; none means IPv4
	lastOwners     sync.Map          // by client name, the bridge that last dialed for it
	unblockReaders chan struct{}
	listeners      sync.WaitGroup
	portIndex      atomic.Uint64
	reportError    func(...any)

	mutex   sync.Mutex // guards streams
	streams []*streamRecord
}

// runStream returns when the application's end has finished, and reports whether it saw no error.
func (r *recorder) runStream(client *node, plan streamPlan) bool {
	if client.hasTUN {
		plan.Protocol = direct
	}
	stream := &streamRecord{Kind: plan.Kind, Protocol: plan.Protocol, Client: client.Name, Started: time.Now()}
	stream.Application.Plan, stream.Destination.Plan = plan.Application, plan.Destination
	r.mutex.Lock()
	stream.ID = len(r.streams)
	r.streams = append(r.streams, stream)
	r.mutex.Unlock()

	if len(r.addressTypes) > 0 {
		stream.AddressType = r.addressTypes[stream.ID%len(r.addressTypes)]
	}
	// The test's resolver would not use the client's namespace.
	if stream.AddressType == hostName && client.hasTUN {
		stream.AddressType = ""
	}
	address := r.origin.Address
	if stream.AddressType == ipv6Address {
		address = originIPv6Address
	}
	listener, err := r.listenOnNextPort(address)
	if err != nil {
		r.reportError(err)
		return false
	}
	stream.Port = listener.Addr().(*net.TCPAddr).AddrPort().Port()
	r.listeners.Go(func() { r.serveDestination(listener, stream) })
	r.runApplication(client, listener.Addr().(*net.TCPAddr).AddrPort(), stream)
	timeout := lateDialTimeout
	if stream.Application.Connected.IsZero() || plan.Application.Ending != halfClose {
		timeout = 3 * lateDialTimeout
	}
	time.AfterFunc(timeout, func() { _ = listener.Close() })
	return stream.Application.Failed.IsZero()
}

// listenOnNextPort takes ports in rotation, so that a late dial cannot reach another stream's listener.
func (r *recorder) listenOnNextPort(host string) (listener net.Listener, err error) {
	for range portCount {
		address := net.JoinHostPort(host, fmt.Sprint(firstPort+r.portIndex.Add(1)%portCount))
		err = r.origin.namespace.run(func() (err error) {
			// Without keepalives, only the product can end a connection.
			listener, err = (&net.ListenConfig{KeepAlive: -1}).Listen(context.Background(), "tcp", address)
			return err
		})
		if !errors.Is(err, syscall.EADDRINUSE) {
			break
		}
	}
	return listener, err
}

func (r *recorder) serveDestination(listener net.Listener, stream *streamRecord) {
	var dials []*dialRecord
	var destinations sync.WaitGroup
	for {
		conn, err := listener.Accept()
		if err != nil {
			destinations.Wait()
			stream.assignDials(dials)
			return
		}
		dial := &dialRecord{r.bridgeNames[conn.RemoteAddr().(*net.TCPAddr).IP.String()], endpointRecord{Plan: stream.Destination.Plan, Connected: time.Now()}}
		if dial.Dialed, err = getHandshakeTime(conn.(*net.TCPConn)); err != nil {
			r.reportError(err)
		}
		dials = append(dials, dial)
		r.lastOwners.Store(stream.Client, dial.Owner)
		destination := &endpoint{
			conn: conn.(*net.TCPConn), record: &dial.endpointRecord, unblockReader: r.unblockReaders,
			sendKey: uint64(2 * stream.ID), receiveKey: uint64(2*stream.ID + 1), expectedCount: stream.Application.Plan.ByteCount,
		}
		if stream.Protocol == plainHTTP {
			destination.isLengthDelimited = true
			destination.readPreamble = func() error { return readHTTPHead(conn, "POST / ") }
			destination.sendPreamble = "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n"
		}
		destinations.Go(func() { destination.run(r.ctx) })
	}
}

// getHandshakeTime returns when the kernel established conn, to within one of its
// ticks. That is the time of the last send as long as nothing was written to conn.
func getHandshakeTime(conn *net.TCPConn) (time.Time, error) {
	rawConn, err := conn.SyscallConn()
	if err != nil {
		return time.Time{}, err
	}
	var info *unix.TCPInfo
	now := time.Now()
	controlError := rawConn.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	if err := errors.Join(controlError, err); err != nil {
		return time.Time{}, fmt.Errorf("read TCP_INFO: %w", err)
	}
	return now.Add(-time.Duration(info.Last_data_sent) * time.Millisecond), nil
}

func (r *recorder) runApplication(client *node, address netip.AddrPort, stream *streamRecord) {
	application := &endpoint{
		record: &stream.Application, unblockReader: r.unblockReaders,
		sendKey: uint64(2*stream.ID + 1), receiveKey: uint64(2 * stream.ID), expectedCount: stream.Destination.Plan.ByteCount,
	}
	destination, socksAddress, dialAddress := address.String(), encodeSOCKSAddress(address), client.Address
	if stream.AddressType == hostName {
		destination = fmt.Sprintf("%s:%d", originName, address.Port())
		socksAddress = binary.BigEndian.AppendUint16(append([]byte{3, byte(len(originName))}, originName...), address.Port())
	}
	if stream.Protocol == direct {
		dialAddress = destination
	}
	conn, err := client.namespace.dial(dialAddress)
	if err != nil {
		application.recordError(err, true)
		return
	}
	defer conn.Close()
	application.conn = conn
	application.readPreamble = func() error { return readHTTPHead(conn, " 200") }
	switch stream.Protocol {
	case socks, socksPipelined:
		application.sendPreamble = "\x05\x01\x00\x05\x01\x00" + string(socksAddress)
		application.readPreamble = func() error {
			_, err := readSOCKSReplies(conn)
			return err
		}
	case direct:
		application.readPreamble = nil
	case connect, connectPipelined:
		application.sendPreamble = fmt.Sprintf("CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\n\r\n", destination)
	case plainHTTP:
		application.sendPreamble = fmt.Sprintf("POST http://%s/ HTTP/1.0\r\nHost: %[1]s\r\nContent-Length: %d\r\n\r\n", destination, stream.Application.Plan.ByteCount)
	}
	if stream.Protocol == socks || stream.Protocol == connect {
		stop := context.AfterFunc(r.ctx, application.resetSocket)
		if _, err = io.WriteString(conn, application.sendPreamble); err == nil {
			err = application.readPreamble()
		}
		stream.Application.IsTimeout = !stop()
		if err != nil {
			application.recordError(err, true)
			return
		}
		application.sendPreamble, application.readPreamble = "", nil
	}
	application.run(r.ctx)
}

func encodeSOCKSAddress(address netip.AddrPort) []byte {
	addressType := byte(1)
	if address.Addr().Unmap().Is6() {
		addressType = 4
	}
	return binary.BigEndian.AppendUint16(append([]byte{addressType}, address.Addr().Unmap().AsSlice()...), address.Port())
}

// readSOCKSReplies reads the method selection and a reply, and returns the reply's IPv4 address.
func readSOCKSReplies(conn io.Reader) (netip.AddrPort, error) {
	var replies [2 + 10]byte
	if _, err := io.ReadFull(conn, replies[:]); err != nil {
		return netip.AddrPort{}, fmt.Errorf("SOCKS5 reply: %w", err)
	}
	if string(replies[:6]) != "\x05\x00\x05\x00\x00\x01" {
		return netip.AddrPort{}, fmt.Errorf("SOCKS5 reply %d (% x)", replies[3], replies)
	}
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(replies[6:10])), binary.BigEndian.Uint16(replies[10:])), nil
}

// readHTTPHead reads no byte beyond the head.
func readHTTPHead(conn io.Reader, expectedInFirstLine string) error {
	var head strings.Builder
	for !strings.HasSuffix(head.String(), "\r\n\r\n") {
		var character [1]byte
		if _, err := io.ReadFull(conn, character[:]); err != nil {
			return fmt.Errorf("HTTP head: %w", err)
		}
		head.WriteByte(character[0])
	}
	if firstLine, _, _ := strings.Cut(head.String(), "\r\n"); !strings.Contains(firstLine, expectedInFirstLine) {
		return fmt.Errorf("HTTP head starts with %q", firstLine)
	}
	return nil
}
