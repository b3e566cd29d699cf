// Package carriertest provides in-memory hops and descriptors for tests.
package carriertest

import (
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// pipeCapacity is how many unread datagrams an end holds before it drops.
const pipeCapacity = 4096

// PipeEnd implements carrier.ClientConn and carrier.RelayConn. It works in a
// synctest bubble.
type PipeEnd struct {
	*carrier.Control
	peer      *PipeEnd
	incoming  chan []byte
	closed    chan struct{}
	closeOnce sync.Once

	// mutex guards the fields below.
	mutex           sync.Mutex
	filter          func(datagram []byte) bool
	lastReceiveTime time.Time
}

// NewPipe returns the two ends of an in-memory hop. After one end closes, the
// other reads the queued datagrams and then io.EOF.
func NewPipe() (*PipeEnd, *PipeEnd) {
	first, second := newPipeEnd(), newPipeEnd()
	first.peer, second.peer = second, first
	return first, second
}

func newPipeEnd() *PipeEnd {
	p := &PipeEnd{incoming: make(chan []byte, pipeCapacity), closed: make(chan struct{}), lastReceiveTime: time.Now()}
	p.Control = carrier.NewControl(func(text string) { go p.peer.receiveText(text) })
	return p
}

func (p *PipeEnd) receiveText(text string) {
	if p.HandleText(text) != nil {
		_ = p.Close()
	}
}

// SetFilter drops each datagram written to this end for which shouldDeliver
// returns false. It may modify or keep the datagram. nil delivers everything.
func (p *PipeEnd) SetFilter(shouldDeliver func(datagram []byte) bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.filter = shouldDeliver
}

// ReadDatagrams implements carrier.Conn.
func (p *PipeEnd) ReadDatagrams() (datagrams [][]byte, err error) {
	select {
	case datagram := <-p.incoming:
		datagrams = append(datagrams, datagram)
	case <-p.closed:
		return nil, net.ErrClosed
	case <-p.peer.closed:
	}
	for range len(p.incoming) {
		datagrams = append(datagrams, <-p.incoming)
	}
	if len(datagrams) == 0 {
		return nil, io.EOF
	}
	return datagrams, nil
}

// Err implements carrier.RelayConn.
func (p *PipeEnd) Err() error {
	select {
	case <-p.closed:
		return net.ErrClosed
	case <-p.peer.closed:
		return io.ErrClosedPipe
	default:
		return nil
	}
}

// WriteDatagrams implements carrier.Conn. It panics on a datagram of invalid size.
func (p *PipeEnd) WriteDatagrams(datagrams [][]byte) error {
	if err := p.Err(); err != nil {
		return err
	}
	p.mutex.Lock()
	shouldDeliver := p.filter
	p.mutex.Unlock()
	for _, datagram := range datagrams {
		if len(datagram) == 0 || len(datagram) > carrier.MaxDatagramSize {
			panic(fmt.Sprintf("datagram has %d bytes, expected 1 to %d", len(datagram), carrier.MaxDatagramSize))
		}
		if datagram = slices.Clone(datagram); shouldDeliver == nil || shouldDeliver(datagram) {
			p.recordReceive() // The peer's SACK.
			p.peer.recordReceive()
			select {
			case p.peer.incoming <- slices.Clone(datagram):
			default:
			}
		}
	}
	return nil
}

func (p *PipeEnd) recordReceive() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastReceiveTime = time.Now()
}

// GetLastReceiveTime implements carrier.ClientConn. A write that passes the filter
// counts as acknowledged.
func (p *PipeEnd) GetLastReceiveTime() time.Time {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.lastReceiveTime
}

// GetRoundTrip implements carrier.ClientConn.
func (*PipeEnd) GetRoundTrip() time.Duration { return 0 }

// Close implements carrier.Conn.
func (p *PipeEnd) Close() error {
	p.closeOnce.Do(func() { close(p.closed) })
	p.StopRepeating()
	return nil
}

// NewDescriptor returns a valid descriptor with random credentials and one
// server-reflexive candidate for each address.
func NewDescriptor(addresses ...netip.AddrPort) nat.Descriptor {
	descriptor := nat.Descriptor{Ufrag: rand.Text()[:8], Password: rand.Text()}
	_, _ = rand.Read(descriptor.Fingerprint[:]) // It never fails.
	for _, address := range addresses {
		descriptor.AddCandidate(nat.Candidate{Type: nat.CandidateServerReflexive, Address: address})
	}
	return descriptor
}
