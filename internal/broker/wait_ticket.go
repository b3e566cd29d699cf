package broker

import (
	"encoding/binary"
	"time"

	"pathfrost.org/pathfrost/internal/broker/matching"
	"pathfrost.org/pathfrost/internal/signaling"
)

// sealWaitTicket returns a ticket that is good for offers of rank, for matching.WaitTicketLifetime.
func (k *keyring) sealWaitTicket(ticket matching.WaitTicket, rank signaling.Rank, now time.Time) []byte {
	plaintext := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 32), ticket.ID), uint64(ticket.ArrivalTime))
	plaintext = binary.BigEndian.AppendUint32(append(plaintext, ticket.MatchCount), uint32(now.Unix()))
	return k.waitTickets.Seal(nil, plaintext, []byte{uint8(rank)})
}

// openWaitTicket returns the zero ticket unless sealed is valid for rank at now.
func (k *keyring) openWaitTicket(sealed []byte, rank signaling.Rank, now time.Time) matching.WaitTicket {
	plaintext, _ := k.waitTickets.Open(nil, sealed, []byte{uint8(rank)}) // A failure leaves the decoder empty.
	d := signaling.NewDecoder(plaintext)
	ticket := matching.WaitTicket{ID: d.ReadUint64(), ArrivalTime: min(int64(d.ReadUint64()), now.UnixMilli()), MatchCount: d.ReadUint8()}
	if issuedAt := time.Unix(int64(d.ReadUint32()), 0); !d.IsValid() || now.Sub(issuedAt).Abs() > matching.WaitTicketLifetime {
		return matching.WaitTicket{}
	}
	return ticket
}
