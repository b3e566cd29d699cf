package shadowsocks

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/client/flowtable"
	"pathfrost.org/pathfrost/internal/client/proxy"
	"pathfrost.org/pathfrost/internal/netutil/splice"
	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/internal/transport/udp"
)

const (
	// handshakeTimeout ends every connection that has named no destination, whatever it has sent.
	handshakeTimeout  = 30 * time.Second
	handshakeReadSize = 2 << 10
	// maxAddressSize is that of a name of 255 bytes.
	maxAddressSize = 1 + 1 + 255 + 2
)

// Server serves one password.
type Server struct {
	tunnel                   proxy.Tunnel
	streamKeys, datagramKeys *keyring
	onAuthentication         func(device netip.Addr)
}

// NewServer returns a Server that calls onAuthentication for each connection and datagram that proves password.
func NewServer(password string, tunnel proxy.Tunnel, onAuthentication func(device netip.Addr)) *Server {
	return &Server{tunnel, newKeyring(password), newKeyring(password), onAuthentication}
}

// ServeConnection takes a socket of proxy.AcceptConnections. The protocol has no error reply, so a failed dial is a reset.
func (s *Server) ServeConnection(ctx context.Context, socket *net.TCPConn) {
	stopClosing := context.AfterFunc(ctx, func() { _ = socket.Close() })
	defer stopClosing()
	_ = socket.SetReadDeadline(time.Now().Add(handshakeTimeout))
	input := &decoder{keys: s.streamKeys}
	destination, payload, err := readDestination(socket, input)
	if err != nil {
		_, _ = io.Copy(io.Discard, socket) // A prober must not learn after how many bytes it has failed.
		return
	}
	_ = socket.SetReadDeadline(time.Time{})
	s.onAuthentication(socket.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap())
	stream, err := s.tunnel.DialWithPayload(ctx, destination, payload)
	if err != nil {
		return
	}
	resetStream := func() { stream.Reset(session.CodeAborted) }
	if !stopClosing() {
		resetStream()
		return
	}
	_ = splice.Run(ctx, socket, &encryptedStream{Stream: stream, decoder: input}, resetStream)
}

// readDestination also returns the payload that it has decoded after the address.
func readDestination(socket io.Reader, input *decoder) (destination string, payload []byte, _ error) {
	var plaintext bytes.Buffer
	for buffer := make([]byte, handshakeReadSize); plaintext.Len() < maxAddressSize; {
		size, err := socket.Read(buffer)
		if err := errors.Join(err, input.decode(buffer[:size], &plaintext)); err != nil {
			return "", nil, err
		}
		if address, payload, err := udp.ParseDatagram(plaintext.Bytes()); err == nil {
			return address.String(), payload, proxy.ValidateDestination(address.String())
		}
	}
	return "", nil, udp.ErrMalformed
}

// ServeDatagrams serves the devices in network until ctx ends. It closes socket.
func (s *Server) ServeDatagrams(ctx context.Context, socket *net.UDPConn, network netip.Prefix) {
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	var handlers sync.WaitGroup
	defer handlers.Wait()
	listenPacket := s.tunnel.ListenPacketEarly
	if listenPacket == nil {
		listenPacket = flowtable.IgnoreEarly(s.tunnel.ListenPacket)
	}
	flows := flowtable.New(ctx, flowtable.Options{
		ListenPacket: listenPacket, StartHandler: handlers.Go,
		Deliver: func(source net.Addr, application netip.AddrPort, payload []byte) {
			if address, err := udp.FromNetAddr(source); err == nil {
				_, _ = socket.WriteToUDPAddrPort(s.datagramKeys.sealDatagram(address, payload), application)
			}
		},
	})
	// A larger datagram is cut, and then fails its authentication.
	buffer := make([]byte, saltSize+udp.MaxDatagramSize+tagSize)
	for {
		size, application, err := socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil || !network.Contains(application.Addr()) {
			continue
		}
		if destination, payload, err := s.datagramKeys.openDatagram(buffer[:size]); err == nil {
			s.onAuthentication(application.Addr())
			flows.SendDatagram(application, destination, bytes.Clone(payload))
		}
	}
}

func (k *keyring) sealDatagram(address udp.Address, payload []byte) []byte {
	value := k.createSalt()
	datagram := udp.AppendDatagram(append(make([]byte, 0, saltSize+maxAddressSize+len(payload)+tagSize), value[:]...), address, payload)
	return k.deriveCipher(value).seal(datagram[:saltSize], datagram[saltSize:])
}

// openDatagram decrypts in place.
func (k *keyring) openDatagram(datagram []byte) (udp.Address, []byte, error) {
	if len(datagram) < saltSize {
		return udp.Address{}, nil, errInvalidChunk
	}
	plaintext, err := k.deriveCipher(salt(datagram)).open(datagram[saltSize:])
	if err != nil || !k.claimSalt(salt(datagram)) {
		return udp.Address{}, nil, errInvalidChunk
	}
	return udp.ParseDatagram(plaintext)
}
