package gateway

import (
	"context"
	"crypto/rand"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/insession"
	"pathfrost.org/pathfrost/internal/signaling/overdns"
)

const (
	// transferLifetime outlasts a client's timeout. With the request rate it bounds the number of transfers.
	transferLifetime = 20 * time.Second
	// burstSeconds is how many seconds of the request rate may come at once. Resumes alone have as many again.
	burstSeconds = 5
	// maxPrefixCount bounds the resolvers' prefixes whose rate is kept.
	maxPrefixCount = 4096
	// maxReplyBytes bounds the replies of all transfers. Only directories make them large.
	maxReplyBytes = 64 << 20
	// maxHeldCount bounds one transfer's fetches that wait for its reply.
	maxHeldCount = 4
)

// The values of the label result.
const (
	resultRefused    = "refused"
	resultReplied    = "replied"
	resultFailed     = "failed"
	resultIncomplete = "incomplete"
)

// transfer is one request and its reply. transferTable.mutex guards the fields.
type transfer struct {
	// fragments is nil once the request has been posted.
	fragments    [][]byte
	missingCount int
	heldCount    int
	// done is closed once reply is final. That is nil after a failure.
	done  chan struct{}
	reply []byte
}

// transferTable reassembles requests, and posts each once. It is safe for concurrent use.
type transferTable struct {
	ctx      context.Context
	forward  insession.ForwardFunc
	requests *prometheus.CounterVec

	// mutex guards the fields below.
	mutex          sync.Mutex
	transfers      map[overdns.TransferID]*transfer
	replyBytes     int
	limiter        *rate.Limiter
	prefixLimiters *simplelru.LRU[netip.Prefix, *rate.Limiter]
}

func newTransferTable(ctx context.Context, requestRate int, registry prometheus.Registerer, forward insession.ForwardFunc) *transferTable {
	t := &transferTable{ctx: ctx, forward: forward, transfers: map[overdns.TransferID]*transfer{}, limiter: rate.NewLimiter(rate.Limit(requestRate), 2*burstSeconds*requestRate)}
	t.prefixLimiters, _ = simplelru.NewLRU[netip.Prefix, *rate.Limiter](maxPrefixCount, nil) // It fails only for a size below 1.
	t.requests = promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
		Name: "pathfrost_gateway_requests_total", Help: "Signaling requests over DNS: refused by a rate limit, replied, failed at the brokers, or never uploaded whole.",
	}, []string{"result"})
	for _, result := range []string{resultRefused, resultReplied, resultFailed, resultIncomplete} {
		t.requests.WithLabelValues(result)
	}
	return t
}

// openTransfer charges the resolver's prefix first, so that one which exceeds its share takes nothing from the others.
func (t *transferTable) openTransfer(resolverPrefix netip.Prefix, fragmentCount int, isResume bool) overdns.Response {
	if fragmentCount < 1 || fragmentCount > overdns.MaxUploadCount {
		return overdns.Response{Status: overdns.StatusFailed}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	prefixLimiter, isKnown := t.prefixLimiters.Get(resolverPrefix)
	if !isKnown {
		prefixLimiter = rate.NewLimiter(t.limiter.Limit()/2, t.limiter.Burst()/2)
		t.prefixLimiters.Add(resolverPrefix, prefixLimiter)
	}
	var id overdns.TransferID
	_, _ = rand.Read(id[:]) // crypto/rand.Read never fails.
	if !allowOpen(prefixLimiter, isResume) || !allowOpen(t.limiter, isResume) || t.transfers[id] != nil {
		t.requests.WithLabelValues(resultRefused).Inc()
		return overdns.Response{Status: overdns.StatusBusy}
	}
	t.transfers[id] = &transfer{fragments: make([][]byte, fragmentCount), missingCount: fragmentCount, done: make(chan struct{})}
	time.AfterFunc(transferLifetime, func() { t.removeTransfer(id) })
	return overdns.Response{Status: overdns.StatusOpened, ID: id}
}

// allowOpen keeps the lower half of the limiter's burst for resumes, so that they also get its rate first.
func allowOpen(limiter *rate.Limiter, isResume bool) bool {
	return (isResume || limiter.Tokens() >= float64(limiter.Burst()/2+1)) && limiter.Allow()
}

func (t *transferTable) removeTransfer(id overdns.TransferID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.transfers[id].missingCount > 0 {
		t.requests.WithLabelValues(resultIncomplete).Inc()
	}
	t.replyBytes -= len(t.transfers[id].reply)
	delete(t.transfers, id)
}

// addFragment ignores a repeated fragment, and one of an unknown transfer. It posts a complete request.
func (t *transferTable) addFragment(query overdns.Query) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	target := t.transfers[query.ID]
	if target == nil || int(query.Index) >= len(target.fragments) || target.fragments[query.Index] != nil {
		return
	}
	target.fragments[query.Index] = query.Fragment
	if target.missingCount--; target.missingCount == 0 {
		go t.postRequest(query.ID, target, slices.Concat(target.fragments...))
		target.fragments = nil
	}
}

func (t *transferTable) postRequest(id overdns.TransferID, target *transfer, body []byte) {
	defer close(target.done)
	var reply []byte
	_, err := signaling.ParseEnvelope(body)
	if err == nil {
		reply, err = t.forward(t.ctx, body)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err != nil || t.transfers[id] != target || t.replyBytes+len(reply) > maxReplyBytes {
		t.requests.WithLabelValues(resultFailed).Inc()
		return
	}
	t.requests.WithLabelValues(resultReplied).Inc()
	target.reply, t.replyBytes = reply, t.replyBytes+len(reply)
}

// fetchFragment calls respond once: before it returns, or on another goroutine within overdns.HoldDuration.
func (t *transferTable) fetchFragment(query overdns.Query, respond func(overdns.Response)) {
	t.mutex.Lock()
	target := t.transfers[query.ID]
	response := target.makeResponse(int(query.Index))
	isHeld := response.Status == overdns.StatusPending && target.heldCount < maxHeldCount
	if isHeld {
		target.heldCount++
	}
	t.mutex.Unlock()
	if !isHeld {
		respond(response)
		return
	}
	go func() {
		select {
		case <-target.done:
		case <-time.After(overdns.HoldDuration):
		}
		t.mutex.Lock()
		target.heldCount--
		response := target.makeResponse(int(query.Index))
		t.mutex.Unlock()
		respond(response)
	}()
}

// makeResponse accepts a nil x, which is an unknown transfer.
func (x *transfer) makeResponse(index int) overdns.Response {
	if x == nil {
		return overdns.Response{Status: overdns.StatusFailed}
	}
	select {
	case <-x.done:
	default:
		return overdns.Response{Status: overdns.StatusPending}
	}
	const size = overdns.ReplyFragmentSize
	if index*size >= len(x.reply) {
		return overdns.Response{Status: overdns.StatusFailed}
	}
	return overdns.Response{Status: overdns.StatusFragment, FragmentCount: uint16((len(x.reply) + size - 1) / size), Fragment: x.reply[index*size : min((index+1)*size, len(x.reply))]}
}
