// Package splitmix has the hash by which all broker nodes agree on rankings and subsets.
package splitmix

// MixBits is the finalizer of SplitMix64. It suits values that are already random or secret.
func MixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
