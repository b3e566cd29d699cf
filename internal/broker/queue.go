package broker

import (
	"time"

	"pathfrost.org/pathfrost/internal/broker/matching"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/queuestatus"
)

func (b *Broker) getQueueStatus(report queuestatus.Report) queuestatus.Status {
	b.lock()
	status := b.engine.GetQueueStatus(report, time.Now().UnixMilli())
	b.unlock()
	status.Key = b.getKeys().tokens.PassKey.DeriveQueueKey()
	return status
}

// findPosition returns the position that the offer's queue ticket or wait ticket proves, or the zero value.
func (k *keyring) findPosition(envelope *signaling.Envelope, request *signaling.OfferRequest, now time.Time) matching.WaitTicket {
	if request.GetRank() == signaling.RankNew && envelope.IsDeferrable() {
		key := k.tokens.PassKey.DeriveQueueKey()
		if ticket, found := key.FindTicket(envelope, now); found {
			return matching.WaitTicket{ID: ticket.ID, ArrivalTime: ticket.ArrivalTime.UnixMilli()}
		}
	}
	return k.openWaitTicket(request.WaitTicket, request.GetRank(), now)
}
