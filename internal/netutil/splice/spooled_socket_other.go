//go:build !linux && !darwin && !windows

package splice

import "pathfrost.org/pathfrost/internal/netutil/splice/tuning"

// newSpooledSocket returns kernel, because tryReadSocket is not implemented for this system.
func newSpooledSocket(kernel *kernelSocket, _ *PipeEnd, _ *tuning.SpoolAccount) Socket { return kernel }
