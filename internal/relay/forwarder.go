package relay

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

const (
	// idleTimeout frees the slot of a carrier on which the bridge has gone
	// silent. It exceeds the 75 s after which a bridge gives up a session, and a
	// live session has traffic every few seconds.
	idleTimeout = 90 * time.Second
	// flushTimeout bounds the delivery of a bridge's last messages, which may say
	// why it closed. It covers one SCTP retransmission.
	flushTimeout = 2 * time.Second
)

// direction indexes per-direction state.
type direction int

const (
	toBridge direction = iota
	toClient
	directionCount
)

// forwarder copies the messages of one carrier. It holds one message per
// direction, so a slow receiver pushes back on the sender.
type forwarder struct {
	match  *match
	client ClientHop
	bridge carrier.MessageConn
	// endpoint is the directory entry that bridge was dialed from.
	endpoint directory.Endpoint
	// hasBridgeTraffic is set by each message from the bridge and cleared by the idle check.
	hasBridgeTraffic atomic.Bool
	pacer            pacer

	// mutex guards windows.
	mutex   sync.Mutex
	windows [directionCount]carrier.Window
}

// run forwards until a hop or ctx ends, closes both hops and returns the cause.
func (f *forwarder) run(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var group sync.WaitGroup
	group.Go(func() { cancel(f.copyMessages(ctx, toBridge, f.client, f.bridge)) })
	group.Go(func() {
		err := f.copyMessages(ctx, toClient, f.bridge, f.client)
		if errors.Is(err, endBridgeClosed) {
			flushContext, cancelFlush := context.WithTimeout(ctx, flushTimeout)
			_ = f.client.Flush(flushContext) // The hop is closed next in any case.
			cancelFlush()
		}
		cancel(err)
	})

	store := f.match.relay.config.Store
	idleCheck := time.NewTicker(idleTimeout)
	defer idleCheck.Stop()
	for exiting := f.match.exiting; ctx.Err() == nil; {
		directoryChanged := store.Changed()
		if listed, _ := store.Current().FindBridge(f.endpoint.Name); !listed.PublicKey.Equal(f.endpoint.PublicKey) {
			cancel(endBridgeRevoked)
		}
		select {
		case <-directoryChanged:
		case <-exiting:
			exiting = nil
			// A write error ends a copy loop too.
			group.Go(func() { _ = f.client.WriteMessage(carrier.Message{Type: carrier.TypeExit}.Marshal()) })
		case <-idleCheck.C:
			if !f.hasBridgeTraffic.Swap(false) {
				cancel(endIdle)
			}
		case <-ctx.Done():
		}
	}
	_ = f.client.Close() // The cause of ctx is the error that matters.
	_ = f.bridge.Close()
	group.Wait()
	return context.Cause(ctx)
}

func (f *forwarder) copyMessages(ctx context.Context, way direction, source, destination carrier.MessageConn) error {
	sourceClosed, destinationClosed := endClientClosed, endBridgeClosed
	if way == toClient {
		sourceClosed, destinationClosed = destinationClosed, sourceClosed
	}
	for {
		encoded, err := source.ReadMessage()
		if err != nil {
			return classifyHopError(err, sourceClosed)
		}
		message, err := carrier.ParseMessage(encoded)
		if err != nil {
			return err
		}
		switch {
		case way == toClient:
			f.hasBridgeTraffic.Store(true)
			f.match.reportOutcome(signaling.ResultCarriedData)
			if err := f.pacer.waitToSend(ctx, len(encoded)); err != nil {
				return err
			}
		case message.Type == carrier.TypeExtraOffer:
			if err := f.match.handleExtraOffer(ctx, f.client, message); err != nil {
				return err
			}
			continue
		case message.Type == carrier.TypePacingRate:
			f.pacer.bytesPerSecond.Store(int64(message.PacingRate))
			if err := f.match.chargeBytes(ctx, way, len(encoded)); err != nil {
				return err
			}
			continue
		}
		if err := f.updateWindows(way, message); err != nil {
			return err
		}
		if err := f.match.chargeBytes(ctx, way, len(encoded)); err != nil {
			return err
		}
		if err := destination.WriteMessage(encoded); err != nil {
			err = classifyHopError(err, destinationClosed)
			if errors.Is(err, endBridgeClosed) {
				// The other direction still has the bridge's last messages to deliver.
				_ = sleep(ctx, flushTimeout)
			}
			return err
		}
	}
}

// classifyHopError drops the text of a network error, which may hold an address.
func classifyHopError(err error, closed endReason) error {
	if errors.Is(err, carrier.ErrProtocol) {
		return err
	}
	return closed
}

// updateWindows enforces the end-to-end credits.
func (f *forwarder) updateWindows(way direction, message carrier.Message) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch message.Type {
	case carrier.TypeData:
		return f.windows[way].AddData(len(message.Payload))
	case carrier.TypeCredit:
		return f.windows[toClient-way].AddCredit(message.Credit)
	default:
		return fmt.Errorf("%w: unexpected message type %d", carrier.ErrProtocol, message.Type)
	}
}
