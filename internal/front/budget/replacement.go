package budget

import "time"

const (
	// replacementLifetime is how long a prefix keeps its unused replacements, and the least time between two from one flow.
	replacementLifetime = 30 * time.Second
	// These limit the replacements that are claimed, per second and at once. The burst is a third of a large front's users.
	claimRate, claimBurst = 10, 5000
)

// GrantReplacement records that the flow's bridge has stopped answering. If the flow is established, its prefix may then
// open one new session outside the limits on rate and on unproven flows. The users of a lost bridge all need that at once.
func (f *Flow) GrantReplacement(now time.Time) {
	if !f.isEstablished || now.Before(f.nextReplacementTime) {
		return
	}
	f.nextReplacementTime = now.Add(replacementLifetime)
	f.prefix.addReplacement(now)
}

// ClaimReplacement is GrantReplacement for a client that had no flow, and names a bridge that has stopped answering.
// Nothing proves its session, so claims have a limit of their own, and count as new sessions of their prefix.
func (b *Budget) ClaimReplacement(key PrefixKey, now time.Time) {
	if source := b.getPrefix(key, now); !source.hasReplacement(now) && min(b.claims.refill(now), source.newSessions.refill(now)) >= 1 {
		b.claims.tokens--
		source.newSessions.tokens--
		source.addReplacement(now)
	}
}

func (p *prefix) addReplacement(now time.Time) {
	if !p.hasReplacement(now) {
		p.replacementCount = 0
	}
	p.replacementCount++
	p.replacementExpiryTime = now.Add(replacementLifetime)
}

// IsReplacement reports whether the flow was admitted as a replacement. Unlike other methods, it needs no lock.
func (f *Flow) IsReplacement() bool { return f.isReplacement }

// HasReplacement reports whether the next new session of the prefix counts as a replacement.
func (b *Budget) HasReplacement(key PrefixKey, now time.Time) bool {
	source := b.prefixes[key]
	return source != nil && source.hasReplacement(now)
}

func (p *prefix) hasReplacement(now time.Time) bool {
	return p.replacementCount > 0 && now.Before(p.replacementExpiryTime)
}
