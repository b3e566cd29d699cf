package rendezvous

import (
	"context"

	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/rtc"
)

// Carrier is an open data channel to a relay.
type Carrier struct{ carrier.ClientConn }

// filterCandidates complements package rtc, which removes only private addresses.
func (d *Dialer) filterCandidates(descriptor carrier.Descriptor) carrier.Descriptor {
	return descriptor.FilterTestCandidates(d.config.AllowPrivate || d.config.Store.Current().IsTestNetwork)
}

func connectOffer(ctx context.Context, offer *rtc.Offer, answer carrier.Descriptor) (*Carrier, error) {
	ctx, cancel := context.WithTimeout(ctx, max(StageTimeout, offer.GetBurstDuration()+signaling.OverdueAge))
	defer cancel()
	conn, err := offer.Connect(ctx, answer)
	if err != nil {
		return nil, err
	}
	return &Carrier{conn}, nil
}
