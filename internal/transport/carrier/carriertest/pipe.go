// Package carriertest provides in-memory hops and descriptors for tests.
package carriertest

import (
	"crypto/rand"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"

	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// pipeCapacity is how many unread messages block a writer.
const pipeCapacity = 64

// NewPipe returns the two ends of an in-memory hop. After one end closes, the
// other reads the queued messages and then io.EOF.
func NewPipe() (carrier.MessageConn, carrier.MessageConn) {
	first := &pipeEnd{incoming: make(chan []byte, pipeCapacity), closed: make(chan struct{})}
	first.peer = &pipeEnd{incoming: make(chan []byte, pipeCapacity), closed: make(chan struct{}), peer: first}
	return first, first.peer
}

type pipeEnd struct {
	peer      *pipeEnd
	incoming  chan []byte
	closed    chan struct{}
	closeOnce sync.Once
}

func (p *pipeEnd) ReadMessage() ([]byte, error) {
	select {
	case message := <-p.incoming:
		return message, nil
	case <-p.closed:
		return nil, net.ErrClosed
	case <-p.peer.closed:
		if len(p.incoming) > 0 {
			return <-p.incoming, nil
		}
		return nil, io.EOF
	}
}

func (p *pipeEnd) WriteMessage(message []byte) error {
	// The first pass gives closure priority over free capacity.
	select {
	case <-p.closed:
	case <-p.peer.closed:
	default:
		select {
		case p.peer.incoming <- slices.Clone(message):
			return nil
		case <-p.closed:
		case <-p.peer.closed:
		}
	}
	return io.ErrClosedPipe
}

func (p *pipeEnd) Close() error {
	p.closeOnce.Do(func() { close(p.closed) })
	return nil
}

// NewDescriptor returns a valid descriptor with random credentials and one
// server-reflexive candidate for each address.
func NewDescriptor(addresses ...netip.AddrPort) carrier.Descriptor {
	descriptor := carrier.Descriptor{Ufrag: rand.Text()[:8], Password: rand.Text()}
	_, _ = rand.Read(descriptor.Fingerprint[:]) // It never fails.
	for _, address := range addresses {
		descriptor.AddCandidate(carrier.Candidate{Type: carrier.ServerReflexive, Address: address})
	}
	return descriptor
}
