package bridge

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/bridge/generation"
	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/transport/forward"
)

// readyTimeout bounds the start of a new process, which takes about a second, or four
// while peers and name servers are down.
const readyTimeout = 30 * time.Second

// upgrade replaces this process with a new generation, and returns that one's PID.
// If it fails, or drainSignal ends first, nothing changes.
func (n *node) upgrade(drainSignal context.Context) (pid int, err error) {
	defer func() {
		if err != nil {
			n.logger.Error("no upgrade took place", "error", err)
		}
	}()
	if !n.upgradeMutex.TryLock() {
		return 0, errors.New("another upgrade is in progress")
	}
	defer n.upgradeMutex.Unlock()
	older, err := n.listOtherGenerations()
	switch {
	case n.registrationError != nil:
		return 0, n.registrationError
	case err != nil:
		return 0, err
	case n.isReplaced():
		return 0, errors.New("this process was already replaced; signal the newest one")
	case n.drainDeadline.Load() != nil:
		return 0, errors.New("the node is stopping")
	case len(older) >= n.config.MaxOldProcesses:
		return 0, fmt.Errorf("max_old_processes is %d, and as many still run; wait, or send SIGTERM to the oldest, process %d", n.config.MaxOldProcesses, older[0].PID)
	}
	ctx, cancel := context.WithTimeoutCause(drainSignal, readyTimeout, fmt.Errorf("timeout of %v", readyTimeout))
	defer cancel()
	if pid, err = n.startSuccessor(ctx); err != nil {
		return 0, err
	}
	n.upgradeDeadline.Store(new(time.Now().Add(time.Duration(n.config.OldProcessTimeout))))
	n.markReplaced()
	n.logger.Info("upgraded", "new_pid", pid, "session_count", n.owner.sessions.countSessions(), "timeout", n.config.OldProcessTimeout.String())
	n.owner.notifySessions()
	return pid, nil
}

func (n *nodeState) isReplaced() bool { return n.upgradeDeadline.Load() != nil }

func (n *node) handleUpgradeSignals(ctx, drainSignal context.Context) {
	for {
		select {
		case <-n.process.Signals:
			_, _ = n.upgrade(drainSignal) // It logs its result.
		case <-ctx.Done():
			return
		}
	}
}

func (n *node) serveUpgradeRequest(drainSignal context.Context, conn *cluster.Conn) {
	pid, err := n.upgrade(drainSignal)
	result := generation.UpgradeResult{PID: pid}
	if err != nil {
		result.Error = err.Error()
	}
	_ = json.NewEncoder(conn).Encode(result) // The log has the result too.
}

// RequestUpgrade has the same effect as SIGUSR2 on the bridge that runs from
// stateDirectory, and waits for the result. It returns the new process's PID.
func RequestUpgrade(ctx context.Context, stateDirectory string) (pid int, _ error) {
	running, err := generation.List(stateDirectory)
	if err != nil {
		return 0, err
	}
	if len(running) == 0 {
		return 0, fmt.Errorf("no bridge runs with the state directory %s; other roles are upgraded by a restart", stateDirectory)
	}
	member, err := cluster.OpenOffline(stateDirectory, slog.New(slog.DiscardHandler))
	if err != nil {
		return 0, err
	}
	conn, err := member.DialSelf(ctx, running[len(running)-1].GetAddress(), generation.UpgradeProtocol)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })()
	var result generation.UpgradeResult
	if err := json.NewDecoder(conn).Decode(&result); err != nil {
		return 0, fmt.Errorf("the bridge did not report the result of the upgrade: %w", err)
	}
	if result.Error != "" {
		return 0, fmt.Errorf("no upgrade took place: %s", result.Error)
	}
	return result.PID, nil
}

// listOtherGenerations returns the node's other running processes, oldest first.
func (n *nodeState) listOtherGenerations() ([]generation.Entry, error) {
	running, err := generation.List(n.config.StateDirectory)
	return slices.DeleteFunc(running, func(entry generation.Entry) bool { return entry == n.generation }), err
}

// findNewerGeneration returns the newest generation, unless that is this one.
func (n *nodeState) findNewerGeneration() (newest generation.Entry, exists bool) {
	others, _ := n.listOtherGenerations()
	if len(others) > 0 {
		newest = others[len(others)-1]
	}
	return newest, newest.Number > n.generation.Number
}

// registerGeneration returns nil and no error if the node can run without being listed: it
// has a read-only state directory, for example, and no other process.
func (n *node) registerGeneration() (*generation.Registration, error) {
	registration, err := generation.Register(n.config.StateDirectory)
	if err == nil {
		n.generation = registration.Entry
		return registration, nil
	}
	n.registrationError = fmt.Errorf("upgrades need a writable state_directory and a loopback interface: %w", err)
	if others, _ := n.listOtherGenerations(); len(others) > 0 {
		return nil, n.registrationError
	}
	n.logger.Warn("this process cannot be upgraded without a restart", "error", n.registrationError)
	return nil, nil //nolint:nilnil // See above.
}

// serveGenerationLinks refuses the links of other members.
func (n *node) serveGenerationLinks(ctx, drainSignal context.Context, listener net.Listener) error {
	handlers := map[string]cluster.Handler{}
	for protocol, serve := range map[string]func(*cluster.Conn){
		forward.Protocol:           func(conn *cluster.Conn) { n.router.generationForwarder.ServeLink(conn) },
		generation.ReportProtocol:  n.serveOldGeneration,
		generation.UpgradeProtocol: func(conn *cluster.Conn) { n.serveUpgradeRequest(drainSignal, conn) },
	} {
		handlers[protocol] = func(_ context.Context, conn *cluster.Conn) {
			if conn.Peer.PublicKey.Equal(n.publicKey) {
				serve(conn)
			}
		}
	}
	return n.member.ServeLinks(ctx, wrapListener(listener), handlers)
}

// checkPredecessor fails if this process could not pass paths to the one that it replaces,
// because that has another state directory, key or forwarding protocol.
func (n *node) checkPredecessor(ctx context.Context) error {
	if !n.process.HasPredecessor() {
		return nil
	}
	others, err := n.listOtherGenerations()
	if len(others) == 0 {
		return errors.Join(errors.New("state_directory: it does not list the old process; a change of it needs a restart"), err)
	}
	conn, err := n.member.DialSelf(ctx, others[len(others)-1].GetAddress(), forward.Protocol)
	if err != nil {
		return fmt.Errorf("link to the old process: %w", err)
	}
	_ = conn.Close()
	return nil
}
