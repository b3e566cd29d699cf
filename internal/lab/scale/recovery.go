package scale

import (
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/lab/analysis"
)

// measureReplacement returns the steps from a loss to the next relay path, by name. The
// result is empty if no offer that was sent after the loss led to a path.
func measureReplacement(events []analysis.Event, loss time.Time) map[string]time.Duration {
	events = slices.DeleteFunc(slices.Clone(events), func(event analysis.Event) bool { return event.Time.Before(loss) })
	var firstOffer time.Time
	sendTimes, matchEvents := map[string]time.Time{}, map[string]analysis.Event{}
	for _, event := range events {
		switch event.Message {
		case "offer_sent":
			if len(sendTimes) == 0 {
				firstOffer = event.Time
			}
			sendTimes[event.Offer] = event.Time
		case "offer_matched":
			matchEvents[event.Match] = event
		case "path_attached":
			matched := matchEvents[event.Match]
			if sent, isSent := sendTimes[matched.Offer]; isSent {
				return map[string]time.Duration{
					"detection": firstOffer.Sub(loss), "failed_attempts": sent.Sub(firstOffer), "signaling": matched.Time.Sub(sent),
					"connection": event.Time.Sub(matched.Time), "total": event.Time.Sub(loss),
				}
			}
		}
	}
	return nil
}

// addStandbyShares records the standby's part of the user's bytes in each phase.
func (h *host) addStandbyShares(u *user) {
	var previous analysis.Event
	for _, event := range u.log.listEvents() {
		if event.Message == "session_bytes" {
			if event.TotalBytes < previous.TotalBytes {
				previous = analysis.Event{} // The user has restarted the client.
			}
			h.addFraction(h.findPhaseAt(event.Time)+".standby.byte_share", event.StandbyBytes-previous.StandbyBytes, event.TotalBytes-previous.TotalBytes)
			previous = event
		}
	}
}
