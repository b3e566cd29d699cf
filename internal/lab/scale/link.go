package scale

import (
	"math/rand/v2"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/lab/network"
)

// headerSize is that of IPv4 and UDP, which count against a link's rate.
const headerSize = 28

// linkDirection delays and drops the datagrams of one direction of a peer's link.
// It has no goroutine while it is empty. A nil one passes everything at once.
type linkDirection struct {
	// mutex guards the fields below.
	mutex  sync.Mutex
	shaper *network.Shaper
	// queue is in order of time, and its first element stays until it has been delivered.
	queue []delivery
	timer *time.Timer
}

type delivery struct {
	due     time.Time
	deliver func()
}

func newLinkDirection(link network.Link, direction network.Direction, random *rand.Rand) *linkDirection {
	if link == (network.Link{}) {
		return nil
	}
	l := &linkDirection{shaper: network.NewShaper(link, direction, rand.New(rand.NewPCG(random.Uint64(), 0)))}
	l.timer = time.AfterFunc(time.Hour, l.deliverDuePackets)
	l.timer.Stop()
	return l
}

// send calls deliver when a datagram of size bytes has crossed the link, or returns false if it is lost.
func (l *linkDirection) send(size int, deliver func()) bool {
	if l == nil {
		deliver()
		return true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	due, ok := l.shaper.Schedule(time.Now(), headerSize+size)
	if ok {
		l.queue = append(l.queue, delivery{due, deliver})
		if len(l.queue) == 1 {
			l.timer.Reset(time.Until(due))
		}
	}
	return ok
}

func (l *linkDirection) deliverDuePackets() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.queue) > 0 {
		next := l.queue[0]
		if delay := time.Until(next.due); delay > 0 {
			l.timer.Reset(delay)
			return
		}
		l.mutex.Unlock()
		next.deliver()
		l.mutex.Lock()
		l.queue[0], l.queue = delivery{}, l.queue[1:]
	}
}

// runWhenDrained calls action after the datagrams that are on the link now.
func (l *linkDirection) runWhenDrained(action func()) {
	if l != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if len(l.queue) > 0 {
			l.queue = append(l.queue, delivery{deliver: action})
			return
		}
	}
	action()
}
