package report

import (
	"runtime"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/lab/resources"
)

// cpuSampleInterval is long enough for tick-based accounting to be accurate.
const cpuSampleInterval = 2 * time.Second

// CPUMonitor samples the load of the whole host, because above about 80% the
// emulated links add delay of their own.
type CPUMonitor struct {
	stop    chan struct{}
	samples chan []Point
}

// NewCPUMonitor starts sampling. Call Stop once.
func NewCPUMonitor() *CPUMonitor {
	monitor := &CPUMonitor{stop: make(chan struct{}), samples: make(chan []Point)}
	go func() {
		var points []Point
		start := time.Now()
		previous := resources.ReadHostCPU()
		for isStopped := false; !isStopped; {
			select {
			case <-monitor.stop:
				isStopped = true
			case <-time.After(cpuSampleInterval):
			}
			current := resources.ReadHostCPU()
			if percent, isValid := current.GetPercentSince(previous); isValid && (!isStopped || len(points) == 0) {
				points = append(points, Point{time.Since(start).Seconds(), percent})
			}
			previous = current
		}
		monitor.samples <- points
	}()
	return monitor
}

// Stop adds host.cores, host.cpu_mean_percent, host.cpu_peak_percent and a chart to report.
func (m *CPUMonitor) Stop(report *Report) {
	close(m.stop)
	points := <-m.samples
	report.Set("host.cores", float64(runtime.NumCPU()))
	if len(points) == 0 {
		return
	}
	var loads []float64
	for _, point := range points {
		loads = append(loads, point[1])
		report.Add("host.cpu_mean_percent", point[1]/float64(len(points)))
	}
	report.Set("host.cpu_peak_percent", slices.Max(loads))
	report.Summary = append(report.Summary, "host.cpu_mean_percent", "host.cpu_peak_percent")
	report.Charts = append(report.Charts, Chart{Title: "Host CPU load", XLabel: "seconds", YLabel: "percent", Series: []Series{{"all cores", points}}})
}
