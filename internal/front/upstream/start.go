package upstream

import (
	"context"
	"net/http"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
)

// Start is Send that does not block, and keeps request.Body. It passes the results to handleResult, which must not
// block. A request needs a goroutine only if its node fails, stalls or is dialed, so a held poll has no stack.
func (b *Balancer) Start(ctx context.Context, request Request, handleResult func(*Response, error)) {
	held := &heldRequest{balancer: b, ctx: ctx, request: request, members: b.listMembers(), handleResult: handleResult}
	if held.first = b.tryFirstAttempt(held.members, &held.request); held.first.stream == nil {
		go held.finish()
		return
	}
	resume := func() {
		if held.stopWaiting() {
			held.finish()
		}
	}
	held.mutex.Lock()
	held.stopFuncs = [...]func() bool{context.AfterFunc(ctx, resume), context.AfterFunc(held.first.period, resume)}
	held.mutex.Unlock()
	held.first.stream.notifyAtEnd(resume)
}

// tryFirstAttempt writes request only if that needs no wait.
func (b *Balancer) tryFirstAttempt(members []member, request *Request) attempt {
	first := attempt{index: b.selectNode(members, make([]bool, len(members)), request), startTime: time.Now()}
	if first.index >= 0 && len(request.Body) <= signaling.MaxRequestSize {
		if first.period = members[first.index].getResponsivePeriod(); first.period.Err() == nil {
			first.stream = members[first.index].startStream(*request)
		}
	}
	return first
}

// heldRequest is a call of Start, until the first event of its first attempt.
type heldRequest struct {
	balancer     *Balancer
	ctx          context.Context
	request      Request
	members      []member
	first        attempt
	handleResult func(*Response, error)

	// mutex guards the fields below.
	mutex     sync.Mutex
	stopFuncs [2]func() bool
	isResumed bool
}

// stopWaiting returns true once.
func (h *heldRequest) stopWaiting() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, stop := range h.stopFuncs {
		stop()
	}
	wasResumed := h.isResumed
	h.isResumed = true
	return !wasResumed
}

// finish does not block after a response with status 200.
func (h *heldRequest) finish() {
	h.handleResult(h.balancer.continueSending(h.ctx, h.request, h.members, &h.first))
}

// notifyAtEnd has callback called once s is done: by the connection's reader after a
// response with status 200, and otherwise on a goroutine of its own.
func (s *stream) notifyAtEnd(callback func()) {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.streams[s.id] == s {
		s.onEnd = callback
	} else {
		go callback()
	}
}

// scheduleCallback needs the connection's mutex.
func (s *stream) scheduleCallback() {
	switch {
	case s.onEnd == nil:
	case s.err == nil && s.response.StatusCode == http.StatusOK:
		s.connection.readerCallback = s.onEnd
	default:
		go s.onEnd()
	}
}
