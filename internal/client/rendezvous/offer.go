package rendezvous

import (
	"context"
	"net"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/guess"
	"pathfrost.org/pathfrost/internal/transport/carrier/ice"
	"pathfrost.org/pathfrost/internal/transport/carrier/rtc"
)

// gatheredOffer is an offer with the time at which its NAT mapping was created.
type gatheredOffer struct {
	*rtc.Offer
	gatherTime time.Time
}

// PrepareOffer gathers an offer and connects to a front, which saves the next
// RequestMatch those round trips if it comes within offerTimeout.
func (d *Dialer) PrepareOffer(ctx context.Context) {
	if offer, err := d.gatherOffer(ctx); err == nil {
		d.replacePreparedOffer(offer)
	}
	if d.config.Transport == nil {
		_ = d.fronts.Preconnect(ctx) // SendOffer reports any failure.
	}
}

// HandleNetworkChange has Run do at once what it does when it detects another network.
func (d *Dialer) HandleNetworkChange() { d.rtcConfig.Discovery.HandleNetworkChange() }

func (d *Dialer) replacePreparedOffer(offer *gatheredOffer) {
	if previous := d.preparedOffer.Swap(offer); previous != nil {
		_ = previous.Close() // It never fails before Connect.
	}
}

// takeOffer returns the prepared offer if it is usable, or else a new one.
func (d *Dialer) takeOffer(ctx context.Context) (*gatheredOffer, error) {
	if offer := d.preparedOffer.Swap(nil); offer != nil {
		if offer.HasMapping() && time.Since(offer.gatherTime) < offerTimeout {
			return offer, nil
		}
		_ = offer.Close()
	}
	return d.gatherOffer(ctx)
}

func (d *Dialer) gatherOffer(ctx context.Context) (*gatheredOffer, error) {
	gatherTime := time.Now()
	offer, err := rtc.NewOffer(ctx, d.rtcConfig)
	if err != nil {
		return nil, err
	}
	return &gatheredOffer{offer, gatherTime}, nil
}

// prepareGuesses returns nil unless the client is symmetric and its ports can be guessed.
func (d *Dialer) prepareGuesses(ctx context.Context, offer *gatheredOffer, isSpare bool) *guess.Attempt {
	if d.GetClass() != nat.Symmetric {
		return nil
	}
	mapped, _ := offer.GetMappings()
	return d.guesser.Prepare(ctx, guess.Sample{Address: mapped, Time: offer.gatherTime}, isSpare)
}

// scheduleBurst makes Connect open the mappings of attempt, if the relay will guess them.
func (m *Match) scheduleBurst(client, relay nat.Profile, attempt *guess.Attempt) {
	d := m.dialer
	if attempt == nil || !nat.ShouldGuess(client, relay) || !d.guesser.StartBurst() {
		return
	}
	m.ExtraSetupTime = attempt.ExpectedDuration
	m.offer.ScheduleBurst(ice.Burst{
		OpenSocket: d.rtcConfig.Discovery.OpenSocket, MappingCount: attempt.MappingCount,
		ResendDelay: attempt.ExpectedDuration, Duration: attempt.GetMaxDuration(),
	})
	d.config.Logger.Debug("burst_started", "match", m.ID.String(), "allocation", attempt.Allocation.String(), "mappings", attempt.MappingCount)
}

func (m *Match) recordBurstOutcome(isConnected bool) {
	if m.ExtraSetupTime > 0 {
		m.dialer.guesser.RecordOutcome(isConnected)
	}
}

// Unwrap lets stunsocket set the TTL of the system's socket.
func (c meteredPacketConn) Unwrap() net.PacketConn { return c.PacketConn }
