package exit

import "net/netip"

// SetRules replaces Config.AllowedPrefixes, Config.DeniedPorts and the deny list in one
// step, and resets the open connections that are then denied.
func (e *Exit) SetRules(allowedPrefixes []netip.Prefix, deniedPorts []uint16, denyList *DenyList) {
	e.updatePolicy(func(next *policy) {
		next.allowedPrefixes, next.deniedPorts, next.denyList = allowedPrefixes, deniedPorts, denyList
	})
}
