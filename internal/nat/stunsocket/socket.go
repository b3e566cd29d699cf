// Package stunsocket is a UDP socket that runs STUN transactions and passes all
// other packets to a handler. Gathering, ICE and DTLS share one such socket, so
// they share one NAT mapping.
package stunsocket

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/stun/v4"
)

const (
	// AnyAddress binds an ephemeral port on every IPv4 and IPv6 address.
	AnyAddress = "0.0.0.0:0"
	// MaxPacketSize is the Ethernet MTU, above any packet that WebRTC sends.
	MaxPacketSize = 1500
	// initialRetransmitInterval doubles after each request, as in Chromium.
	initialRetransmitInterval = 250 * time.Millisecond
	// A write waits writeTimeout for a full send buffer, which is the only bound that every
	// net.PacketConn offers. It is tried writeAttemptCount times, because a descheduled thread
	// can miss one deadline. After that the socket drops packets for dropDuration.
	writeTimeout, writeAttemptCount, dropDuration = 2 * time.Millisecond, 2, 50 * time.Millisecond
)

// ErrUnreachable means that the host could not send to the destination. It
// replaces the system's error, whose text has addresses.
var ErrUnreachable = errors.New("no route for UDP to the destination")

// Handler receives a packet, which is valid only during the call. It runs on the
// socket's only reader, so it must not block, close the socket or set a handler.
type Handler func(packet []byte, source netip.AddrPort)

// Response is a STUN success response and its source.
type Response struct {
	Message *stun.Message
	Source  netip.AddrPort
}

// Socket is safe for concurrent use.
type Socket struct {
	*endpoint
	// isShare is true for a result of Share, which does not own the endpoint.
	isShare bool
	handler Handler // guarded by handlersMutex
}

// endpoint is one socket of the system.
type endpoint struct {
	conn        net.PacketConn
	stopped     chan struct{}
	nat64       atomic.Pointer[NAT64Prefix]
	isModerated atomic.Bool
	// dropEndTime is dropDuration after the last write that timed out, or nil.
	dropEndTime atomic.Pointer[time.Time]

	// handlersMutex guards receivers, and is read-locked while their handlers run.
	handlersMutex sync.RWMutex
	receivers     []*Socket

	// mutex guards transactions.
	mutex        sync.Mutex
	transactions map[[stun.TransactionIDSize]byte]chan Response
}

// Listen opens a socket on address, an ip:port.
func Listen(network Network, address string) (*Socket, error) {
	conn, err := network.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	return NewSocket(conn), nil
}

// NewSocket takes ownership of conn, whose addresses must be *net.UDPAddr.
func NewSocket(conn net.PacketConn) *Socket {
	socket := &Socket{endpoint: &endpoint{conn: conn, stopped: make(chan struct{}), transactions: make(map[[stun.TransactionIDSize]byte]chan Response)}}
	socket.receivers = []*Socket{socket}
	go socket.receivePackets()
	return socket
}

// Stopped is closed once the socket is closed or has failed, and its handlers have returned.
func (s *Socket) Stopped() <-chan struct{} { return s.stopped }

// Share returns a socket on the same port with a handler of its own. Every handler gets
// every packet. Closing the result leaves s open.
func (s *Socket) Share() *Socket {
	share := &Socket{endpoint: s.endpoint, isShare: true}
	s.handlersMutex.Lock()
	defer s.handlersMutex.Unlock()
	s.receivers = append(s.receivers, share)
	return share
}

// GetAddress returns the bound address.
func (s *Socket) GetAddress() netip.AddrPort { return ToAddrPort(s.conn.LocalAddr()) }

// SetHandler sets the receiver of packets that belong to no transaction.
func (s *Socket) SetHandler(handler Handler) {
	s.handlersMutex.Lock()
	defer s.handlersMutex.Unlock()
	s.handler = handler
}

// SetNAT64 makes the socket reach IPv4 addresses through prefix. Its users see only
// the IPv4 addresses, as on a host with 464XLAT.
func (s *Socket) SetNAT64(prefix NAT64Prefix) { s.nat64.Store(&prefix) }

// Close closes the socket and waits until its handler has returned.
func (s *Socket) Close() {
	if s.isShare {
		s.handlersMutex.Lock()
		defer s.handlersMutex.Unlock()
		s.receivers = slices.DeleteFunc(s.receivers, func(receiver *Socket) bool { return receiver == s })
		return
	}
	_ = s.conn.Close() // It fails only if already closed.
	<-s.stopped
}

// Send sends one packet, and reports false if the host refused it. A packet that finds the send
// buffer full is lost: callers hold locks that other sockets need, and an interface can stall for good.
func (s *Socket) Send(packet []byte, destination netip.AddrPort) bool {
	if prefix := s.nat64.Load(); prefix != nil {
		destination = netip.AddrPortFrom(prefix.Embed(destination.Addr()), destination.Port())
	}
	if dropEndTime := s.dropEndTime.Load(); dropEndTime != nil && time.Until(*dropEndTime) > 0 {
		return true
	}
	for range writeAttemptCount {
		_ = s.conn.SetWriteDeadline(time.Now().Add(writeTimeout)) // WriteTo reports a closed socket.
		if _, err := s.conn.WriteTo(packet, net.UDPAddrFromAddrPort(destination)); !errors.Is(err, os.ErrDeadlineExceeded) {
			return err == nil
		}
	}
	s.dropEndTime.Store(new(time.Now().Add(dropDuration)))
	return true
}

