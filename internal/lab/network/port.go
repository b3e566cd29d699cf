package network

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxPacketSize = 1500
	// ipv6SiteBits is the length of the prefix that is routed to one host.
	ipv6SiteBits = 48
)

// segment is a user-space switch: the public network, or the inside of a CGNAT.
type segment struct {
	// ports maps the result of getRouteKey to *port.
	ports sync.Map
	// gateway receives packets for unknown addresses. The public network has
	// none, so no packet can leave the lab.
	gateway *port
	// hopCount is the time to live that a packet must exceed to cross the segment.
	hopCount int
}

func getRouteKey(address netip.Addr) netip.Addr {
	if address.Is6() {
		return netip.PrefixFrom(address, ipv6SiteBits).Masked().Addr()
	}
	return address
}

func (s *segment) forward(from *port, packet Packet) {
	if packet.getTimeToLive() <= s.hopCount {
		return
	}
	destination := s.gateway
	if value, found := s.ports.Load(getRouteKey(packet.Destination.Addr())); found {
		destination = value.(*port)
	}
	if packet.IsOutbound = false; destination != nil && destination != from && destination.applyFilters(&packet) {
		destination.down.send(packet)
	}
}

// port joins a TUN device to a segment through a link. Outbound packets pass the
// link and then the filters; inbound packets pass the filters and then the link.
type port struct {
	device                   *os.File
	up, down                 *delayLine
	done                     chan struct{}
	sentBytes, receivedBytes atomic.Int64

	// mutex guards filters and serializes calls to them.
	mutex   sync.Mutex
	filters []*Filter
}

// newPort creates the TUN device deviceName in namespace.
func newPort(namespace *Namespace, deviceName string, random *rand.Rand) (*port, error) {
	device, err := createTUN(namespace, deviceName)
	return &port{device: device, up: newDelayLine(random.Uint64()), down: newDelayLine(random.Uint64()), done: make(chan struct{})}, err
}

func (p *port) start(attached *segment, timing *timingCounters) {
	go p.up.run(p.done, func(packet Packet) {
		if p.applyFilters(&packet) {
			attached.forward(p, packet)
		}
	})
	go p.down.run(p.done, func(packet Packet) {
		timing.addDelivery(time.Since(packet.Time))
		p.receivedBytes.Add(int64(len(packet.Data)))
		_, _ = p.device.Write(packet.Data) // A failed write is a lost packet.
	})
	go p.readDevice()
}

func (p *port) readDevice() {
	buffer := make([]byte, maxPacketSize)
	for {
		size, err := p.device.Read(buffer)
		if err != nil {
			return
		}
		if packet, ok := parsePacket(bytes.Clone(buffer[:size])); ok && !packet.Destination.Addr().IsMulticast() {
			p.sentBytes.Add(int64(size))
			packet.Time, packet.IsOutbound = time.Now(), true
			p.up.send(packet)
		}
	}
}

func (p *port) setLink(link Link) {
	p.up.configure(link, link.Up)
	p.down.configure(link, link.Down)
}

func (p *port) addFilter(filter Filter) (remove func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.filters = append(p.filters, &filter)
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.filters = slices.DeleteFunc(p.filters, func(other *Filter) bool { return other == &filter })
	}
}

func (p *port) applyFilters(packet *Packet) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, filter := range p.filters {
		if !(*filter)(packet) {
			return false
		}
	}
	return true
}

func (p *port) close() {
	close(p.done)
	_ = p.device.Close()
}
