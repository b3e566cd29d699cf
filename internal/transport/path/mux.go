package path

import (
	"fmt"
	"iter"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/session"
)

// Mux is the client's end of one carrier. It has one goroutine, and its methods
// are safe for concurrent use.
type Mux struct {
	conn carrier.Conn
	done chan struct{}
	// deliveryMutex is held while datagrams are passed to channels, and guards traits.
	deliveryMutex sync.Mutex
	traits        session.PathTraits

	// mutex guards the fields below.
	mutex       sync.Mutex
	channels    map[uint8]*Channel
	openedCount int
	err         error
}

// NewMux takes ownership of conn, and closes it when it fails.
func NewMux(conn carrier.Conn) *Mux {
	mux := &Mux{conn: conn, done: make(chan struct{}), channels: map[uint8]*Channel{}}
	go mux.readDatagrams()
	return mux
}

// SetPathTraits describes the carrier to the sessions that its channels join from now on.
func (m *Mux) SetPathTraits(traits session.PathTraits) {
	m.deliveryMutex.Lock()
	defer m.deliveryMutex.Unlock()
	m.traits = traits
}

func (m *Mux) isReliable() bool {
	m.deliveryMutex.Lock()
	defer m.deliveryMutex.Unlock()
	return m.traits.IsReliable
}

// getRelayRoundTrip returns 0 for a carrier without a relay.
func (m *Mux) getRelayRoundTrip() time.Duration {
	if conn, hasRelay := m.conn.(carrier.ClientConn); hasRelay {
		return conn.GetRoundTrip()
	}
	return 0
}

// Done is closed when the carrier and all of its channels have ended.
func (m *Mux) Done() <-chan struct{} { return m.done }

// Err returns why the carrier ended, or nil while it is open.
func (m *Mux) Err() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.err
}

// Close closes the carrier, which fails its paths. It does not wait for Done.
func (m *Mux) Close() error {
	m.recordError(net.ErrClosed)
	return m.conn.Close()
}

func (m *Mux) recordError(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.err == nil {
		m.err = err
	}
}

func (m *Mux) readDatagrams() {
	for {
		datagrams, err := m.conn.ReadDatagrams()
		if err != nil {
			m.recordError(err)
			break
		}
		m.deliveryMutex.Lock()
		for number, run := range GroupByChannel(datagrams) {
			if channel := m.findChannel(number); channel != nil {
				channel.receiveDatagrams(run)
			}
		}
		m.deliveryMutex.Unlock()
	}
	m.mutex.Lock()
	channels, err := slices.Collect(maps.Values(m.channels)), m.err
	m.mutex.Unlock()
	for _, channel := range channels {
		channel.end(err)
	}
	_ = m.conn.Close() // The carrier already has its error.
	close(m.done)
}

// GroupByChannel yields each run of consecutive datagrams of one channel.
func GroupByChannel(datagrams [][]byte) iter.Seq2[uint8, [][]byte] {
	return func(yield func(uint8, [][]byte) bool) {
		for start, end := 0, 0; start < len(datagrams); start = end {
			number := GetChannel(datagrams[start])
			for end < len(datagrams) && GetChannel(datagrams[end]) == number {
				end++
			}
			if !yield(number, datagrams[start:end]) {
				return
			}
		}
	}
}

// openChannel never reuses a number, so a late datagram cannot reach a new channel.
func (m *Mux) openChannel(hellos chan []byte) (*Channel, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.err != nil {
		return nil, m.err
	}
	if m.openedCount == ChannelCount {
		return nil, ErrChannelsExhausted
	} else if len(m.channels) == MaxOpenChannels {
		return nil, fmt.Errorf("%w: %d are open and %d were used", ErrTooManyChannels, len(m.channels), m.openedCount)
	}
	channel := &Channel{mux: m, number: uint8(m.openedCount), hellos: hellos, done: make(chan struct{})}
	m.channels[channel.number] = channel
	m.openedCount++
	return channel, nil
}

func (m *Mux) findChannel(number uint8) *Channel {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.channels[number]
}

func (m *Mux) removeChannel(number uint8) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.channels, number)
}
