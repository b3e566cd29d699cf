package nat

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"pathfrost.org/pathfrost/internal/netutil/netpolicy"
)

const (
	// MaxLocalPorts covers a client's two sockets, and a browser's one for each address family.
	MaxLocalPorts     = 2
	maxLocalPortsSize = 1 + MaxLocalPorts*(1+2)
)

// LocalPort is a socket for which no STUN server answered. Most routers preserve a socket's
// port, so the peer's public address from another source completes it to a Candidate.
type LocalPort struct {
	// Type is that of the Candidate.
	Type CandidateType
	Port uint16
}

// AddLocalPort appends port, unless it is invalid or d has MaxLocalPorts or needs none.
func (d *Descriptor) AddLocalPort(port LocalPort) {
	if port.isValid() && len(d.LocalPorts) < MaxLocalPorts && d.needsLocalPorts() {
		d.LocalPorts = append(d.LocalPorts, port)
	}
}

// ResolveLocalPorts returns d with a candidate for each of its LocalPorts at each of addresses
// that is a public IPv4 address. It does not modify d.
func (d Descriptor) ResolveLocalPorts(addresses ...netip.Addr) Descriptor {
	for _, port := range d.LocalPorts {
		d.Candidates = slices.Clone(d.Candidates)
		for _, address := range addresses {
			if address = netpolicy.Normalize(address); address.Is4() && netpolicy.IsPublic(address) {
				d.AddCandidate(Candidate{port.Type, netip.AddrPortFrom(address, port.Port)})
			}
		}
	}
	return d
}

func (d *Descriptor) needsLocalPorts() bool {
	return !d.IsIPv6Only && !slices.ContainsFunc(d.Candidates, func(c Candidate) bool {
		return c.Address.Addr().Is4() && (c.Type != CandidateHost || netpolicy.IsPublic(c.Address.Addr()))
	})
}

func (p LocalPort) isValid() bool { return p.Type <= CandidateForwarded && p.Port >= MinGuessPort }

func validateLocalPorts(ports []LocalPort) error {
	if len(ports) > MaxLocalPorts || slices.ContainsFunc(ports, func(p LocalPort) bool { return !p.isValid() }) {
		return fmt.Errorf("descriptor has %d local ports; expected at most %d, each with a valid type and from %d", len(ports), MaxLocalPorts, MinGuessPort)
	}
	return nil
}

func appendLocalPorts(output []byte, ports []LocalPort) []byte {
	output = append(output, uint8(len(ports)))
	for _, port := range ports {
		output = binary.BigEndian.AppendUint16(append(output, uint8(port.Type)), port.Port)
	}
	return output
}

func readLocalPorts(input *cryptobyte.String, ports *[]LocalPort) bool {
	var count uint8
	isComplete := input.ReadUint8(&count) && count > 0
	for ; isComplete && count > 0; count-- {
		var port LocalPort
		isComplete = input.ReadUint8((*uint8)(&port.Type)) && input.ReadUint16(&port.Port)
		*ports = append(*ports, port)
	}
	return isComplete
}
