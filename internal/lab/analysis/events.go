package analysis

import (
	"cmp"
	"time"

	"pathfrost.org/pathfrost/internal/lab/history"
	"pathfrost.org/pathfrost/internal/lab/scenario"
	"pathfrost.org/pathfrost/internal/nat"
)

// match joins what the broker, the relay and the client logged about one match ID.
type match struct {
	history.Match
	offer         string
	relay, client *Node
	// assignedAt and the classes are the broker's view.
	assignedAt              time.Time
	clientClass, relayClass string
	isTCP                   bool
	// These are the client's view; each is zero if it did not happen.
	accepted, attached, failed, released time.Time
	// closed is when the last path through the match closed.
	closed time.Time
}

func (m *match) isAttached(at time.Time) bool { return isWithin(at, m.attached, m.released) }

func fromMilliseconds(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * float64(time.Millisecond))
}

func (a *analyzer) joinMatches() {
	matchesByID := map[string]*match{}
	for _, node := range a.Nodes {
		for _, event := range node.Events {
			if event.Match == "" {
				continue
			}
			if matchesByID[event.Match] == nil {
				matchesByID[event.Match] = &match{Match: history.Match{ID: event.Match}}
				a.matches = append(a.matches, matchesByID[event.Match])
			}
			matchesByID[event.Match].applyEvent(node, event)
		}
	}
	for _, match := range a.matches {
		a.History.Matches = append(a.History.Matches, match.Match)
		if match.client != nil {
			a.matchesByClient[match.client.Name] = append(a.matchesByClient[match.client.Name], match)
		}
	}
}

func (m *match) applyEvent(node *Node, event Event) {
	m.PollAge = max(m.PollAge, fromMilliseconds(event.PollAgeMS))
	switch string(node.Role) + " " + event.Message {
	case "broker poll_handed_out":
		m.assignedAt, m.offer, m.clientClass, m.relayClass = event.Time, event.Offer, event.ClientClass, event.RelayClass
		m.isTCP = event.Method == nat.MethodTCP.String()
	case "relay match_started":
		m.relay, m.offer, m.Relay, m.Capacity, m.Start = node, event.Offer, node.Name, node.Capacity, event.Time
	case "relay match_ended":
		m.End = event.Time
	case "client offer_matched":
		m.client, m.accepted = node, event.Time
	case "client path_attached":
		m.client, m.attached = node, getEarliest(m.attached, event.Time)
		m.closed = time.Time{}
	case "client path_closed":
		m.closed = event.Time
	case "client match_failed":
		m.failed, m.released = event.Time, event.Time
	case "client match_ended":
		m.released = getEarliest(m.released, event.Time)
	}
}

// collectOffers fills History.Offers from the clients' logs.
func (a *analyzer) collectOffers() {
	// An expectation fails on a figure that is absent.
	for _, reason := range []string{"no_relay", "no_surplus", "no_answer"} {
		a.report.Add("offers.refused."+reason+".count", 0)
	}
	answersByOffer := map[string][]*match{}
	for _, match := range a.matches {
		if match.relay != nil {
			answersByOffer[match.offer] = append(answersByOffer[match.offer], match)
		}
	}
	for _, client := range a.nodesByRole[scenario.Client] {
		indexByID := map[string]int{}
		for _, event := range client.Events {
			if event.Message == "offer_sent" {
				indexByID[event.Offer] = len(a.History.Offers)
				a.History.Offers = append(a.History.Offers, history.Offer{ID: event.Offer, Client: client.Name, Start: event.Time, End: a.getEnd(client)})
				a.report.Add("offers.by_kind."+event.Kind+".count", 1)
				a.report.Add("offers.tcp.count", countIf(event.IsTCP))
				a.report.Add("offers.udp.count", countIf(!event.IsTCP))
			}
			if index, isKnown := indexByID[event.Offer]; isKnown {
				a.applyOfferEvent(&a.History.Offers[index], client, event)
			}
		}
	}
	for index := range a.History.Offers {
		offer := &a.History.Offers[index]
		for _, answer := range answersByOffer[offer.ID] {
			if !isWithin(cmp.Or(offer.OpenUntil, offer.End), answer.relay.Impaired, time.Time{}) {
				offer.Answered = getEarliest(offer.Answered, answer.Start)
			}
		}
	}
}

func (a *analyzer) applyOfferEvent(offer *history.Offer, client *Node, event Event) {
	switch event.Message {
	case "offer_matched":
		if offer.OpenUntil.IsZero() {
			offer.End, offer.Outcome = event.Time, history.Matched
		} else {
			offer.OpenUntil = event.Time
			a.report.Add("offers.late_answer.count", 1)
		}
	case "offer_refused":
		offer.End, offer.Outcome, offer.RetryAfter = event.Time, history.Refused, fromMilliseconds(event.RetryAfterMS)
		a.report.Add("offers.refused."+event.Reason+".count", 1)
	case "offer_failed":
		offer.End, offer.Outcome = event.Time, history.Failed
	case "offer_cancelled":
		offer.End = event.Time
	case "offer_kept_open":
		offer.OpenUntil = a.getEnd(client)
	case "offer_withdrawn":
		offer.OpenUntil = event.Time
	case "offer_closed":
		offer.OpenUntil, offer.IsClosed = event.Time, true
	}
}
