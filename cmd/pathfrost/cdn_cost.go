package main

import (
	"fmt"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// estimatedPeerCount users or relays are online all the time. A user sends an offer every estimatedOfferInterval.
	estimatedPeerCount     = 10_000
	estimatedOfferInterval = 100 * time.Second
	billingPeriod          = 30 * 24 * time.Hour
)

// describeCDNCost returns what signaling can cost at each front behind a CDN, or "" if there is none.
func describeCDNCost(spec deployment.Spec) (text string) {
	formatCost := func(interval time.Duration) string {
		millionCount := float64(billingPeriod/interval) * estimatedPeerCount / 1e6
		return fmt.Sprintf("%.0f million requests a month, which is $%.0f", millionCount, millionCount*pricePerMillionRequests)
	}
	for _, node := range spec.Fronts {
		if node.OriginURL == "" {
			continue
		}
		text += fmt.Sprintf("  %s: %d users make about %s\n", node.Name, estimatedPeerCount, formatCost(estimatedOfferInterval))
		if node.RelayURL == "" {
			text += fmt.Sprintf("    and as many relays %s: set relay_url to a front without a CDN\n", formatCost(signaling.ShortPollHold))
		}
	}
	if text == "" {
		return ""
	}
	return fmt.Sprintf("A CDN may charge for signaling, which has no budget. At $%g per million requests:\n%s\n", pricePerMillionRequests, text)
}
