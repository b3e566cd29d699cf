package session

import "fmt"

// Packet is the plaintext of one packet. Numbers count from 0 on each path and in each
// direction, and never repeat.
type Packet struct {
	Number  uint64
	Payload []byte
	// IsThrottled tells a PacketWriter that this endpoint's link has no room for optional traffic.
	IsThrottled bool
}

// PacketWriter is the sending side of a path.
type PacketWriter interface {
	// WritePackets is called under the session's lock. It must not block, retain
	// packets or call the session. It may drop packets.
	WritePackets(packets []Packet)
	// Close is called once, with no lock held, when the path has ended.
	Close() error
}

// Path is one route of a session. Its methods are safe for concurrent use.
type Path struct {
	session *Session
	state   *pathState
	done    chan struct{}
}

// Receive processes authenticated packets. It does not block or retain them.
func (p *Path) Receive(packets []Packet) {
	p.session.lock()
	defer p.session.unlock()
	for _, packet := range packets {
		p.session.engine.receive(p.state, packet)
	}
}

// Fail closes the path because its carrier has ended with cause.
func (p *Path) Fail(cause error) {
	p.session.lock()
	defer p.session.unlock()
	p.session.engine.losePath(p.state, fmt.Errorf("%w: %w", ErrPathLost, cause))
}

// Retire moves the traffic of both endpoints to other paths and then closes
// this one. Until another path is healthy, this one stays in use.
func (p *Path) Retire() {
	p.session.lock()
	defer p.session.unlock()
	p.session.engine.retirePath(p.state)
}

// Close closes the path at once. Its unacknowledged data moves to other paths.
func (p *Path) Close() error {
	p.session.lock()
	defer p.session.unlock()
	p.session.engine.closePath(p.state, ErrPathClosed)
	return nil
}

// Done is closed when the session has stopped using the path. After the session's own
// end that takes up to a second, in which the peer is told.
func (p *Path) Done() <-chan struct{} { return p.done }

// Err returns why the path was closed, or nil while it is open.
func (p *Path) Err() error {
	p.session.mutex.Lock()
	defer p.session.mutex.Unlock()
	return p.state.err
}

// finish acts on the engine's closing of the path.
func (p *Path) finish() {
	close(p.done)
	go func() {
		defer p.session.openWriters.Done()
		_ = p.state.writer.Close() // The path already has its error.
	}()
}
