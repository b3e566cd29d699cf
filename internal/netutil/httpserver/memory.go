package httpserver

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"

	"pathfrost.org/pathfrost/internal/netutil/batch"
	"pathfrost.org/pathfrost/internal/netutil/memorybudget"
)

// net/http does not report its memory, so a connection is charged an estimate from its
// traffic. TestMemoryStaysWithinBudget compares the estimates with the heap.
const (
	// connectionCost covers a handshake, or the stacks, buffers and TLS state of HTTP/1.1.
	connectionCost = 48 << 10
	// http2ConnectionCost covers TLS state with a buffer of includedReadSize, and a full HPACK table.
	// The buffer holds a whole record, and can be twice as large as the largest read.
	http2ConnectionCost = 16 << 10
	includedReadSize    = 2 << 10
	// Input that has had no reply may be held in parsed form, as header fields. net/http closes a connection before maxInputCost.
	inputCostPerByte = 20
	maxInputCost     = 2 << 20
	// A write is held in the handler's buffer and in that of TLS. Larger writes than
	// maxWriteSize come from the handler's own static data.
	writeCostPerByte = 3
	maxWriteSize     = 16 << 10
	// connectionCost includes a write of includedWriteSize, such as a certificate chain.
	includedWriteSize = 4 << 10
)

// budgetListener returns *budgetConn values.
type budgetListener struct {
	net.Listener
	budget *memorybudget.Budget
}

func (l budgetListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	accepted := &budgetConn{Conn: conn, inputCost: connectionCost}
	accepted.maxWrittenSize.Store(includedWriteSize)
	accepted.account = l.budget.OpenAccount(func() { _ = conn.Close() })
	accepted.account.Add(connectionCost)
	return accepted, nil
}

// budgetConn charges a socket for its longest input without a reply and for its largest
// write. The charges never fall, because buffers that have grown do not shrink.
type budgetConn struct {
	net.Conn
	account     *memorybudget.Account
	isProtected atomic.Bool
	// inputCost includes connectionCost. Only Read uses it.
	inputCost                      int64
	unansweredSize, maxWrittenSize atomic.Int64
	// isHTTP2 is set while nobody reads or writes. maxReadSize is the largest result of Read.
	isHTTP2     bool
	maxReadSize int
}

// startHTTP2 leaves only the buffer of TLS to be estimated, since http2server counts what it holds.
func (c *budgetConn) startHTTP2() {
	c.isHTTP2 = true
	c.account.Add(-(c.maxWrittenSize.Load() - includedWriteSize) * writeCostPerByte)
	c.setInputCost(c.getHTTP2Cost())
}

func (c *budgetConn) getHTTP2Cost() int64 {
	return int64(http2ConnectionCost + 2*max(c.maxReadSize-includedReadSize, 0))
}

func (c *budgetConn) setInputCost(cost int64) {
	c.account.Add(cost - c.inputCost)
	c.inputCost = cost
}

func (c *budgetConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if c.maxReadSize = max(c.maxReadSize, size); c.isHTTP2 {
		c.setInputCost(c.getHTTP2Cost())
	} else {
		c.setInputCost(max(c.inputCost, min(c.unansweredSize.Add(int64(size))*inputCostPerByte, maxInputCost)))
	}
	return size, err
}

func (c *budgetConn) Write(data []byte) (int, error) {
	if size := int64(min(len(data), maxWriteSize)); !c.isHTTP2 && size > c.maxWrittenSize.Load() {
		c.account.Add((size - c.maxWrittenSize.Swap(size)) * writeCostPerByte)
	}
	c.unansweredSize.Store(0)
	return c.Conn.Write(data)
}

func (c *budgetConn) Close() error {
	c.account.Close()
	return c.Conn.Close()
}

// NetConn returns the next lower layer, as that of tls.Conn does.
func (c *budgetConn) NetConn() net.Conn { return c.Conn }

// CloseWrite lets net/http end a response with a FIN before it closes.
func (c *budgetConn) CloseWrite() error { return closeWrite(c.Conn) }

// closeWrite uses the highest layer of conn that can.
func closeWrite(conn net.Conn) error {
	if layer, found := findLayer[interface{ CloseWrite() error }](conn); found {
		return layer.CloseWrite()
	}
	return errors.ErrUnsupported
}

// findAccount returns the account of the budgetConn under conn.
func findAccount(conn net.Conn) *memorybudget.Account { return findBudgetConn(conn).account }

func findBudgetConn(conn net.Conn) *budgetConn {
	layer, _ := findLayer[*budgetConn](conn)
	return layer
}

// findLayer returns the highest layer of conn that has the type T.
func findLayer[T any](conn net.Conn) (_ T, found bool) {
	for {
		switch layer := conn.(type) {
		case T:
			return layer, true
		case *batch.Conn:
			conn = layer.Conn
		case interface{ NetConn() net.Conn }:
			conn = layer.NetConn()
		default:
			return *new(T), false
		}
	}
}

// connKey is the context key for the budgetConn of a request.
type connKey struct{}

func addConnToContext(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, findBudgetConn(conn))
}

// releaseAtHijack returns an http.Server.ConnState that also calls next, unless it is nil.
func releaseAtHijack(next func(net.Conn, http.ConnState)) func(net.Conn, http.ConnState) {
	return func(conn net.Conn, state http.ConnState) {
		if state == http.StateHijacked {
			findAccount(conn).Close()
		}
		if next != nil {
			next(conn, state)
		}
	}
}

func (s *Server) isShortOfMemory() bool {
	const shortPercent = 90
	usage := s.budget.GetUsage()
	return usage.UsedBytes > usage.LimitBytes/100*shortPercent
}
