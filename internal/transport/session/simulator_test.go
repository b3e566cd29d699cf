package session

import (
	"container/heap"
	"io"
	"math/rand/v2"
	"time"
)

// simulator runs two engines over simulated paths on a virtual clock, in one
// goroutine. A seed determines the whole run.
type simulator struct {
	random         *rand.Rand
	now            instant
	events         eventHeap
	eventCount     int
	client, server *simulatedEndpoint
	paths          []*simulatedPath
}

type scheduledEvent struct {
	at       instant
	sequence int
	run      func()
}

type eventHeap []scheduledEvent

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h eventHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || (h[i].at == h[j].at && h[i].sequence < h[j].sequence)
}
func (h *eventHeap) Push(event any) { *h = append(*h, event.(scheduledEvent)) }
func (h *eventHeap) Pop() any {
	event := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return event
}

func newSimulator(seed uint64, limits Limits) *simulator {
	s := &simulator{random: rand.New(rand.NewPCG(seed, 0))}
	newEndpoint := func(isClient bool) *simulatedEndpoint {
		return &simulatedEndpoint{
			engine:    newEngine(&Config{IsClient: isClient, Limits: limits, Budget: NewMemoryBudget(1 << 40)}),
			simulator: s, timerDeadline: never, endedAt: never,
			links: map[*pathState]*simulatedLink{}, handlers: map[*streamState]func(){},
		}
	}
	s.client, s.server = newEndpoint(true), newEndpoint(false)
	s.client.apply(func() {})
	s.server.apply(func() {})
	return s
}

func (s *simulator) scheduleAt(at instant, run func()) {
	s.eventCount++
	heap.Push(&s.events, scheduledEvent{max(at, s.now), s.eventCount, run})
}

func (s *simulator) scheduleAfter(delay time.Duration, run func()) { s.scheduleAt(s.now+delay, run) }

// runUntil runs events until isFinished, which it calls after each, or until
// deadline. It reports whether isFinished became true.
func (s *simulator) runUntil(deadline instant, isFinished func() bool) bool {
	for len(s.events) > 0 && s.events[0].at <= deadline {
		event := heap.Pop(&s.events).(scheduledEvent)
		s.now = event.at
		if event.run(); isFinished() {
			return true
		}
	}
	s.now = deadline
	return false
}

func (s *simulator) runFor(duration time.Duration) {
	s.runUntil(s.now+duration, func() bool { return false })
}

func (s *simulator) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

func (s *simulator) drawBool(probability float64) bool { return s.random.Float64() < probability }

// simulatedEndpoint drives one engine, as Session does.
type simulatedEndpoint struct {
	*engine
	simulator              *simulator
	timerDeadline, endedAt instant
	// links holds the outgoing direction of each path.
	links map[*pathState]*simulatedLink
	// handlers run when their stream has an event. An application acts only
	// then, so a missing event shows as a hang.
	handlers        map[*streamState]func()
	handleNewStream func(*streamState)
}

// apply runs action on the engine, and then the applications that it wakes.
func (e *simulatedEndpoint) apply(action func()) {
	e.now = e.simulator.now
	action()
	deadline := e.advance()
	for len(e.events.changedStreams) > 0 {
		streams := e.events.changedStreams
		e.events.changedStreams = nil
		for _, stream := range streams {
			stream.isChanged = false
			if e.handlers[stream] == nil && stream != e.control && stream.isOpen {
				e.handleNewStream(stream)
			}
			if handler := e.handlers[stream]; handler != nil {
				handler()
			}
		}
		deadline = e.advance()
	}
	if e.err != nil {
		e.endedAt = min(e.endedAt, e.now)
	}
	for _, path := range e.paths {
		e.links[path].transmit()
	}
	for _, path := range e.events.closedPaths {
		e.links[path].close()
	}
	e.events.closedPaths = nil
	if deadline < e.timerDeadline {
		e.timerDeadline = deadline
		e.simulator.scheduleAt(deadline, func() {
			if e.timerDeadline == deadline {
				e.timerDeadline = never
				e.apply(func() {})
			}
		})
	}
}

// linkProfile describes one direction of a path: a reliable, ordered carrier.
type linkProfile struct {
	delay, jitter time.Duration
	// rate is in bytes per second.
	rate float64
	// Each packet is lost with lossRate, which delays it and all behind it by recoveryTime.
	lossRate     float64
	recoveryTime time.Duration
}

const (
	simulatedPacketSize  = 1200
	initialCarrierWindow = 4380
)

type simulatedLink struct {
	linkProfile
	sender, receiver       *simulatedEndpoint
	senderPath, remotePath *pathState
	// remainingBytes is delivered before the link is cut, which calls handleCut.
	remainingBytes int
	handleCut      func()
	frozenUntil    instant
	// isFragmenting delivers writes in pieces of random size.
	isFragmenting bool

	// pending holds the writes in transit. A nil entry closes the path.
	pending                           queue[[]byte]
	idleAt, lastDeliveryAt            instant
	sentSize, windowEnd, windowGrowth int
	windowAt                          instant
	// transcript holds the first bytes sent.
	transcript []byte
}

