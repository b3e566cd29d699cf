package ice

import (
	"errors"
	"net/netip"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// errPeerExpired means that a peer with a backup has lost consent, and so has closed its first connection.
var errPeerExpired = errors.New("the peer's consent has expired")

// SetBackup replaces the peer's backup, which may be nil. Once a peer with a backup has lost
// consent, ReadFrom fails, and the reader must call SwitchToBackup.
func (a *Agent) SetBackup(backup *carrier.Backup) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.backup = backup
}

// hasPeerExpired needs mutex. The peer lacks consent if it got no answer from this agent, or if checks are lost on their way to it.
func (a *Agent) hasPeerExpired() bool {
	selected := a.selected.Load()
	if a.backup == nil || selected == nil {
		return false
	}
	return time.Since(a.lastAnswerTime) >= carrier.ConsentTimeout || selected.isUnansweredFor(carrier.ConsentTimeout)
}

// runChecks runs from the start of a connection until its end.
func (a *Agent) runChecks(timeout time.Duration) {
	if err := a.sendChecks(timeout); !errors.Is(err, errPeerExpired) {
		a.closeWithError(err)
		return
	}
	_ = a.incoming.Load().Close() // It never fails.
}

// HasLostPeer reports whether ReadFrom fails because a peer with a backup has expired.
func (a *Agent) HasLostPeer() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.nextPeer != nil
}

// SwitchToBackup starts checks to the backup from the socket in use, and returns its descriptor.
// It needs HasLostPeer, and no ReadFrom may be in progress.
func (a *Agent) SwitchToBackup() nat.Descriptor {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	backup := a.nextPeer
	a.backup, a.nextPeer = nil, nil
	if a.err != nil {
		return backup.Descriptor // ReadFrom goes on failing.
	}
	previous := a.selected.Swap(nil)
	a.takePacket.Store(nil)
	a.incoming.Store(newReceiveQueue())
	a.remote = Credentials{Ufrag: backup.Descriptor.Ufrag, Password: backup.Descriptor.Password}
	a.routes, a.isNominationAcknowledged, a.isPeerControlling = nil, true, true
	for _, port := range backup.Ports {
		if r := a.findOrAddRoute(previous.socket, netip.AddrPortFrom(previous.remote.Addr(), port)); r != nil {
			r.isListed = true
		}
	}
	go a.runChecks(carrier.BackupTimeout)
	return backup.Descriptor
}
