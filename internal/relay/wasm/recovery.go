//go:build js && wasm

package wasm

import (
	"context"
	"errors"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

const (
	// After failureDelay of silence Chromium reports the state "failed", and sends no more checks.
	failureDelay = 15 * time.Second
	// After recheckDelay of silence it has deleted the candidate pair, and accepts its address again.
	recheckDelay = 33 * time.Second
	// Firefox fails a connection 5 s after its last candidate if no pair is left, so a backup gets one every backupCheckInterval.
	backupCheckInterval = 3 * time.Second
	// backupStartDelay lets the backup's remote description precede its first candidate.
	backupStartDelay = 100 * time.Millisecond
	// backupDelay keeps a backup's gathering out of a match's first round trips.
	backupDelay = 2 * time.Second
)

var errICEFailed = errors.New("peer connection failed")

// handleStateChange ends the hop of a closed connection, or of one that has failed to connect.
func (p *peer) handleStateChange() {
	switch state := p.connection.value.Get("connectionState").String(); {
	case state == "connected":
		p.handleConnection()
	case state == "closed" || (state == "failed" && !p.hasConnected):
		p.hop.setClosed(errICEFailed)
	case state == "failed" && !p.replaceExpiredConnection():
		p.startRecovery(recheckDelay-failureDelay, carrier.SilenceTimeout, carrier.SilenceTimeout-failureDelay)
	}
}

func (p *peer) handleConnection() {
	p.hasConnected = true
	if p.cancelRecovery != nil {
		p.cancelRecovery()
		p.cancelRecovery = nil
	}
	if address := p.connection.getSelectedAddress(); address.IsValid() {
		p.clientAddress = address
	}
	if p.connection.isFirefox && !p.connection.hasBackup {
		p.connection.hasBackup = true
		go p.prepareBackup()
	}
}

// prepareBackup opens a second connection and tells the client, which cannot learn of one during an outage.
func (p *peer) prepareBackup() {
	if backoff.Sleep(p.hop.closed, backupDelay) != nil {
		return
	}
	if address := p.connection.readSelectedAddress(); address.IsValid() {
		p.clientAddress = address
	}
	// Without a backup the carrier ends with the first connection.
	if backup, err := p.platform.openConnection(p.hop.closed, p.offer, forBackup, p.handleStateChange); err == nil {
		context.AfterFunc(p.hop.closed, backup.close)
		p.backup = backup
		p.hop.AnnounceBackup(&backup.descriptor)
	}
}

// replaceExpiredConnection reports whether the connection has lost consent and a backup now replaces it.
func (p *peer) replaceExpiredConnection() bool {
	if p.backup == nil || p.connection.isReachable() {
		return false
	}
	expired := p.connection
	p.connection, p.backup = p.backup, nil
	p.hop.setChannel(p.connection.channel)
	expired.close()
	// An event's handler must not block.
	go func() {
		if err := p.connection.setRemoteDescription(p.connection.lifetime, p.offer, "answer", carrier.SDPBackupAnswer); err != nil {
			p.hop.setClosed(err)
		}
		p.hop.AnnounceBackup(nil)
	}()
	p.startRecovery(backupStartDelay, backupCheckInterval, carrier.BackupTimeout)
	return true
}

// IsStalled implements relay.Answer.
func (p *peer) IsStalled() bool { return p.cancelRecovery != nil }

// startRecovery ends the hop after timeout, unless the connection has returned by then. It restarts the checks after
// firstDelay and at each interval, so that the volunteer's router keeps admitting the client's packets.
func (p *peer) startRecovery(firstDelay, interval, timeout time.Duration) {
	if p.IsStalled() {
		return
	}
	ctx, cancel := context.WithTimeout(p.hop.closed, timeout)
	p.cancelRecovery = cancel
	go func() {
		for delay := firstDelay; backoff.Sleep(ctx, delay) == nil; delay = interval {
			// Without an address the client's checks arrived first, so the router admits them anyway.
			if p.clientAddress.IsValid() {
				p.SendGuess(p.clientAddress)
			}
		}
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			p.hop.setClosed(errICEFailed)
		}
	}()
}