const maxTranscriptSize = 32 << 10

func (l *simulatedLink) transmit() {
	wasFull := l.senderPath.getOutputSize() >= maxOutputBytes
	batch := l.senderPath.takeOutput()
	if batch == nil {
		return
	}
	for data := range batch.iterateWrites {
		l.enqueue(append([]byte{}, data...))
		if len(l.transcript) < maxTranscriptSize {
			l.transcript = append(l.transcript, data...)
		}
	}
	batch.release()
	if wasFull {
		l.sender.simulator.scheduleAfter(0, func() { l.sender.apply(func() {}) })
	}
}

func (l *simulatedLink) close() {
	l.transmit()
	l.enqueue(nil)
}

func (l *simulatedLink) enqueue(data []byte) {
	s := l.sender.simulator
	l.idleAt = max(l.idleAt, s.now) + time.Duration(float64(len(data))/l.rate*float64(time.Second))
	l.sentSize += len(data)
	if l.sentSize > l.windowEnd {
		// Slow start: the carrier sends one window per round trip, and doubles it if it was the limit.
		if l.windowAt+2*l.delay > l.idleAt {
			l.idleAt, l.windowGrowth = l.windowAt+2*l.delay, 2*l.windowGrowth+initialCarrierWindow
		}
		l.windowAt, l.windowEnd = l.idleAt, l.sentSize-len(data)+initialCarrierWindow+l.windowGrowth
	}
	deliveryAt := l.idleAt + l.delay + s.drawDuration(l.jitter)
	if s.drawBool(l.lossRate * float64(1+len(data)/simulatedPacketSize)) {
		deliveryAt += l.recoveryTime
	}
	l.lastDeliveryAt = max(l.lastDeliveryAt, deliveryAt)
	l.pending.push(data)
	s.scheduleAt(l.lastDeliveryAt, l.deliverOldest)
}

func (l *simulatedLink) deliverOldest() {
	s := l.sender.simulator
	if s.now < l.frozenUntil {
		s.scheduleAt(l.frozenUntil, l.deliverOldest)
		return
	}
	data := l.pending.pop()
	if l.remainingBytes == 0 || l.remotePath == nil {
		return
	}
	if data == nil {
		l.receiver.apply(func() { l.receiver.closePath(l.remotePath, io.EOF) })
	}
	data = data[:min(len(data), l.remainingBytes)]
	l.remainingBytes -= len(data)
	for len(data) > 0 {
		size := len(data)
		if l.isFragmenting {
			size = 1 + s.random.IntN(min(size, 1<<s.random.IntN(15)))
		}
		l.receiver.apply(func() { l.receiver.receive(l.remotePath, data[:size]) })
		data = data[size:]
	}
	if l.remainingBytes == 0 {
		l.handleCut()
	}
}

// simulatedPath is the two directions of one path.
type simulatedPath struct{ up, down *simulatedLink }

// newLink adds a path to sender whose output reaches nobody yet. It returns nil
// if the engine refuses the path.
func (s *simulator) newLink(sender, receiver *simulatedEndpoint, profile linkProfile, group uint64) *simulatedLink {
	sender.now = s.now
	path, err := sender.addPath(PathOptions{Group: group})
	if err != nil {
		return nil
	}
	link := &simulatedLink{linkProfile: profile, sender: sender, receiver: receiver, senderPath: path, remainingBytes: 1 << 30}
	sender.links[path] = link
	s.scheduleAfter(0, func() { sender.apply(func() {}) })
	return link
}

// addPath returns nil if either engine refuses the path.
func (s *simulator) addPath(profile linkProfile, group uint64) *simulatedPath {
	up, down := s.newLink(s.client, s.server, profile, group), s.newLink(s.server, s.client, profile, group)
	if up == nil || down == nil {
		return nil
	}
	up.remotePath, down.remotePath = down.senderPath, up.senderPath
	path := &simulatedPath{up, down}
	s.paths = append(s.paths, path)
	return path
}

// dropSilently discards everything in transit and everything sent later.
func (p *simulatedPath) dropSilently() { p.up.remainingBytes, p.down.remainingBytes = 0, 0 }

// reportClosed tells the sender of this link that its connection has failed.
func (l *simulatedLink) reportClosed() {
	l.sender.apply(func() { l.sender.closePath(l.senderPath, io.ErrUnexpectedEOF) })
}

// replay delivers the frames of this link again, on a new path that then
// closes. It omits the frames that refer to the original path.
func (l *simulatedLink) replay() {
	duplicate := l.sender.simulator.newLink(l.receiver, l.sender, l.linkProfile, 0)
	if duplicate == nil {
		return
	}
	var parser frameParser
	var frames []byte
	for input := l.transcript; len(input) > 0; {
		var piece framePiece
		piece, input, _ = parser.parseNext(input)
		if piece.isLast && piece.kind != frameAck && piece.kind != frameClose {
			frames = append(piece.appendHeader(frames), piece.payload...)
		}
	}
	l.receiver.apply(func() { l.receiver.receive(duplicate.senderPath, frames) })
	duplicate.reportClosed()
}
