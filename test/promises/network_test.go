//go:build lab

package promises

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// startTimeout allows for a host that starts every scenario's network at once.
const startTimeout = 90 * time.Second

// namespace is an open network namespace. The zero value is the test's own.
type namespace struct{ file *os.File }

// run calls action on a thread inside the namespace. Sockets and child
// processes that action creates stay there.
func (n namespace) run(action func() error) error {
	if n.file == nil {
		return action()
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	original, err := os.Open("/proc/thread-self/ns/net")
	if err != nil {
		return err
	}
	defer original.Close()
	if err := enterNamespace(n.file); err != nil {
		return err
	}
	defer func() {
		if err := enterNamespace(original); err != nil {
			panic(err)
		}
	}()
	return action()
}

func enterNamespace(file *os.File) error {
	// Package syscall has no SYS_SETNS on amd64.
	number, isKnown := map[string]uintptr{"amd64": 308, "arm64": 268}[runtime.GOARCH]
	if !isKnown {
		return fmt.Errorf("the number of setns is unknown for GOARCH=%s", runtime.GOARCH)
	}
	if _, _, errno := syscall.RawSyscall(number, file.Fd(), syscall.CLONE_NEWNET, 0); errno != 0 {
		return fmt.Errorf("setns %s: %w", file.Name(), errno)
	}
	return nil
}

func (n namespace) dial(address string) (*net.TCPConn, error) {
	var conn net.Conn
	err := n.run(func() (err error) {
		conn, err = (&net.Dialer{Timeout: startTimeout, KeepAlive: -1}).Dial("tcp", address)
		return err
	})
	if err != nil {
		return nil, err
	}
	return conn.(*net.TCPConn), nil
}

func (n namespace) applyRules(rules string) error { return n.runCommand(rules, "nft", "-f", "-") }

func (n namespace) runCommand(input, name string, arguments ...string) error {
	return n.run(func() error {
		command := exec.Command(name, arguments...)
		command.Stdin = strings.NewReader(input)
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%v with input %q: %w: %s", command.Args, input, err, output)
		}
		return nil
	})
}

// limitSocketBuffers applies to TCP sockets that are created afterwards.
func (n namespace) limitSocketBuffers(byteCount int) error {
	limits := fmt.Appendf(nil, "4096 %d %d", byteCount/2, byteCount)
	return n.run(func() error {
		return errors.Join(os.WriteFile("/proc/sys/net/ipv4/tcp_wmem", limits, 0), os.WriteFile("/proc/sys/net/ipv4/tcp_rmem", limits, 0))
	})
}

// node is an entry of processes.json. One goroutine at a time injects its faults.
type node struct {
	Role, Name, Namespace, Address string
	PID                            int

	namespace    namespace
	process      *os.Process
	oldProcesses []*os.Process // of a bridge: those that an upgrade has replaced
	arguments    []string
	logDirectory string
	restartCount int
	endCPUQuota  func() error
	hasTUN       bool // applications connect to destinations directly
}

// getLogPath returns the log of the running process. Each restart has its own.
func (n *node) getLogPath() string {
	if n.restartCount == 0 {
		return filepath.Join(n.logDirectory, n.Name+".log")
	}
	return filepath.Join(n.logDirectory, fmt.Sprintf("%s.%d.log", n.Name, n.restartCount))
}

func (n *node) isRunning() bool { return isProcessRunning(n.process) }

// isProcessRunning is false for a zombie: after an upgrade, a bridge's parent may never reap it.
func isProcessRunning(process *os.Process) (isRunning bool) {
	// WithHandle fails only for a process that was reaped.
	_ = process.WithHandle(func(pidfd uintptr) {
		readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(pidfd), Events: unix.POLLIN}}, 0)
		isRunning = readyCount != 1
	})
	return isRunning
}

func (n *node) restart() error {
	n.restartCount++
	logFile, err := os.Create(n.getLogPath())
	if err != nil {
		return err
	}
	command := exec.Command(n.arguments[0], n.arguments[1:]...)
	command.Env = append(os.Environ(), "GOMAXPROCS=2")
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := n.namespace.run(command.Start); err != nil {
		return errors.Join(err, logFile.Close())
	}
	n.process = command.Process
	go func() {
		defer logFile.Close()
		fmt.Fprintln(logFile, "process ended:", command.Wait())
	}()
	if n.Role == "client" && !waitUntil(startTimeout, func() bool { return countInFile(n.getLogPath(), "proxy_listening") > 0 }) {
		return errors.New("the restarted client does not listen")
	}
	return nil
}

// startNetwork runs `pathfrost-lab up` until the test ends, and returns the nodes by role.
func startNetwork(t *testing.T, topology string, hasStandby bool, outputDirectory string) map[string][]*node {
	t.Helper()
	topologyPath := filepath.Join(outputDirectory, "topology.yaml")
	requireNoError(t, os.WriteFile(topologyPath, []byte(topology), 0o600))
	stateDirectory := filepath.Join(outputDirectory, "state")
	output, err := os.Create(filepath.Join(outputDirectory, "lab.txt"))
	requireNoError(t, err)
	defer output.Close()
	lab := exec.Command(filepath.Join(*binaryDirectory, "pathfrost-lab"), "up", topologyPath, "--state-dir", stateDirectory, "--set", fmt.Sprint("deployment.standby=", hasStandby))
	lab.Env = append(os.Environ(), "GOMAXPROCS=2")
	lab.Stdout, lab.Stderr = output, output
	lab.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	requireNoError(t, lab.Start())
	var nodes []*node
	t.Cleanup(func() {
		for _, n := range nodes {
			if n.process != nil {
				_ = n.killProcesses()
			}
			_ = n.namespace.file.Close()
		}
		_ = lab.Process.Signal(syscall.SIGTERM)
		_ = lab.Wait()
	})
	var processList []byte
	if !waitUntil(startTimeout, func() bool {
		processList, err = os.ReadFile(filepath.Join(stateDirectory, "processes.json"))
		return err == nil
	}) {
		t.Fatalf("no processes.json after %v; see %s", startTimeout, output.Name())
	}
	requireNoError(t, json.Unmarshal(processList, &nodes))
	nodesByRole := map[string][]*node{}
	for _, n := range nodes {
		n.logDirectory = filepath.Join(stateDirectory, "logs")
		n.namespace.file, err = os.Open(filepath.Join("/run/netns", n.Namespace))
		requireNoError(t, err)
		n.process, err = os.FindProcess(n.PID)
		requireNoError(t, err)
		commandLine, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", n.PID))
		requireNoError(t, err)
		n.arguments = strings.Split(strings.TrimSuffix(string(commandLine), "\x00"), "\x00")
		// Small socket buffers make a blocked reader reach the session's flow control.
		requireNoError(t, n.namespace.limitSocketBuffers(256<<10))
		nodesByRole[n.Role] = append(nodesByRole[n.Role], n)
	}
	return nodesByRole
}

func waitUntil(timeout time.Duration, isSatisfied func() bool) bool {
	for deadline := time.Now().Add(timeout); !isSatisfied(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// waitForEvent reports whether the node logs message again within timeout.
func (n *node) waitForEvent(message string, timeout time.Duration) bool {
	previousCount := countInFile(n.getLogPath(), message)
	return waitUntil(timeout, func() bool { return countInFile(n.getLogPath(), message) > previousCount })
}

// countInFile treats a file that does not exist yet as empty.
func countInFile(path, text string) int {
	content, _ := os.ReadFile(path)
	return strings.Count(string(content), text)
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
