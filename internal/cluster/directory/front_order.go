package directory

import (
	"cmp"
	"hash/maphash"
	"slices"
)

// ShuffleFronts returns fronts in an order that depends only on seed, so a new directory keeps the order of those that remain.
func ShuffleFronts(fronts []Front, seed maphash.Seed) []Front {
	return slices.SortedFunc(slices.Values(fronts), func(a, b Front) int {
		return cmp.Compare(maphash.String(seed, a.URL), maphash.String(seed, b.URL))
	})
}

// ListRelayFronts returns the fronts in the order of the browser relay that has seed. A deployment with more
// fronts than a link holds has too many relays for its first ones. The inherited fronts stay last.
func (d *Directory) ListRelayFronts(seed maphash.Seed) []Front {
	listedCount := len(d.Fronts) - d.InheritedFrontCount
	if listedCount <= MaxLinkFronts {
		return d.Fronts
	}
	return append(ShuffleFronts(d.Fronts[:listedCount], seed), d.Fronts[listedCount:]...)
}
