package scale

import (
	"cmp"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"time"
)

const (
	// loggedIncidentCount is for each figure on each host.
	loggedIncidentCount = 5
	// incidentLeadTime covers the matches that a user lost before an incident.
	incidentLeadTime = 40 * time.Second
	// payloadSeconds is how many seconds of payload are logged before an incident's start, and after it.
	payloadSeconds = 10
)

// incident is a period in which a user's traffic waited.
type incident struct {
	user    *user
	start   time.Time
	seconds float64
}

// logWorstIncidents logs the evidence for the tail of each figure.
func (h *host) logWorstIncidents(incidentsByFigure map[string][]incident) {
	for figure, incidents := range incidentsByFigure {
		slices.SortFunc(incidents, func(a, b incident) int { return cmp.Compare(b.seconds, a.seconds) })
		for _, worst := range incidents[:min(len(incidents), loggedIncidentCount)] {
			h.logIncident(figure, worst)
		}
	}
}

// logIncident logs the user's offers, matches, paths and sessions around the incident.
func (h *host) logIncident(message string, i incident) {
	var timeline []string
	for _, event := range i.user.log.listEvents() {
		if offset := event.Time.Sub(i.start); event.TotalBytes == 0 && offset > -incidentLeadTime && offset.Seconds() < i.seconds+1 {
			text := fmt.Sprintf("%.2f %s %.4s %.4s %s %s %s %s %s", offset.Seconds(), event.Message, event.Offer, event.Match, event.Kind, event.Class, event.Owner, event.Stage, event.Reason)
			if event.IsTCP {
				text += " tcp"
			}
			timeline = append(timeline, strings.Join(strings.Fields(text), " "))
		}
	}
	slog.Info(message, "seconds", fmt.Sprintf("%.2f", i.seconds), "client", i.user.name, "nat", i.user.network.nat.String(),
		"start", i.start.Sub(h.Start).Round(time.Millisecond), "payload_bytes_by_second", i.listPayloadBytes(), "timeline", strings.Join(timeline, "; "))
}

// listPayloadBytes returns the bytes delivered in each second before the incident's start, and after it.
func (i incident) listPayloadBytes() (byteCounts [2][payloadSeconds]int64) {
	for _, stream := range i.user.streams {
		for _, delivery := range slices.Concat(stream.Up.Deliveries, stream.Down.Deliveries) {
			if offset := delivery.Time.Sub(i.start).Seconds(); math.Abs(offset) < payloadSeconds {
				second := int(offset + payloadSeconds)
				byteCounts[second/payloadSeconds][second%payloadSeconds] += delivery.ByteCount
			}
		}
	}
	return byteCounts
}
