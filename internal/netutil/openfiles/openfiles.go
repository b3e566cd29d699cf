// Package openfiles tells a process how many descriptors it may use, so that it
// refuses work before they run out.
package openfiles

// maxLimit applies where the system sets no lower limit.
const maxLimit = 1 << 24

// GetLimit returns the soft open-file limit, which Go raises to the hard limit at start.
func GetLimit() int { return getSystemLimit() }