func (e *endpoint) receivePackets() {
	defer close(e.stopped)
	// Windows reports a truncated datagram as an error, so the buffer holds a
	// reassembled one of several fragments.
	buffer := make([]byte, 2*MaxPacketSize)
	var moderator moderator
	for {
		start := time.Now()
		size, address, err := e.conn.ReadFrom(buffer)
		if err != nil && size == 0 {
			return
		}
		if now := time.Now(); e.isModerated.Load() {
			time.Sleep(moderator.addRead(now, now.Sub(start)))
		}
		if size == 0 || size > MaxPacketSize {
			continue
		}
		packet, source := buffer[:size], ToAddrPort(address)
		if prefix := e.nat64.Load(); prefix != nil {
			source = netip.AddrPortFrom(prefix.Extract(source.Addr()), source.Port())
		}
		if responses := e.findTransaction(packet); responses == nil {
			e.callHandlers(packet, source)
		} else if message, isValid := Decode(packet); isValid && message.Type == stun.BindingSuccess {
			select {
			case responses <- Response{message, source}:
			default: // A duplicate.
			}
		}
	}
}

func (e *endpoint) callHandlers(packet []byte, source netip.AddrPort) {
	e.handlersMutex.RLock()
	defer e.handlersMutex.RUnlock()
	for _, receiver := range e.receivers {
		if receiver.handler != nil {
			receiver.handler(packet, source)
		}
	}
}

func (e *endpoint) findTransaction(packet []byte) chan Response {
	if !IsSTUN(packet) {
		return nil
	}
	const transactionIDOffset = 8
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.transactions[[stun.TransactionIDSize]byte(packet[transactionIDOffset:])]
}

// Subscribe returns a channel for the success response to request, from any
// source. The caller sends the request, and calls cancel when done.
func (s *Socket) Subscribe(request *stun.Message) (responses <-chan Response, cancel func()) {
	channel := make(chan Response, 1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.transactions[request.TransactionID] = channel
	return channel, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.transactions, request.TransactionID)
	}
}

// RoundTrip sends request, with exponential backoff, until a success response
// arrives from any source or ctx ends.
func (s *Socket) RoundTrip(ctx context.Context, request *stun.Message, destination netip.AddrPort) (Response, error) {
	responses, cancel := s.Subscribe(request)
	defer cancel()
	for interval := initialRetransmitInterval; ctx.Err() == nil; interval *= 2 {
		if !s.Send(request.Raw, destination) {
			return Response{}, ErrUnreachable
		}
		select {
		case response := <-responses:
			return response, nil
		case <-time.After(interval):
		case <-ctx.Done():
		}
	}
	return Response{}, ctx.Err()
}

// IsSTUN tells STUN from DTLS as in RFC 7983.
func IsSTUN(packet []byte) bool { return stun.IsMessage(packet) && packet[0] <= 3 }

// Decode parses a copy of packet as a STUN message.
func Decode(packet []byte) (*stun.Message, bool) {
	message := &stun.Message{Raw: slices.Clone(packet)}
	return message, IsSTUN(packet) && message.Decode() == nil
}

// NewTransactionID returns a transaction ID of random base64 characters, like
// Chromium's. It has 72 bits of entropy.
func NewTransactionID() stun.Setter {
	var (
		random [stun.TransactionIDSize * 3 / 4]byte
		id     [stun.TransactionIDSize]byte
	)
	_, _ = rand.Read(random[:]) // It never fails.
	base64.StdEncoding.Encode(id[:], random[:])
	return stun.NewTransactionIDSetter(id)
}

// NewMappedAddress returns the XOR-MAPPED-ADDRESS attribute for address.
func NewMappedAddress(address netip.AddrPort) stun.Setter {
	return &stun.XORMappedAddress{IP: address.Addr().AsSlice(), Port: int(address.Port())}
}

// ReadMappedAddress returns the XOR-MAPPED-ADDRESS of message, or the zero value.
func ReadMappedAddress(message *stun.Message) netip.AddrPort {
	var mapped stun.XORMappedAddress
	if mapped.GetFrom(message) != nil {
		return netip.AddrPort{}
	}
	return ToAddrPort(&net.UDPAddr{IP: mapped.IP, Port: mapped.Port})
}

// NewChangeRequest returns the CHANGE-REQUEST attribute of RFC 5780.
func NewChangeRequest(flags byte) stun.Setter {
	return stun.RawAttribute{Type: stun.AttrChangeRequest, Value: []byte{0, 0, 0, flags}}
}

// The flags of a CHANGE-REQUEST attribute.
const (
	ChangePort = 0x02
	ChangeIP   = 0x04
)
