package operator

import (
	"fmt"
	"io"
)

// TCPStatus counts the open relays that accept TCP, and the clients without UDP that lack one.
type TCPStatus struct {
	Relays         float64 `json:"relays"`
	Slots          float64 `json:"slots"`
	FreeSlots      float64 `json:"free_slots"`
	WaitingClients float64 `json:"waiting_clients"`
	// Matches are those made over TCP.
	Matches Counter `json:"matches"`
}

func summarizeTCP(readings []reading, all reading) TCPStatus {
	status := TCPStatus{
		Relays: all.totals.selectMetric("broker_tcp_relays").sum(), Slots: all.totals.selectMetric("broker_tcp_slots").sum(),
		FreeSlots: all.totals.selectMetric("broker_tcp_free_slots").sum(), Matches: all.selectMetric("broker_methods_total").sumBy("method")["tcp"],
	}
	// Every broker counts all waiting clients.
	for _, own := range readings {
		status.WaitingClients = max(status.WaitingClients, own.totals.selectMetric("broker_tcp_waiting_clients").sum())
	}
	return status
}

// writeRow adds a row to the table of relay classes, and the shortfall if there is one.
func (s TCPStatus) writeRow(table io.Writer) {
	fmt.Fprintf(table, "open, with TCP\t%.0f\t%.0f\t%.0f\n", s.Relays, s.Slots, s.FreeSlots)
	if s.WaitingClients > 0 {
		fmt.Fprintf(table, "\n%.0f clients without UDP wait for a slot. They need more native relays with a public or forwarded TCP port.\n", s.WaitingClients)
	}
}
