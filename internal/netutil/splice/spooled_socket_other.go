//go:build !linux

package splice

import "pathfrost.org/pathfrost/internal/netutil/splice/tuning"

// newSpooledSocket returns kernel, because only Linux can limit a receive window.
func newSpooledSocket(kernel *kernelSocket, _ *PipeEnd, _ *tuning.SpoolAccount) Socket { return kernel }
