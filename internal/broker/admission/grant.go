package admission

import (
	"cmp"
	"time"

	"pathfrost.org/pathfrost/internal/broker/timing"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/token"
)

const (
	// maxTicketUses covers the retries of one offer and their duplicates.
	maxTicketUses = 6
	// maxSpentTickets bounds one generation of the single-use record to 24 MB:
	// half an hour of steady load. The rate limit per session covers older tickets.
	maxSpentTickets = 1 << 19
	// PrefixDisclosureInterval is how often a prefix learns one relay of the whole pool
	// after Config.DisclosureBurst.
	PrefixDisclosureInterval = 10 * time.Second
	// SessionDisclosureBurst and sessionDisclosureInterval are the same for a session.
	SessionDisclosureBurst    = 48
	sessionDisclosureInterval = 15 * time.Second
)

// spentTicket binds a resume ticket to the first offer that used it.
type spentTicket struct {
	offerKey uint32
	useCount uint8
}

// Grant is what an opened offer is entitled to.
type Grant struct {
	Kind signaling.Kind
	// Ticket is the offer's resume ticket if HasTicket.
	HasTicket bool
	Ticket    token.Ticket
	// IsDisclosureLimited means that a disclosure budget is spent.
	IsDisclosureLimited bool
	// SessionKey is that of the session which carried the offer, else that of Ticket, else 0.
	SessionKey uint64

	// chargedPrefix is not 0 if one relay has been charged in advance.
	chargedPrefix uint64
	// nodeCount scales each charge, since a client's offers are spread over all nodes.
	nodeCount int
}

// GrantOffer spends the job's ticket and charges the disclosure budgets. A ticket
// is good for one offer; without one, a resume counts as a new session.
func (c *Controller) GrantOffer(j *Job, kind signaling.Kind, nodeCount int, now timing.Instant) Grant {
	g := Grant{Kind: kind, Ticket: j.ticket, SessionKey: j.SessionKey, nodeCount: nodeCount}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if j.ticketKey != 0 {
		offerKey := uint32(j.Tag)
		spent, found := c.spentTickets.Get(j.ticketKey, now)
		g.HasTicket = !found || spent.offerKey == offerKey
		if g.HasTicket {
			spent = spentTicket{offerKey, min(spent.useCount+1, maxTicketUses)}
		} else {
			spent.useCount = maxTicketUses
		}
		c.spentTickets.Put(j.ticketKey, spent, now)
	}
	if g.HasTicket {
		g.SessionKey = cmp.Or(g.SessionKey, g.Ticket.Session)
	}
	if g.Kind == signaling.KindResume && (!g.HasTicket || j.Priority != PriorityResume) {
		g.Kind = signaling.KindNew
	}
	if j.PrefixKey == 0 {
		return g
	}
	trustKey := GetTrustKey(j.PrefixKey)
	g.IsDisclosureLimited = !c.prefixDisclosures.HasToken(trustKey, now) || (g.SessionKey != 0 && !c.sessionDisclosures.HasToken(g.SessionKey, now))
	if !g.IsDisclosureLimited {
		g.chargedPrefix = trustKey
		c.chargeDisclosure(g, 1, now)
	}
	return g
}

// SettleDisclosure corrects the advance charge to the relays that got the offer.
func (c *Controller) SettleDisclosure(g Grant, disclosedCount int, now timing.Instant) {
	if g.chargedPrefix != 0 && disclosedCount != 1 {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.chargeDisclosure(g, disclosedCount-1, now)
	}
}

func (c *Controller) chargeDisclosure(g Grant, relayCount int, now timing.Instant) {
	c.prefixDisclosures.ChargeTokens(g.chargedPrefix, relayCount*g.nodeCount, now)
	if g.SessionKey != 0 {
		c.sessionDisclosures.ChargeTokens(g.SessionKey, relayCount*g.nodeCount, now)
	}
}
