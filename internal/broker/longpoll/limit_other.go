//go:build !unix

package longpoll

// getConnectionLimit is the number of ephemeral ports of one front, since this
// platform has no open-file limit.
func getConnectionLimit() int { return 1 << 16 }
