package bridge

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/bridge/generation"
	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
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
	waitForRegistrations(drainSignal, n.config.StateDirectory, len(older)+1)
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

// serveUpgradeRequest passes the request to the newest generation, which a restored state directory may not list yet.
func (n *node) serveUpgradeRequest(drainSignal context.Context, conn *cluster.Conn) {
	var result generation.UpgradeResult
	var err error
	if newest, exists := n.findNewerGeneration(); exists && n.isReplaced() {
		result, err = sendUpgradeRequest(n.ctx, n.member, newest)
	} else {
		result.PID, err = n.upgrade(drainSignal)
	}
	if err != nil {
		result.Error = err.Error()
	}
	_ = json.NewEncoder(conn).Encode(result) // The log has the result too.
}

// RequestUpgrade has the same effect as SIGUSR2 on the bridge that runs from
// stateDirectory, and waits for the result. It returns the new process's PID.
func RequestUpgrade(ctx context.Context, stateDirectory string) (pid int, _ error) {
	waitForRegistrations(ctx, stateDirectory, 1)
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
	result, err := sendUpgradeRequest(ctx, member, running[len(running)-1])
	if err == nil && result.Error != "" {
		return 0, fmt.Errorf("no upgrade took place: %s", result.Error)
	}
	return result.PID, err
}

func sendUpgradeRequest(ctx context.Context, member *cluster.Member, target generation.Entry) (result generation.UpgradeResult, _ error) {
	conn, err := member.DialSelf(ctx, target.GetAddress(), generation.UpgradeProtocol)
	if err != nil {
		return result, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })()
	if err := json.NewDecoder(conn).Decode(&result); err != nil {
		return result, fmt.Errorf("the bridge did not report the result of the upgrade: %w", err)
	}
	return result, nil
}

// waitForRegistrations lets expectedCount processes repair their registrations, in case stateDirectory was just restored.
func waitForRegistrations(ctx context.Context, stateDirectory string, expectedCount int) {
	ctx, cancel := context.WithTimeout(ctx, generationTimeout)
	defer cancel()
	waitUntil(ctx, func() bool {
		running, err := generation.List(stateDirectory)
		return err != nil || len(running) >= expectedCount
	})
}

// maintainRegistration keeps this process listed, and the others known to it, until ctx ends.
func (n *node) maintainRegistration(ctx context.Context, registration *generation.Registration) {
	for hadFailed := false; backoff.Sleep(ctx, generationReportInterval) == nil; {
		_, _ = n.listOtherGenerations()
		err := registration.Repair()
		if err != nil && !hadFailed {
			n.logger.Warn("state_directory no longer lists this process; retrying", "error", err)
		}
		hadFailed = err != nil
	}
}

// listOtherGenerations returns the node's other running processes, oldest first.
func (n *nodeState) listOtherGenerations() ([]generation.Entry, error) {
	running, err := n.registry.List(n.config.StateDirectory)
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
		generation.ReportProtocol:  func(conn *cluster.Conn) { n.serveOldGeneration(ctx, drainSignal, conn) },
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

// copyFromOldGenerations adopts a manifest that another process is using and could not save. It skips a paused process.
func (n *node) copyFromOldGenerations(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, generationTimeout)
	defer cancel()
	others, _ := n.listOtherGenerations()
	var copies sync.WaitGroup
	for _, other := range others {
		copies.Go(func() { _ = n.member.CopyFromProcess(ctx, other.GetAddress()) }) // Its next report shows a newer manifest.
	}
	copies.Wait()
}

// joinGenerations adopts the manifest of the node's other processes. It fails if this process could not pass paths
// to the one that it replaces, because that has another state directory, key or forwarding protocol.
func (n *node) joinGenerations(ctx context.Context) error {
	if !n.process.HasPredecessor() {
		n.copyFromOldGenerations(ctx)
		return nil
	}
	others, err := n.listOtherGenerations()
	if len(others) == 0 {
		return errors.Join(errors.New("state_directory: it does not list the old process; a change of it needs a restart"), err)
	}
	address := others[len(others)-1].GetAddress()
	conn, err := n.member.DialSelf(ctx, address, forward.Protocol)
	if err != nil {
		return fmt.Errorf("link to the old process: %w", err)
	}
	_ = conn.Close()
	if err := n.member.CopyFromProcess(ctx, address); err != nil {
		return fmt.Errorf("copy the old process's manifest: %w", err)
	}
	return nil
}
