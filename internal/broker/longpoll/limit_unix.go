//go:build unix

package longpoll

import "syscall"

const (
	// reservedDescriptors covers node-to-node links, metrics and files.
	reservedDescriptors = 768
	// maxConnectionLimit applies where the open-file limit is unlimited.
	maxConnectionLimit = 1 << 20
)

func getConnectionLimit() int {
	limit := syscall.Rlimit{Cur: maxConnectionLimit}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for an invalid resource.
	descriptorCount := int(min(limit.Cur, maxConnectionLimit))
	return descriptorCount - min(reservedDescriptors, descriptorCount/4)
}
