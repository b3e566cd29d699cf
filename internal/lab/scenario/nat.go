package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/nat"
)

const (
	noNAT       = "none"
	cgnatPrefix = "cgnat:"
)

// NAT is a chain of routers from the host outwards: "none", "port",
// "port+full" or "port+cgnat:sym-random".
type NAT struct {
	Routers []network.RouterType
	// CGNAT is the type of the shared outermost router, if there is one.
	CGNAT network.RouterType
	text  string
}

func (n NAT) String() string { return cmp.Or(n.text, noNAT) }

// UnmarshalText implements encoding.TextUnmarshaler.
func (n *NAT) UnmarshalText(text []byte) error {
	*n = NAT{text: string(text)}
	if n.text == noNAT {
		return nil
	}
	types := network.ListRouterTypes()
	for part := range strings.SplitSeq(n.text, "+") {
		name, isShared := strings.CutPrefix(part, cgnatPrefix)
		routerType := network.RouterType(name)
		if n.CGNAT != "" || !slices.Contains(types, routerType) {
			return fmt.Errorf(`nat: %q is not "none" or a chain such as "port+cgnat:sym-random" of the types %v`, text, types)
		}
		if isShared {
			n.CGNAT = routerType
		} else {
			n.Routers = append(n.Routers, routerType)
		}
	}
	return nil
}

// HasRouter is false for a host with a public address.
func (n NAT) HasRouter() bool { return n.String() != noNAT }

func (n NAT) hasRouterOf(types ...network.RouterType) bool {
	return slices.ContainsFunc(types, func(t network.RouterType) bool { return t == n.CGNAT || slices.Contains(n.Routers, t) })
}

// GetClass returns the class that a correct measurement gives, which is Unknown
// only if UDP is blocked.
func (n NAT) GetClass() nat.Class {
	switch {
	case n.hasRouterOf(network.UDPBlocked):
		return nat.Unknown
	case n.hasRouterOf(network.SymmetricRandom, network.SymmetricSequential, network.SymmetricBlock):
		return nat.Symmetric
	case n.hasRouterOf(network.PortRestricted, network.PortRandom, network.PortCollision):
		return nat.PortRestricted
	}
	return nat.Open
}

// GetClientClass is GetClass, except that a client whose ports can be predicted reaches
// the same relays as a port-restricted one.
func (n NAT) GetClientClass() nat.Class {
	if n.GetClass() == nat.Symmetric && !n.hasRouterOf(network.SymmetricRandom) {
		return nat.PortRestricted
	}
	return n.GetClass()
}

// GetSymmetricType returns the outermost symmetric router, which decides the public ports, or "".
func (n NAT) GetSymmetricType() (outermost network.RouterType) {
	for _, routerType := range append(slices.Clip(n.Routers), n.CGNAT) {
		if routerType.IsSymmetric() {
			outermost = routerType
		}
	}
	return outermost
}

// CanConnect reports whether a client behind n reaches a relay behind peer over IPv4,
// without birthday punching.
func (n NAT) CanConnect(peer NAT) bool {
	return n.GetClass() != nat.Unknown && peer.GetClass() != nat.Unknown && nat.IsCompatible(n.GetClientClass(), peer.GetClass())
}
