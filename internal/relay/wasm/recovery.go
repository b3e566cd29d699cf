//go:build js && wasm

package wasm

import (
	"context"
	"net/netip"
	"syscall/js"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

const (
	// After failureDelay of silence Chromium reports the state "failed", and sends no more checks.
	failureDelay = 15 * time.Second
	// After recheckDelay of silence it has deleted the candidate pair, and accepts its address again.
	recheckDelay = 33 * time.Second
)

// handleStateChange ends the hop of a closed connection, or of one that has failed to connect.
func (p *peer) handleStateChange() {
	switch state := p.connection.Get("connectionState").String(); {
	case state == "connected":
		p.hasConnected = true
		if p.cancelRecovery != nil {
			p.cancelRecovery()
			p.cancelRecovery = nil
		}
		if address := p.getSelectedAddress(); address.IsValid() {
			p.clientAddress = address
		}
	case state == "closed" || (state == "failed" && !p.hasConnected):
		p.hop.setClosed(errICEFailed)
	case state == "failed" && p.cancelRecovery == nil:
		ctx, cancel := context.WithCancel(p.hop.closed)
		p.cancelRecovery = cancel
		go p.awaitRecovery(ctx)
	}
}

// IsStalled implements relay.Answer.
func (p *peer) IsStalled() bool { return p.cancelRecovery != nil }

// awaitRecovery ends the hop after carrier.SilenceTimeout of silence, unless ctx ends first. It
// restarts the checks once, so that the volunteer's router keeps admitting the client's packets.
func (p *peer) awaitRecovery(ctx context.Context) {
	if backoff.Sleep(ctx, recheckDelay-failureDelay) != nil {
		return
	}
	// Without an address the client's checks arrived first, so the router admits them anyway.
	if p.clientAddress.IsValid() {
		p.SendGuess(p.clientAddress)
	}
	if backoff.Sleep(ctx, carrier.SilenceTimeout-recheckDelay) == nil {
		p.hop.setClosed(errICEFailed)
	}
}

// getSelectedAddress returns the remote address of the selected candidate pair, or the zero
// value if the browser does not show it. It shows only addresses that the page has added.
func (p *peer) getSelectedAddress() netip.AddrPort {
	transport := getNestedProperty(p.connection, "sctp", "transport", "iceTransport")
	if getNestedProperty(transport, "getSelectedCandidatePair").Type() != js.TypeFunction {
		return netip.AddrPort{}
	}
	candidate, _ := carrier.ParseCandidate(getNestedProperty(transport.Call("getSelectedCandidatePair"), "remote", "candidate").String())
	return candidate.Address
}

// getNestedProperty returns undefined if any object along names is missing.
func getNestedProperty(value js.Value, names ...string) js.Value {
	for _, name := range names {
		if value.Type() != js.TypeObject {
			return js.Undefined()
		}
		value = value.Get(name)
	}
	return value
}
