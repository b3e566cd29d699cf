package rendezvous

import (
	"context"

	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/rtc"
)

// filterCandidates complements package rtc, which removes only private addresses.
func (d *Dialer) filterCandidates(descriptor carrier.Descriptor) carrier.Descriptor {
	return descriptor.FilterTestCandidates(d.config.AllowPrivate || d.config.Store.Current().IsTestNetwork)
}

func connectOffer(ctx context.Context, offer *rtc.Offer, answer carrier.Descriptor) (carrier.ClientConn, error) {
	ctx, cancel := context.WithTimeout(ctx, max(StageTimeout, offer.GetBurstDuration()+signaling.OverdueAge))
	defer cancel()
	return offer.Connect(ctx, answer)
}
