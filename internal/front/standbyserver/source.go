package standbyserver

import (
	"crypto/hmac"
	"crypto/sha256"
	"net/netip"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/netpolicy"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
)

// sourceKey is random, and exists only in this process.
type sourceKey [32]byte

// hashSource returns zero for an address that is not public.
func (k *sourceKey) hashSource(source netip.Addr, now time.Time) standby.SourceHash {
	if !netpolicy.IsPublic(source) {
		return standby.SourceHash{}
	}
	mac := hmac.New(sha256.New, k[:])
	mac.Write(netpolicy.GetPrefix(netpolicy.Normalize(source)).AppendTo(now.UTC().AppendFormat(nil, time.DateOnly)))
	return standby.SourceHash(mac.Sum(nil))
}
