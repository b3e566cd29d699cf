package budget

import "time"

// replacementLifetime is how long a prefix keeps its unused replacements, and the least time between two from one flow.
const replacementLifetime = 30 * time.Second

// GrantReplacement records that the flow's bridge has stopped answering. If the flow is established, its prefix may then
// open one new session under the limits on rate for existing ones. The users of a lost bridge all need that at once.
func (f *Flow) GrantReplacement(now time.Time) {
	if !f.isEstablished || now.Before(f.nextReplacementTime) {
		return
	}
	if !f.prefix.hasReplacement(now) {
		f.prefix.replacementCount = 0
	}
	f.nextReplacementTime = now.Add(replacementLifetime)
	f.prefix.replacementCount++
	f.prefix.replacementExpiryTime = f.nextReplacementTime
}

// HasReplacement reports whether the next new session of the prefix counts as a replacement.
func (b *Budget) HasReplacement(key PrefixKey, now time.Time) bool {
	source := b.prefixes[key]
	return source != nil && source.hasReplacement(now)
}

func (p *prefix) hasReplacement(now time.Time) bool {
	return p.replacementCount > 0 && now.Before(p.replacementExpiryTime)
}
