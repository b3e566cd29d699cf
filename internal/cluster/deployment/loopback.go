package deployment

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"syscall"
)

const (
	loopbackHost = "127.0.0.1"
	// Ports come from below Linux's ephemeral range, which starts at 32768, so
	// that no outgoing connection takes one before its node binds it.
	minLoopbackPort, maxLoopbackPort = 10000, 32000
	maxPortAttempts                  = 1000
)

// PortAllocator picks distinct free loopback ports. It reserves each for both TCP and
// UDP, so the protocol that a node does not use can keep other allocators away. The
// zero value is ready.
type PortAllocator struct {
	// reservations are what the nodes will bind, and locks the other protocol.
	reservations, locks []io.Closer
	err                 error
}

// AllocateAddress reserves a host:port for a TCP listener. After a failure it
// returns "", and Release returns the error.
func (a *PortAllocator) AllocateAddress() string { return a.allocate(&a.reservations, &a.locks) }

func (a *PortAllocator) allocateUDPAddress() string { return a.allocate(&a.locks, &a.reservations) }

func (a *PortAllocator) allocate(listeners, sockets *[]io.Closer) string {
	var err error
	for range maxPortAttempts {
		address := fmt.Sprintf("%s:%d", loopbackHost, minLoopbackPort+rand.IntN(maxLoopbackPort-minLoopbackPort))
		// UDP comes first, so that testing a locked port cannot make its node's bind fail.
		var socket net.PacketConn
		if socket, err = net.ListenPacket("udp", address); err != nil {
			continue
		}
		var listener net.Listener
		if listener, err = net.Listen("tcp", address); err == nil {
			*listeners, *sockets = append(*listeners, listener), append(*sockets, socket)
			return address
		}
		_ = socket.Close()
	}
	a.err = fmt.Errorf("find a free loopback port: %w", err)
	return ""
}

// ReleaseToNodes frees the ports for their nodes to bind. No other allocator picks
// them until Release.
func (a *PortAllocator) ReleaseToNodes() error {
	// A child that another goroutine has forked holds a copy of each socket until it
	// executes its program, which would make a node's bind fail.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	for _, reservation := range a.reservations {
		a.err = errors.Join(a.err, reservation.Close())
	}
	a.reservations = nil
	return a.err
}

// Release frees the ports for anyone.
func (a *PortAllocator) Release() error {
	a.reservations, a.locks = append(a.reservations, a.locks...), nil
	return a.ReleaseToNodes()
}

// NewLoopbackSpec describes a cluster on this machine. It allows loopback
// destinations and candidates, and lands carriers on random bridges.
func NewLoopbackSpec(brokerCount, bridgeCount int, ports *PortAllocator) Spec {
	newNode := func(role string, index int, scheme, browserScheme string) Node {
		node := Node{
			Name: fmt.Sprintf("%s-%d", role, index+1), URL: scheme + "://" + ports.AllocateAddress(),
			Settings: Settings{"metrics_listen": ports.AllocateAddress()},
		}
		if role != string(roleFront) {
			node.LinkAddress = ports.AllocateAddress()
		}
		if browserScheme != "" {
			node.BrowserURL = browserScheme + "://" + ports.AllocateAddress()
		}
		return node
	}
	allowPrivate := Settings{"allow_private_candidates": true}
	spec := Spec{
		PrivateCA:     true,
		TrustedFronts: []string{"127.0.0.0/8"},
		Fronts:        []Front{{Node: newNode("front", 0, "https", "http"), Host: "broker.invalid"}},
		Probes: []Probe{{
			Node:       newNode("probe", 0, "https", "http"),
			STUNListen: []string{ports.allocateUDPAddress()},
		}},
		Settings: map[string]Settings{
			"broker": MergeSettings(allowPrivate, Settings{"random_bridges": true}),
			"bridge": {"allow_destinations": []string{"127.0.0.0/8", "::1/128"}},
			"probe":  allowPrivate, "client": allowPrivate, "relay": allowPrivate, "web": allowPrivate,
		},
	}
	for index := range brokerCount {
		spec.Brokers = append(spec.Brokers, newNode("broker", index, "http", ""))
	}
	for index := range bridgeCount {
		spec.Bridges = append(spec.Bridges, newNode("bridge", index, "wss", "ws"))
	}
	return spec
}
