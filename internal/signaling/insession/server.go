package insession

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/control"
)

const (
	// maxPendingRequests covers the offers of four matches, and the queries and withdrawals of earlier ones.
	maxPendingRequests = 16
	// refusalDelay is about how long a refused session waits. Pending requests have ended by then.
	refusalDelay = 4 * time.Second
)

var (
	// ErrUnreachable is a ForwardFunc's error if no broker has acted on the request.
	ErrUnreachable = errors.New("no broker is reachable")
	// ErrOverloaded is the same if the links to the brokers are full.
	ErrOverloaded = errors.New("the links to the brokers are full")
)

// ForwardFunc gives one request to at most one broker, and returns its reply.
type ForwardFunc func(ctx context.Context, body []byte) (reply []byte, _ error)

// Server passes the requests of one session to the brokers. It refuses at once those beyond the session's
// limits, so that a flood does not reach the links that all sessions share. It is safe for concurrent use.
type Server struct {
	ctx         context.Context
	forward     ForwardFunc
	sendMessage func(control.Message) bool
	limiter     *rate.Limiter

	// mutex guards cancelByID, which has the pending requests.
	mutex      sync.Mutex
	cancelByID map[uint32]context.CancelFunc
}

// NewServer returns a Server whose requests end with ctx at the latest. sendMessage must not block.
func NewServer(ctx context.Context, forward ForwardFunc, sendMessage func(control.Message) bool) *Server {
	return &Server{
		ctx: ctx, forward: forward, sendMessage: sendMessage, cancelByID: map[uint32]context.CancelFunc{},
		limiter: rate.NewLimiter(rate.Every(signaling.SessionRequestInterval), signaling.SessionRequestBurst),
	}
}

// HandleMessage takes a control.BrokerRequest or a control.BrokerCancel. It does not block.
func (s *Server) HandleMessage(message control.Message) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch message := message.(type) {
	case control.BrokerCancel:
		if cancel := s.cancelByID[message.ID]; cancel != nil {
			cancel()
		}
	case control.BrokerRequest:
		envelope, err := signaling.ParseEnvelope(message.Body)
		switch {
		case err != nil || s.cancelByID[message.ID] != nil:
			s.sendMessage(control.BrokerReply{ID: message.ID, Status: control.BrokerUnreachable})
		case len(s.cancelByID) >= maxPendingRequests || !s.limiter.Allow():
			s.sendMessage(control.BrokerReply{ID: message.ID, Body: makeRefusal(&envelope, signaling.ReasonRateLimited)})
		default:
			ctx, cancel := context.WithCancel(s.ctx)
			s.cancelByID[message.ID] = cancel
			go s.serveRequest(ctx, message, &envelope)
		}
	}
}

func (s *Server) serveRequest(ctx context.Context, request control.BrokerRequest, envelope *signaling.Envelope) {
	reply := control.BrokerReply{ID: request.ID}
	switch body, err := s.forward(ctx, request.Body); {
	case err == nil:
		reply.Body = body
	case errors.Is(err, ErrOverloaded):
		reply.Body = makeRefusal(envelope, signaling.ReasonOverloaded)
	case errors.Is(err, ErrUnreachable):
		reply.Status = control.BrokerUnreachable
	default:
		reply.Status = control.BrokerFailed
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if ctx.Err() == nil {
		s.sendMessage(reply) // It fails only if the session has ended, or its client does not read.
	}
	s.cancelByID[request.ID]()
	delete(s.cancelByID, request.ID)
}

func makeRefusal(envelope *signaling.Envelope, reason signaling.Reason) []byte {
	hint := signaling.HintRange{Min: refusalDelay, Max: refusalDelay}.GetRetryHint(0, rand.Float64())
	return envelope.MakeRefusal(signaling.Refusal{Reason: reason, RetryAfter: hint})
}
