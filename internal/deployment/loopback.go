package deployment

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
)

const (
	loopbackHost = "127.0.0.1"
	// Ports come from below Linux's ephemeral range, which starts at 32768, so
	// that no outgoing connection takes one before its node binds it.
	minLoopbackPort, maxLoopbackPort = 10000, 32000
	maxPortAttempts                  = 1000
)

// PortAllocator picks distinct free loopback ports. The zero value is ready.
type PortAllocator struct {
	reservations []io.Closer
	err          error
}

// AllocateAddress returns a host:port that is free for TCP and UDP, and reserves
// it until Release. After a failure it returns "", and Release returns the error.
func (a *PortAllocator) AllocateAddress() string {
	var err error
	for range maxPortAttempts {
		address := fmt.Sprintf("%s:%d", loopbackHost, minLoopbackPort+rand.IntN(maxLoopbackPort-minLoopbackPort))
		var listener net.Listener
		if listener, err = net.Listen("tcp", address); err != nil {
			continue
		}
		a.reservations = append(a.reservations, listener)
		var socket net.PacketConn
		if socket, err = net.ListenPacket("udp", address); err == nil {
			a.reservations = append(a.reservations, socket)
			return address
		}
	}
	a.err = fmt.Errorf("find a free loopback port: %w", err)
	return ""
}

// Release frees the ports for their nodes to bind.
func (a *PortAllocator) Release() error {
	for _, reservation := range a.reservations {
		a.err = errors.Join(a.err, reservation.Close())
	}
	a.reservations = nil
	return a.err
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
			STUNListen: []string{ports.AllocateAddress()},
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
