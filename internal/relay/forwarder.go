package relay

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier"
)

const (
	// idleTimeout frees the slot of a carrier on which the bridge has gone
	// silent. It exceeds the 75 s after which a bridge gives up a session, and a
	// live session has traffic every few seconds.
	idleTimeout = 90 * time.Second
	// exitInterval repeats the exit announcement, which may be lost.
	exitInterval = 250 * time.Millisecond
)

// forwarder copies the datagrams of one carrier.
type forwarder struct {
	match  *match
	client carrier.RelayConn
	share  bandwidthShare
	// hasBridgeTraffic is set by each datagram from the bridge and cleared by the idle check.
	hasBridgeTraffic atomic.Bool
}

// run forwards until a hop or ctx ends, closes both hops and returns the cause.
func (f *forwarder) run(ctx context.Context, firstDial *bridgeDial) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	relay := f.match.relay
	bridge := newBridgeHop(f.match, func(link *bridgeLink) error {
		return f.copyDatagrams(toClient, f.filterOverflow(link), endBridgeClosed)
	})
	f.share.destinations = [directionCount]datagramWriter{toBridge: bridge, toClient: f.client}
	bridge.current.Store(bridge.startLink(firstDial))
	var upload sync.WaitGroup
	upload.Go(func() { cancel(f.copyDatagrams(toBridge, f.client, endClientClosed)) })

	idleCheck := time.NewTicker(idleTimeout)
	defer idleCheck.Stop()
	var nextExit <-chan time.Time
	for exiting := f.match.exiting; ctx.Err() == nil; {
		directoryChanged := relay.config.Store.Changed()
		if err := f.advanceHop(ctx, bridge); err != nil {
			cancel(err)
		}
		select {
		case <-bridge.changed:
		case request := <-f.client.RedialRequests():
			bridge.handleRequest(ctx, request)
		case <-directoryChanged:
		case <-exiting:
			exiting, nextExit = nil, time.After(0)
		case <-nextExit:
			f.client.AnnounceExit()
			nextExit = time.After(exitInterval)
		case <-idleCheck.C:
			if !f.hasBridgeTraffic.Swap(false) {
				cancel(endIdle)
			}
		case <-ctx.Done():
		}
	}
	bridge.close()
	relay.bandwidth.flushToClient(&f.share)
	_ = f.client.Close() // The cause of ctx is the error that matters.
	upload.Wait()
	return context.Cause(ctx)
}

// advanceHop tells the client and the volunteer of changes. Its error ends the match.
func (f *forwarder) advanceHop(ctx context.Context, bridge *bridgeHop) error {
	if err := bridge.advance(ctx); err != nil {
		return err
	}
	// A revocation also invalidates the token, so no other node would take the match.
	listed := f.match.relay.config.Store.Current()
	if bridge.current.Load().isRevoked(listed) {
		return endBridgeRevoked
	}
	if retained := bridge.retained.Load(); retained != nil && retained.isRevoked(listed) {
		bridge.stopRetention(nil)
	}
	f.match.isUnused.Store(bridge.current.Load().getStatus().isUnused)
	state := bridge.getState()
	f.match.setHopStatus(state.Status)
	f.client.ReportHop(state)
	return nil
}

// filteredLink is a bridgeLink whose datagrams pass a carrier.OverflowFilter.
type filteredLink struct {
	*bridgeLink
	filter *carrier.OverflowFilter
}

// ReadDatagrams implements carrier.Conn.
func (l filteredLink) ReadDatagrams() (datagrams [][]byte, err error) {
	for len(datagrams) == 0 && err == nil {
		datagrams, err = l.bridgeLink.ReadDatagrams()
		datagrams = l.filter.FilterDatagrams(time.Now(), datagrams)
	}
	return datagrams, err
}

// filterOverflow returns link itself on a platform that has no measurements of TCP.
func (f *forwarder) filterOverflow(link *bridgeLink) carrier.Conn {
	counter, isCounter := f.client.(carrier.RetransmitCounter)
	monitor, isMonitor := link.BridgeConn.(carrier.QueueMonitor)
	if !isCounter || !isMonitor {
		return link
	}
	return filteredLink{link, carrier.NewOverflowFilter(counter, monitor)}
}

// copyDatagrams returns sourceClosed in place of a network error, which may hold an address.
func (f *forwarder) copyDatagrams(way direction, source carrier.Conn, sourceClosed endReason) error {
	relay := f.match.relay
	for {
		datagrams, err := source.ReadDatagrams()
		if errors.Is(err, carrier.ErrProtocol) {
			return err
		} else if err != nil {
			return sourceClosed
		}
		if way == toClient {
			f.hasBridgeTraffic.Store(true)
			f.match.recordBridgeData()
		}
		// A datagram that the limit drops has used the volunteer's data too.
		var byteCount, cost int64
		for _, datagram := range datagrams {
			byteCount, cost = byteCount+int64(len(datagram)), cost+int64(getCost(datagram))
		}
		if err := relay.addUsage(byteCount, cost); err != nil {
			return err
		}
		f.match.byteCount.Add(byteCount)
		if err := relay.bandwidth.forward(&f.share, way, datagrams); err != nil {
			return err
		}
	}
}
