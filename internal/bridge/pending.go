package bridge

import (
	"container/list"
	"net"
	"sync"
)

// Connections without a valid token may hold an eighth of the descriptors, and at
// most maxPendingConnections, which is several seconds of the largest surge.
const (
	pendingDescriptorDivisor = 8
	maxPendingConnections    = 8192
)

// pendingConnections bounds the connections that have shown no valid token. At the
// limit the oldest is closed: a relay needs three round trips to show its token,
// so silent connections cannot keep it out.
type pendingConnections struct {
	maxCount int

	// mutex guards order, which is oldest first, and elements.
	mutex    sync.Mutex
	order    list.List
	elements map[net.Conn]*list.Element
}

func newPendingConnections(descriptorLimit int64) *pendingConnections {
	return &pendingConnections{maxCount: int(min(descriptorLimit/pendingDescriptorDivisor+1, maxPendingConnections)), elements: map[net.Conn]*list.Element{}}
}

// addSocket reports whether it closed an older socket.
func (p *pendingConnections) addSocket(socket net.Conn) (hasEvicted bool) {
	p.mutex.Lock()
	p.elements[socket] = p.order.PushBack(socket)
	var oldest net.Conn
	if p.order.Len() > p.maxCount {
		oldest = p.order.Remove(p.order.Front()).(net.Conn)
		delete(p.elements, oldest)
	}
	p.mutex.Unlock()
	return oldest != nil && oldest.Close() == nil
}

func (p *pendingConnections) removeSocket(socket net.Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if element, found := p.elements[socket]; found {
		p.order.Remove(element)
		delete(p.elements, socket)
	}
}
