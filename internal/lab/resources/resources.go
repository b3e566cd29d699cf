// Package resources reads the CPU and memory use of processes and of the host from procfs.
package resources

import "github.com/prometheus/procfs"

// Process is what one process has used.
type Process struct {
	CPUSeconds    float64
	ResidentBytes int64
}

// ReadProcess fails with os.ErrNotExist if the process has exited.
func ReadProcess(pid int) (Process, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return Process{}, err
	}
	status, err := process.Stat()
	return Process{status.CPUTime(), int64(status.ResidentMemory())}, err
}

// HostCPU is the time of all cores together since boot.
type HostCPU struct {
	// SecondsByState has the keys user, kernel, disk_wait, stolen and idle.
	SecondsByState            map[string]float64
	IdleSeconds, TotalSeconds float64
}

// ReadHostCPU returns zeros if /proc/stat is unreadable.
func ReadHostCPU() HostCPU {
	filesystem, _ := procfs.NewDefaultFS()
	statistics, _ := filesystem.Stat()
	cpu := statistics.CPUTotal
	times := HostCPU{IdleSeconds: cpu.Idle + cpu.Iowait, SecondsByState: map[string]float64{
		"user": cpu.User + cpu.Nice, "kernel": cpu.System + cpu.IRQ + cpu.SoftIRQ, "disk_wait": cpu.Iowait, "stolen": cpu.Steal, "idle": cpu.Idle,
	}}
	for _, seconds := range times.SecondsByState {
		times.TotalSeconds += seconds
	}
	return times
}

// GetPercentSince returns the mean load since previous, and false if no time was accounted.
func (c HostCPU) GetPercentSince(previous HostCPU) (percent float64, isValid bool) {
	elapsedSeconds := c.TotalSeconds - previous.TotalSeconds
	return 100 * (1 - (c.IdleSeconds-previous.IdleSeconds)/elapsedSeconds), elapsedSeconds > 0
}
