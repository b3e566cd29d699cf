package rendezvous

import (
	"context"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/rtc"
)

// Carrier is an open data channel to a relay.
type Carrier struct {
	*carrier.Conn
	hop dataChannel
}

// dataChannel is what a client's hop offers beyond carrier.MessageConn.
type dataChannel interface {
	Flush(ctx context.Context) error
	SetShaping(isEnabled bool)
	GetLoad() (capacity float64, queueDelay time.Duration)
}

// SetShaping says whether a bulk download is in progress, during which the relay's
// sender is kept from overflowing the link's queue.
func (c *Carrier) SetShaping(isEnabled bool) { c.hop.SetShaping(isEnabled) }

// GetLoad returns the download capacity in bytes per second, or 0 if it is not
// measured, and the last queueing delay between the client and the relay.
func (c *Carrier) GetLoad() (capacity float64, queueDelay time.Duration) { return c.hop.GetLoad() }

// IsAcknowledged reports whether the relay has received everything written. If a
// path is silent nevertheless, the fault is probably beyond the relay. One
// goroutine at a time may call it.
func (c *Carrier) IsAcknowledged() bool {
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	return c.hop.Flush(ended) == nil
}

// ConnectExtraCarrier opens another carrier through the relay of via.
func (d *Dialer) ConnectExtraCarrier(ctx context.Context, via *Carrier) (*Carrier, error) {
	requestContext, cancel := context.WithTimeout(ctx, StageTimeout)
	defer cancel()
	offer, err := rtc.NewOffer(requestContext, d.rtcConfig)
	if err != nil {
		return nil, err
	}
	answer, err := via.RequestExtraCarrier(requestContext, d.filterCandidates(offer.Descriptor()))
	if err != nil {
		_ = offer.Close()
		return nil, err
	}
	return connectOffer(ctx, offer, d.filterCandidates(answer))
}

// filterCandidates complements package rtc, which removes only private addresses.
func (d *Dialer) filterCandidates(descriptor carrier.Descriptor) carrier.Descriptor {
	return descriptor.FilterTestCandidates(d.config.AllowPrivate || d.config.Store.Current().IsTestNetwork)
}

func connectOffer(ctx context.Context, offer *rtc.Offer, answer carrier.Descriptor) (*Carrier, error) {
	ctx, cancel := context.WithTimeout(ctx, max(StageTimeout, offer.GetBurstDuration()+signaling.OverdueAge))
	defer cancel()
	hop, err := offer.Connect(ctx, answer)
	if err != nil {
		return nil, err
	}
	return &Carrier{carrier.NewConn(hop, carrier.Options{IsClient: true}), hop.(dataChannel)}, nil
}
