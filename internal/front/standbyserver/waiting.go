package standbyserver

import (
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
)

// Reply is the result of a request. It is the zero value after WaitingRequest.Cancel.
type Reply struct {
	Body []byte
	// NeedsTailProbe is that of httpserver.Response.
	NeedsTailProbe bool
}

// WaitingRequest is one copy of a request, until its response.
type WaitingRequest struct {
	server      *Server
	arrivalTime time.Time
	respond     func(Reply)
	// needsTailProbe is set before the response is queued.
	needsTailProbe bool
	// Server.mutex guards carrier and held, which are nil unless the copy is held.
	carrier *clientCarrier
	held    *heldRequest
}

type answeredRequest struct {
	*WaitingRequest
	response standby.ResponseMessage
}

// Cancel reports that the sender has gone. A request without senders gets no datagrams.
func (w *WaitingRequest) Cancel() {
	w.server.mutex.Lock()
	held := w.held
	if held != nil {
		if held.copies = slices.DeleteFunc(held.copies, func(other *WaitingRequest) bool { return other == w }); len(held.copies) == 0 {
			w.carrier.held = slices.DeleteFunc(w.carrier.held, func(other *heldRequest) bool { return other == held })
		}
		w.carrier, w.held = nil, nil
	}
	w.server.mutex.Unlock()
	if held != nil {
		w.respond(Reply{})
	}
}

// queueResponse needs s.mutex.
func (s *Server) queueResponse(waiting *WaitingRequest, response standby.ResponseMessage) {
	waiting.carrier, waiting.held = nil, nil
	s.answered = append(s.answered, answeredRequest{waiting, response})
}

// unlockAndRespond releases s.mutex first, since each response costs a system call.
func (s *Server) unlockAndRespond() {
	answered := s.answered
	s.answered = nil
	s.mutex.Unlock()
	for _, request := range answered {
		request.response.HoldDuration, request.response.AcceptsPings = time.Since(request.arrivalTime), s.options.AcceptsPings
		request.respond(Reply{request.response.Marshal(), request.needsTailProbe})
	}
}
