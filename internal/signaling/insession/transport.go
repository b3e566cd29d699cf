// Package insession carries a client's signaling requests inside one of its sessions, so that it
// can replace relays while no front is reachable. Transport is the client's end, and Server the owner's.
package insession

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/control"
	"pathfrost.org/pathfrost/internal/transport/session"
)

const (
	// replyTimeout ends a request whose session has lost its paths, or whose owner hangs.
	replyTimeout = 12 * time.Second
	// maxCopyCount repeats a request once after its broker has failed, as a client does at a front.
	maxCopyCount = 2
)

var (
	errNoSession   = errors.New("no session has a working path and an owner that passes requests on")
	errNoBroker    = errors.New("the session's owner reaches no broker")
	errBrokerFault = errors.New("the broker behind the session's owner gave no reply")
)

// Session is implemented by *session.Session.
type Session interface {
	SendControl(message []byte) error
	Stats() session.Stats
	Err() error
}

// Transport implements signaling.Alternative. The zero value has no session. It is safe for concurrent use.
type Transport struct {
	// mutex guards the fields below.
	mutex sync.Mutex
	// pendingBySession has the sessions whose owner has sent control.BrokerAccess.
	pendingBySession map[Session]pendingRequests
	lastID           uint32
}

// pendingRequests is keyed by request ID. Each channel has capacity 1.
type pendingRequests map[uint32]chan control.BrokerReply

// HandleMessage takes each control message of the owner of carrier, and ignores those of other types.
func (t *Transport) HandleMessage(carrier Session, message control.Message) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch message := message.(type) {
	case control.BrokerAccess:
		if t.pendingBySession == nil {
			t.pendingBySession = map[Session]pendingRequests{}
		}
		if t.pendingBySession[carrier] == nil && carrier.Err() == nil {
			t.pendingBySession[carrier] = pendingRequests{}
		}
	case control.BrokerReply:
		select {
		case t.pendingBySession[carrier][message.ID] <- message:
		default: // The request has ended, or has its reply.
		}
	}
}

// RemoveSession fails the requests that carrier holds. Call it once that has ended.
func (t *Transport) RemoveSession(carrier Session) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, replies := range t.pendingBySession[carrier] {
		select {
		case replies <- control.BrokerReply{Status: control.BrokerFailed}:
		default:
		}
	}
	delete(t.pendingBySession, carrier)
}

// CanPost implements signaling.Alternative.
func (t *Transport) CanPost(request signaling.Request) bool {
	return !request.ExcludesSession && t.drawSession() != nil
}

// drawSession returns one of the sessions that have a working path, or nil.
func (t *Transport) drawSession() Session {
	t.mutex.Lock()
	candidates := slices.Collect(maps.Keys(t.pendingBySession))
	t.mutex.Unlock()
	candidates = slices.DeleteFunc(candidates, func(s Session) bool { return s.Stats().ResumeTimeLeft > 0 || s.Err() != nil })
	if len(candidates) == 0 {
		return nil
	}
	return candidates[rand.IntN(len(candidates))]
}

// Post implements signaling.Transport, for signaling.ClientPath.
func (t *Transport) Post(ctx context.Context, request signaling.Request) (result signaling.PostResult, err error) {
	for result.CopyCount < maxCopyCount {
		carrier := t.drawSession()
		if carrier == nil {
			return result, errNoSession
		}
		request.ReportReached()
		reply, err := t.exchangeOnce(ctx, carrier, request.Body)
		if err == nil && reply.Status == control.BrokerUnreachable {
			return result, errNoBroker
		}
		result.CopyCount++
		if err != nil {
			return result, err
		}
		if reply.Status == control.BrokerReplied {
			return result, request.Validate(reply.Body)
		}
	}
	return result, errBrokerFault
}

func (t *Transport) exchangeOnce(ctx context.Context, carrier Session, body []byte) (control.BrokerReply, error) {
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	replies := make(chan control.BrokerReply, 1)
	t.mutex.Lock()
	t.lastID++
	id, pending := t.lastID, t.pendingBySession[carrier]
	if pending != nil {
		pending[id] = replies
	}
	t.mutex.Unlock()
	defer func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(pending, id)
	}()
	if err := carrier.SendControl(control.Marshal(control.BrokerRequest{ID: id, Body: body})); err != nil {
		return control.BrokerReply{}, err
	}
	select {
	case reply := <-replies:
		return reply, nil
	case <-ctx.Done():
		_ = carrier.SendControl(control.Marshal(control.BrokerCancel{ID: id})) // Otherwise the broker's search ends at its timeout.
		return control.BrokerReply{}, ctx.Err()
	}
}
