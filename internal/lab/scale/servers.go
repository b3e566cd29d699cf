package scale

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"pathfrost.org/pathfrost/internal/lab/process"
	"pathfrost.org/pathfrost/internal/lab/resources"
)

// serverStopTimeout covers the bridges' short drain_timeout.
const serverStopTimeout = 5 * time.Second

// runServers runs this host's servers, injects their faults, and measures the
// cost of each process and of the host until the run ends.
func (h *host) runServers(ctx context.Context) error {
	var group process.Group
	defer group.Stop(serverStopTimeout)
	var monitors sync.WaitGroup
	defer monitors.Wait()
	hostRole := ""
	for _, entry := range []struct {
		role      string
		addresses []string
	}{
		{"probe", h.hosts.Probes}, {"front", h.hosts.Fronts}, {"broker", h.hosts.Brokers}, {"bridge", h.hosts.Bridges},
		{"relay", h.hosts.Relays}, {"client", h.hosts.Clients},
	} {
		for index, address := range entry.addresses {
			if address != h.Address {
				continue
			}
			hostRole = entry.role
			if entry.role == "relay" || entry.role == "client" {
				continue
			}
			child, err := h.startServer(&group, process.Entry{Role: entry.role, Name: fmt.Sprint(entry.role, "-", index+1)})
			if err != nil {
				return err
			}
			monitors.Go(func() { h.superviseServer(ctx, child) })
			monitors.Go(func() { h.measureProcess(ctx, child.Role, child.PID) })
		}
	}
	if hostRole == "" {
		return fmt.Errorf("address %s has no role in %s", h.Address, h.DeploymentDirectory)
	}
	if hostRole == "relay" || hostRole == "client" {
		monitors.Go(func() { h.measureProcess(ctx, hostRole, os.Getpid()) })
	}
	monitors.Go(func() { h.measureHost(ctx, hostRole) })
	h.waitUntil(ctx, h.plan.Duration+shutdownDelay)
	return ctx.Err()
}

func (h *host) startServer(group *process.Group, entry process.Entry) (*process.Process, error) {
	logFile, err := os.Create(filepath.Join(h.OutputDirectory, entry.Name+".log"))
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(h.Executable, entry.Role, "--config", h.deployment.GetConfigPath(entry.Name))
	command.Stderr = logFile
	return group.Start(entry, command, nil)
}

// superviseServer applies the server's fault, or reports an exit that no fault explains.
func (h *host) superviseServer(ctx context.Context, child *process.Process) {
	fault := Fault{At: h.plan.Duration}
	if index := slices.IndexFunc(h.plan.Faults, func(fault Fault) bool { return fault.Node == child.Name }); index >= 0 {
		fault = h.plan.Faults[index]
	}
	select {
	case <-ctx.Done():
	case <-child.Done():
		h.addFailure(fmt.Errorf("%s exited by itself: %w", child.Name, child.Wait()))
	case <-time.After(time.Until(h.Start.Add(fault.At))):
		switch fault.Action {
		case "kill":
			child.Signal(os.Kill)
		case "pause":
			child.Signal(process.Pause)
		}
	}
}

// forEachPhase calls measure at the start of the run, with no phase, and at the end of each phase.
func (h *host) forEachPhase(ctx context.Context, measure func(phase string, seconds float64)) {
	if h.waitUntil(ctx, h.plan.Phases[0].Start) {
		measure("", 0)
	}
	for index, phase := range h.plan.Phases {
		if end := h.plan.getPhaseEnd(index); h.waitUntil(ctx, end) {
			measure(phase.Name, (end - phase.Start).Seconds())
		}
	}
}

func (h *host) measureProcess(ctx context.Context, role string, pid int) {
	var previous resources.Process
	h.forEachPhase(ctx, func(phase string, seconds float64) {
		measured, err := procfs.NewProc(pid)
		if err != nil {
			return // A fault ended the process.
		}
		current, _ := resources.ReadProcess(pid)
		if descriptorCount, _ := measured.FileDescriptorsLen(); phase != "" {
			h.addTotal(phase+".cost."+role+".cores", (current.CPUSeconds-previous.CPUSeconds)/seconds)
			h.addTotal(phase+".cost."+role+".memory_gib", float64(current.ResidentBytes)/(1<<30))
			h.addTotal(phase+".cost."+role+".descriptors", float64(descriptorCount))
		}
		previous = current
	})
}

// measureHost records the CPU load, and the traffic of the busiest interface.
func (h *host) measureHost(ctx context.Context, role string) {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		h.addFailure(err)
		return
	}
	var previousCPU resources.HostCPU
	var previousDevices procfs.NetDev
	h.forEachPhase(ctx, func(phase string, seconds float64) {
		cpu := resources.ReadHostCPU()
		devices, _ := system.NetDev()
		if phase != "" {
			if percent, isValid := cpu.GetPercentSince(previousCPU); isValid {
				h.addSample(phase+".host."+role+".cpu", "percent", percent)
			}
			var sentBytes uint64
			for name, device := range devices {
				sentBytes = max(sentBytes, device.TxBytes-previousDevices[name].TxBytes)
			}
			h.addTotal(phase+".host."+role+".sent_mbit", 8*float64(sentBytes)/seconds/1e6)
		}
		previousCPU, previousDevices = cpu, devices
	})
}
