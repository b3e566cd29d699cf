package scale

import (
	"math/rand/v2"
	"time"

	"pathfrost.org/pathfrost/internal/lab/network"
)

// headerSize is that of IPv4 and UDP, which count against a link's rate.
const headerSize = 28

// linkDirection is one direction of a peer's link. A nil one passes everything at once.
type linkDirection struct{ queue *network.DelayQueue[func()] }

func newLinkDirection(link network.Link, direction network.Direction, random *rand.Rand) *linkDirection {
	if link == (network.Link{}) {
		return nil
	}
	return &linkDirection{network.NewDelayQueue(link, direction, random.Uint64(), func(deliveries []func()) {
		for _, deliver := range deliveries {
			deliver()
		}
	})}
}

// send calls deliver when a datagram of size bytes has crossed the link, or returns false if it is lost.
func (l *linkDirection) send(size int, deliver func()) bool {
	if l == nil {
		deliver()
		return true
	}
	return l.queue.Send(time.Now(), headerSize+size, deliver)
}

// runWhenDrained calls action after the datagrams that are on the link now.
func (l *linkDirection) runWhenDrained(action func()) {
	if l == nil {
		action()
		return
	}
	l.queue.Append(action)
}
