package probe

import (
	"crypto/ed25519"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/pion/stun/v4"
	"github.com/prometheus/client_golang/prometheus"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/stunsocket"
)

// A /24 of a busy carrier-grade NAT stays under this rate, and a forged source
// gets at most 48 kB/s.
const (
	stunRequestsPerSecond = 500
	stunRequestBurst      = 2000
)

// stunServer answers Binding requests. A socket on a probe address also has the
// alternate sockets of RFC 5780.
type stunServer struct {
	network    stunsocket.Network
	privateKey ed25519.PrivateKey
	addresses  addresses
	limiter    *prefixLimiter
	requests   *prometheus.CounterVec
	// sockets is keyed by bound address, and constant once listen returns.
	sockets map[netip.AddrPort]*stunsocket.Socket
	// listeners are the bound addresses of stun_listen.
	listeners []netip.AddrPort
}

// grid is the four sockets of RFC 5780. Bit 0 of the index selects the port and
// bit 1 the IP address. With one probe address, both halves are the same.
type grid [4]*stunsocket.Socket

const (
	gridPortBit = 1
	gridIPBit   = 2
)

func (s *stunServer) listen() error {
	for _, address := range s.addresses.stun {
		socket, err := s.openSocket(address)
		if err != nil {
			return fmt.Errorf("stun_listen: %w", err)
		}
		s.listeners = append(s.listeners, socket.GetAddress())
		s.serve(grid{socket}, 0)
	}
	// One grid is enough for clients, and fixes the meaning of alternate_port.
	index := slices.IndexFunc(s.listeners, func(address netip.AddrPort) bool { return slices.Contains(s.addresses.probe, address.Addr()) })
	if index < 0 {
		return nil
	}
	ports := [2]uint16{s.listeners[index].Port(), s.addresses.alternatePort}
	ips := [2]netip.Addr{s.addresses.probe[0], s.addresses.probe[len(s.addresses.probe)-1]}
	var sockets grid
	for index := range sockets {
		port := &ports[index&gridPortBit]
		socket, err := s.openSocket(netip.AddrPortFrom(ips[index/gridIPBit], *port))
		if err != nil {
			return fmt.Errorf("probe_addresses and alternate_port: %w", err)
		}
		sockets[index], *port = socket, socket.GetAddress().Port()
	}
	for index := range sockets {
		s.serve(sockets, index)
	}
	return nil
}

func (s *stunServer) openSocket(address netip.AddrPort) (*stunsocket.Socket, error) {
	if socket, isOpen := s.sockets[address]; isOpen {
		return socket, nil
	}
	socket, err := stunsocket.Listen(s.network, address.String())
	if err == nil {
		s.sockets[socket.GetAddress()] = socket
	}
	return socket, err
}

func (s *stunServer) close() {
	for _, socket := range s.sockets {
		socket.Close()
	}
}

func (s *stunServer) serve(sockets grid, index int) {
	sockets[index].SetHandler(func(packet []byte, source netip.AddrPort) {
		s.requests.WithLabelValues(s.answerRequest(sockets, index, packet, source)).Inc()
	})
}

// answerRequest returns the result label. It sends at most one packet, to source.
func (s *stunServer) answerRequest(sockets grid, index int, packet []byte, source netip.AddrPort) string {
	request, isValid := stunsocket.Decode(packet)
	if !isValid || request.Type != stun.BindingRequest {
		return "malformed"
	}
	if request.Contains(stun.AttrFingerprint) && stun.Fingerprint.Check(request) != nil {
		return "malformed"
	}
	if !s.limiter.allow(source.Addr()) {
		return "rate_limited"
	}
	transactionID := stun.NewTransactionIDSetter(request.TransactionID)
	// The request is padded to the size of the seal, so the response amplifies nothing more.
	if padding, _ := request.Get(stun.AttrPadding); len(padding) == nat.AddressSealSize && source.Addr().Is4() {
		proof := nat.AddressProof{Address: source.Addr(), Commitment: request.TransactionID}
		proof.Sign(s.privateKey, time.Now())
		seal := stun.RawAttribute{Type: stun.AttrPadding, Value: proof.Seal[:]}
		sockets[index].Send(stun.MustBuild(transactionID, stun.BindingSuccess, stunsocket.NewMappedAddress(source), seal).Raw, source)
		return "address_proof"
	}
	unknown := listUnknownAttributes(request)
	senderIndex, isSupported := selectSender(sockets, index, request)
	if !isSupported {
		unknown = append(unknown, stun.AttrChangeRequest)
	}
	if len(unknown) > 0 {
		response := stun.MustBuild(transactionID, stun.BindingError, stun.CodeUnknownAttribute, unknown)
		sockets[index].Send(response.Raw, source)
		return "unsupported"
	}
	setters := []stun.Setter{transactionID, stun.BindingSuccess, stunsocket.NewMappedAddress(source)}
	if otherSocket := sockets[index^(gridPortBit|gridIPBit)]; otherSocket != nil {
		origin, other := s.addresses.getPublic(sockets[senderIndex].GetAddress()), s.addresses.getPublic(otherSocket.GetAddress())
		setters = append(setters,
			&stun.MappedAddress{IP: source.Addr().AsSlice(), Port: int(source.Port())},
			&stun.ResponseOrigin{IP: origin.Addr().AsSlice(), Port: int(origin.Port())},
			&stun.OtherAddress{IP: other.Addr().AsSlice(), Port: int(other.Port())})
	}
	sockets[senderIndex].Send(stun.MustBuild(setters...).Raw, source)
	return "answered"
}

// listUnknownAttributes returns the comprehension-required attributes that the server
// does not implement (RFC 8489, section 6.3.1). Those of the base protocol are known,
// and a server without authentication ignores them.
func listUnknownAttributes(request *stun.Message) (unknown stun.UnknownAttributes) {
	for _, attribute := range request.Attributes {
		switch attribute.Type {
		case stun.AttrChangeRequest, stun.AttrMappedAddress, stun.AttrXORMappedAddress, stun.AttrErrorCode, stun.AttrUnknownAttributes,
			stun.AttrUsername, stun.AttrUserhash, stun.AttrRealm, stun.AttrNonce, stun.AttrPasswordAlgorithm,
			stun.AttrMessageIntegrity, stun.AttrMessageIntegritySHA256:
		default:
			if attribute.Type.Required() {
				unknown = append(unknown, attribute.Type)
			}
		}
	}
	return unknown
}

// selectSender applies CHANGE-REQUEST to the index of the receiving socket.
func selectSender(sockets grid, index int, request *stun.Message) (senderIndex int, isSupported bool) {
	change, err := request.Get(stun.AttrChangeRequest)
	if err != nil {
		return index, true
	}
	if len(change) != 4 {
		return 0, false
	}
	if change[3]&stunsocket.ChangePort != 0 {
		index ^= gridPortBit
	}
	if change[3]&stunsocket.ChangeIP != 0 {
		if sockets[index] == sockets[index^gridIPBit] {
			return 0, false
		}
		index ^= gridIPBit
	}
	return index, sockets[index] != nil
}
