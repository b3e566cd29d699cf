package scale

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"pathfrost.org/pathfrost/internal/bridge"
	"pathfrost.org/pathfrost/internal/lab/launcher"
	"pathfrost.org/pathfrost/internal/lab/process"
	"pathfrost.org/pathfrost/internal/lab/resources"
	"pathfrost.org/pathfrost/internal/lab/scenario"
)

// serverStopTimeout covers the bridges' short drain_timeout.
const serverStopTimeout = 5 * time.Second

// runServers runs this host's servers, injects their faults, and measures the
// cost of each process and of the host until the run ends.
func (h *host) runServers(ctx context.Context) error {
	cluster := &launcher.Cluster{Binary: h.Executable, LogDirectory: h.OutputDirectory}
	defer cluster.Stop(serverStopTimeout)
	var hostRole scenario.Role
	var monitors errgroup.Group
	for _, role := range []scenario.Role{scenario.Probe, scenario.Front, scenario.Broker, scenario.Bridge, scenario.Relay, scenario.Client} {
		for index, address := range h.hosts.listAddresses(role) {
			if address != h.Address {
				continue
			}
			hostRole = role
			if isServerTarget(string(role)) {
				name := scenario.GetNodeName(string(role), index)
				s := &server{cluster: cluster, node: launcher.NewNode(string(role), name, h.deployment.GetConfigPath(name))}
				if role == scenario.Bridge {
					s.node.BridgeStateDirectory = filepath.Dir(h.deployment.GetConfigPath(name))
				}
				if err := s.start(); err != nil {
					return err
				}
				monitors.Go(func() error { return h.superviseServer(ctx, s) })
				monitors.Go(func() error { return h.measureProcess(ctx, role, func() int { return s.child.Load().PID }) })
			}
		}
	}
	if hostRole == "" {
		return fmt.Errorf("address %s has no role in %s", h.Address, h.DeploymentDirectory)
	} else if !isServerTarget(string(hostRole)) {
		monitors.Go(func() error { return h.measureProcess(ctx, hostRole, os.Getpid) })
	}
	monitors.Go(func() error { return h.measureHost(ctx, string(hostRole)) })
	monitors.Go(func() error { return h.measureNetwork(ctx, hostRole) })
	if err := monitors.Wait(); err != nil {
		h.addFailure(err)
	}
	h.waitUntil(ctx, h.plan.Duration+shutdownDelay)
	return ctx.Err()
}

// server is a node whose process a fault may replace.
type server struct {
	cluster *launcher.Cluster
	node    launcher.Node
	child   atomic.Pointer[process.Process]
}

func (s *server) start() error {
	child, err := s.cluster.StartNode(s.node)
	if err == nil {
		s.child.Store(child)
	}
	return err
}

// superviseServer applies the server's faults, and reports an exit that none of them explains.
func (h *host) superviseServer(ctx context.Context, s *server) error {
	faults := slices.DeleteFunc(slices.Clone(h.serverEvents), func(f fault) bool { return f.node != s.node.Name || f.at >= h.plan.Duration })
	for _, f := range append(faults, fault{at: h.plan.Duration}) {
		child := s.child.Load()
		select {
		case <-ctx.Done():
			return nil
		case <-child.Done():
			return s.cluster.DescribeExit(child)
		case <-time.After(time.Until(h.Start.Add(f.at))):
		}
		if f.action == scenario.Upgrade {
			if err := s.upgradeBridge(ctx); err != nil {
				return err
			}
			h.addTotal("bridges.upgraded", 1)
			continue
		}
		if signal := map[scenario.Action]os.Signal{scenario.Close: syscall.SIGTERM, scenario.Kill: os.Kill, scenario.Freeze: syscall.SIGSTOP}[f.action]; signal != nil {
			child.Signal(signal)
		}
		if f.duration == 0 || f.action == scenario.External || !h.waitUntil(ctx, f.at+f.duration) {
			return nil
		} else if f.action == scenario.Freeze {
			child.Signal(syscall.SIGCONT)
			continue
		}
		child.Stop(0)
		if err := s.start(); err != nil {
			return err
		}
	}
	return nil
}

// upgradeBridge returns once the bridge has a new process.
func (s *server) upgradeBridge(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, launcher.StartTimeout)
	defer cancel()
	if _, err := bridge.RequestUpgrade(ctx, s.node.BridgeStateDirectory); err != nil {
		return fmt.Errorf("upgrade %s: %w", s.node.Name, err)
	}
	return nil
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

func (h *host) measureProcess(ctx context.Context, nodeRole scenario.Role, getPID func() int) error {
	var previous resources.Process
	role, previousPID := string(nodeRole), getPID()
	h.forEachPhase(ctx, func(phase string, seconds float64) {
		pid := getPID()
		measured, err := procfs.NewProc(pid)
		if err != nil {
			return // A fault ended the process.
		}
		if pid != previousPID {
			previous, previousPID = resources.Process{}, pid
		}
		current, _ := resources.ReadProcess(pid)
		descriptorCount, _ := measured.FileDescriptorsLen()
		if phase != "" {
			h.addTotal(phase+".cost."+role+".cores", (current.CPUSeconds-previous.CPUSeconds)/seconds)
			h.addTotal(phase+".cost."+role+".memory_gib", float64(current.ResidentBytes)/(1<<30))
			h.addTotal(phase+".cost."+role+".descriptors", float64(descriptorCount))
		}
		previous = current
	})
	return nil
}

// measureHost records the CPU load, and the traffic of the busiest interface.
func (h *host) measureHost(ctx context.Context, role string) error {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return err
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
			for state, stateSeconds := range cpu.SecondsByState {
				h.addFraction(phase+".host."+role+"."+state+"_share", stateSeconds-previousCPU.SecondsByState[state], cpu.TotalSeconds-previousCPU.TotalSeconds)
			}
			var sentBytes uint64
			for name, device := range devices {
				sentBytes = max(sentBytes, device.TxBytes-previousDevices[name].TxBytes)
			}
			h.addTotal(phase+".host."+role+".sent_mbit", 8*float64(sentBytes)/seconds/1e6)
		}
		previousCPU, previousDevices = cpu, devices
	})
	return nil
}
