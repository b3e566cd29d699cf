package network

import "time"

// Region is a part of the public segment. It must not change once a host is in it.
type Region struct {
	Name string
	// Delays has the one-way delay to other regions, by name. An absent one is 0.
	Delays map[string]time.Duration
}

// SetRegion moves the host, with any CGNAT that it shares, to region. A host in none is near every other.
func (h *Host) SetRegion(region *Region) {
	if h.config.CGNAT != nil {
		h = h.config.CGNAT.router
	}
	h.ports[0].region.Store(region)
}

// receivePacket passes f to the port's filters and link, after the delay from the region of source.
func (p *port) receivePacket(source *port, f *flight) {
	from, to := source.region.Load(), p.region.Load()
	if from == nil || to == nil || from.Delays[to.Name] == 0 {
		p.transit.deliver(f)
		return
	}
	// The shaper is bypassed: it keeps packets in order, so a distant source would delay a near one.
	f.line, f.Time = &p.transit, f.Time.Add(from.Delays[to.Name])
	p.transit.flightCount.Add(1)
	p.transit.worker.schedule(f)
}
