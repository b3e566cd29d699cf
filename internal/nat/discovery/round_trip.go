package discovery

import (
	"context"
	"net/netip"
	"time"
)

const (
	// maxRoundTrip is the longest round trip at which STUN works.
	maxRoundTrip = 5 * time.Second
	// timeoutRoundTrips leaves time for retransmissions and a growing queue.
	timeoutRoundTrips = 3
)

// GetRoundTrip returns the round trip to the STUN servers, or 0 before the first response.
func (d *Discoverer) GetRoundTrip() time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.roundTrip
}

// scaleTimeout returns minTimeout, or more on a link with a long round trip.
func (d *Discoverer) scaleTimeout(minTimeout time.Duration) time.Duration {
	return max(minTimeout, timeoutRoundTrips*d.GetRoundTrip())
}

// recordResponseTime takes the duration of a transaction with server. A lost packet makes it longer than
// the round trip, so the lesser of two counts, unless the earlier one has proved too short.
func (d *Discoverer) recordResponseTime(server netip.AddrPort, duration time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	previous := d.roundTrip
	d.roundTrip = min(duration, maxRoundTrip)
	if d.lastResponseTime > 0 && !d.isSTUNFailing {
		d.roundTrip = min(d.roundTrip, d.lastResponseTime)
	}
	d.lastResponseTime = duration
	if d.roundTrip > previous && timeoutRoundTrips*d.roundTrip > gatherTimeout {
		select {
		case d.slowServers <- slowResponse{server, previous}:
		default: // A measurement is already pending.
		}
	}
}

// verifyRoundTrips measures again after each increase that extends gatherTimeout, until ctx ends.
// Retransmissions share a transaction ID, as in a browser, so a transaction that spans the end of an
// outage looks like one on a slow link. Only a transaction that starts after it tells them apart.
func (d *Discoverer) verifyRoundTrips(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case slow := <-d.slowServers:
			d.measureRoundTrip(ctx, slow)
		}
	}
}

// slowResponse has raised the round trip from previousRoundTrip.
type slowResponse struct {
	server            netip.AddrPort
	previousRoundTrip time.Duration
}

// measureRoundTrip lowers the round trip if the server responds within it, and keeps it after a later response.
// Without any, the link has failed again and the value is unconfirmed, so the previous one applies.
func (d *Discoverer) measureRoundTrip(ctx context.Context, slow slowResponse) {
	socket, err := d.OpenSocket()
	if err != nil {
		return
	}
	defer socket.Close()
	unconfirmed := d.GetRoundTrip()
	ctx, cancel := context.WithTimeout(ctx, 2*unconfirmed)
	defer cancel()
	_, err = d.requestBinding(ctx, socket, slow.server) // It records the response time.
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err != nil && d.roundTrip == unconfirmed {
		d.roundTrip = slow.previousRoundTrip
	}
}
