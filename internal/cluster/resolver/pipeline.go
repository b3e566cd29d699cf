package resolver

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/miekg/dns"
)

const (
	// maxPipelineCount connections to one server stay below the 10 of a stock Unbound. One would do for that,
	// but dnsmasq answers a connection's queries in turn, and a gateway holds some for a second.
	maxPipelineCount = 4
	// maxPendingQueries at one server stay below that too, since a forwarder may open a connection for each.
	maxPendingQueries = 8
	// pipelineIdleTimeout spans the pauses of one transfer.
	pipelineIdleTimeout = time.Second
	// pipelineSilenceMargin exceeds the second for which a gateway holds a query.
	pipelineSilenceMargin = 1500 * time.Millisecond
)

// errResend means that a connection closed or fell silent after it had answered other queries.
var errResend = errors.New("the connection closed before this query's response")

// pipelinePool shares the TCP connections to plain name servers among all queries (RFC 7766, section 6.2).
type pipelinePool struct {
	lifetime context.Context
	dial     func(ctx context.Context, network, address string) (net.Conn, error)

	// mutex guards the maps, and the mutable fields of each pipeline.
	mutex              sync.Mutex
	pipelinesByAddress map[string][]*pipeline
	// slotsByAddress holds a value for each pending query.
	slotsByAddress map[string]chan struct{}
}

// pipeline is one connection.
type pipeline struct {
	// ctx ends with the connection.
	ctx     context.Context
	cancel  context.CancelFunc
	queries chan []byte
	// timer ends the connection once it is idle, or has left its queries unanswered for silenceTimeout.
	timer *time.Timer
	// silenceTimeout is lookupTimeout until the first response, and then pipelineSilenceMargin more than that took.
	// A filter or a NAT may drop the packets of one connection and pass those of the next.
	silenceTimeout time.Duration
	responseByID   map[uint16]chan []byte
	hasAnswered    bool
}

// openStream returns what net.Resolver takes for a new TCP connection. It carries one query, and ends with ctx.
func (p *pipelinePool) openStream(ctx context.Context, address string) net.Conn {
	resolverEnd, poolEnd := net.Pipe()
	context.AfterFunc(ctx, func() { _ = poolEnd.Close() }) // net.Resolver would await a cancelled query until its timeout.
	go func() {
		defer poolEnd.Close()
		stream := &dns.Conn{Conn: poolEnd}
		query, err := stream.ReadMsgHeader(nil)
		if err != nil {
			return
		}
		slots := p.getSlots(address)
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
		case <-ctx.Done():
			return
		}
		response, err := p.exchangeQuery(ctx, address, query)
		for errors.Is(err, errResend) {
			response, err = p.exchangeQuery(ctx, address, query)
		}
		if err == nil {
			_, _ = stream.Write(response) // It fails only if the lookup has ended.
		}
	}()
	return resolverEnd
}

func (p *pipelinePool) getSlots(address string) chan struct{} {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.slotsByAddress[address] == nil {
		p.slotsByAddress[address] = make(chan struct{}, maxPendingQueries)
	}
	return p.slotsByAddress[address]
}

// exchangeQuery takes and returns a message that has a whole header.
func (p *pipelinePool) exchangeQuery(ctx context.Context, address string, query []byte) ([]byte, error) {
	p.mutex.Lock()
	selected, responses := p.selectPipeline(address), make(chan []byte, 1)
	id := binary.BigEndian.Uint16(query)
	for selected.responseByID[id] != nil {
		id = uint16(rand.Uint32())
	}
	if selected.responseByID[id] = responses; len(selected.responseByID) == 1 {
		selected.resetTimer()
	}
	p.mutex.Unlock()
	defer func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if delete(selected.responseByID, id); len(selected.responseByID) > 0 {
			return
		}
		if selected.resetTimer(); ctx.Err() != nil {
			selected.cancel() // It may be dead, and as an idle one it would get the next query.
		}
	}()
	for queries := selected.queries; ; queries = nil {
		select {
		case queries <- append(binary.BigEndian.AppendUint16(nil, id), query[2:]...):
		case response := <-responses:
			return append(query[:2:2], response[2:]...), nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-selected.ctx.Done():
			if len(responses) == 0 {
				return nil, p.getCloseError(selected)
			}
		}
	}
}

func (p *pipelinePool) getCloseError(closed *pipeline) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if closed.hasAnswered {
		return errResend
	}
	return ErrNoAnswer
}

// selectPipeline returns an idle connection, or else a new one, or else the one with the fewest queries. It needs p.mutex.
func (p *pipelinePool) selectPipeline(address string) *pipeline {
	open := slices.DeleteFunc(p.pipelinesByAddress[address], func(other *pipeline) bool { return other.ctx.Err() != nil })
	slices.SortFunc(open, func(a, b *pipeline) int { return len(a.responseByID) - len(b.responseByID) })
	if len(open) == 0 || len(open) < maxPipelineCount && len(open[0].responseByID) > 0 {
		started := &pipeline{queries: make(chan []byte), responseByID: map[uint16]chan []byte{}, silenceTimeout: lookupTimeout}
		started.ctx, started.cancel = context.WithCancel(p.lifetime)
		started.timer = time.AfterFunc(lookupTimeout, started.cancel)
		go p.runPipeline(started, address)
		open = slices.Insert(open, 0, started)
	}
	p.pipelinesByAddress[address] = open
	return open[0]
}

// resetTimer needs the pool's mutex.
func (l *pipeline) resetTimer() {
	if len(l.responseByID) == 0 {
		l.timer.Reset(pipelineIdleTimeout)
	} else {
		l.timer.Reset(l.silenceTimeout)
	}
}

func (p *pipelinePool) runPipeline(current *pipeline, address string) {
	defer current.cancel()
	startTime := time.Now()
	socket, err := p.dial(current.ctx, "tcp", address)
	if err != nil {
		return
	}
	context.AfterFunc(current.ctx, func() { _ = socket.Close() })
	conn := &dns.Conn{Conn: socket}
	go func() {
		for {
			select {
			case query := <-current.queries:
				_, _ = conn.Write(query) // The read fails too, after the responses that have arrived.
			case <-current.ctx.Done():
				return
			}
		}
	}()
	var header dns.Header
	for response, err := conn.ReadMsgHeader(&header); err == nil; response, err = conn.ReadMsgHeader(&header) {
		p.mutex.Lock()
		select {
		case current.responseByID[header.Id] <- response:
			if !current.hasAnswered {
				current.hasAnswered, current.silenceTimeout = true, time.Since(startTime)+pipelineSilenceMargin
			}
			current.resetTimer()
		default: // The query has ended, or has its response.
		}
		p.mutex.Unlock()
	}
}

// closePipelines closes the connections of a network that may be gone.
func (p *pipelinePool) closePipelines() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, open := range p.pipelinesByAddress {
		for _, closed := range open {
			closed.cancel()
		}
	}
	clear(p.pipelinesByAddress)
	clear(p.slotsByAddress)
}
