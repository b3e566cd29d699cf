package longpoll

import (
	"errors"
	"net/http"
	"net/netip"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/memorybudget"
)

// socket is the platform's part of an HTTP/1.1 connection. The connection's mutex
// is held during each call.
type socket interface {
	// send does not block or keep data. With isLast it then ends the connection.
	send(data []byte, isLast bool)
	// abort ends the connection. The socket's reader then calls handleClose.
	abort()
}

// http1Connection has at most one request outstanding, and no buffer between requests.
type http1Connection struct {
	server *server
	peer   netip.Addr
	socket socket
	// partialInput is the start of a request. Only the socket's reader uses it.
	partialInput []byte
	account      *memorybudget.Account
	// inputCost and responseCost are what account was last charged for each direction.
	inputCost, responseCost atomic.Int64

	// mutex guards the fields below, and the socket.
	mutex sync.Mutex
	// isWaiting is true from a complete request to its response.
	isWaiting, isLast, isClosed bool
	canceler                    Canceler
	// deadline is when the connection is ended, unless a request completes first.
	deadline time.Time
}

// handleInput is called by the socket's reader. It does not keep data.
func (c *http1Connection) handleInput(data []byte) {
	isFirstPart := c.partialInput == nil
	if !isFirstPart {
		data = append(c.partialInput, data...)
	}
	request, isLast, err := c.server.parseRequest(data, c.peer)
	isIncomplete := errors.Is(err, errIncomplete)

	c.mutex.Lock()
	isUnexpected := c.isWaiting || c.isLast
	switch {
	case c.isLast: // The rest of a request that was refused.
	case c.isWaiting:
		c.socket.abort()
	case isIncomplete && isFirstPart:
		c.partialInput, c.deadline = append([]byte(nil), data...), time.Now().Add(readTimeout)
	case isIncomplete:
		c.partialInput = data
	default:
		c.partialInput, c.deadline = nil, time.Now().Add(idleTimeout)
		c.isWaiting, c.isLast = true, isLast || err != nil || !c.server.hasSpareConnections()
	}
	c.mutex.Unlock()
	c.updateCost(&c.inputCost, http1ConnectionCost+cap(c.partialInput))
	if isUnexpected || isIncomplete {
		return
	}
	if refusal, isRefusal := errors.AsType[*requestError](err); isRefusal {
		c.Respond(refusal.status, []byte(refusal.text))
		return
	}
	if request.Client != c.peer { // Only a trusted proxy can name another client.
		c.account.Protect()
	}
	canceler := c.server.Handler.Handle(request, c)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isWaiting {
		c.canceler = canceler
	}
}

// updateCost must be called without the mutex.
func (c *http1Connection) updateCost(cost *atomic.Int64, byteCount int) {
	c.account.Add(int64(byteCount) - cost.Swap(int64(byteCount)))
}

func (c *http1Connection) abort() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed {
		c.socket.abort()
	}
}

// handleClose is called once by the socket's reader, before it closes the socket.
func (c *http1Connection) handleClose() {
	c.mutex.Lock()
	canceler := c.canceler
	c.isClosed, c.canceler = true, nil
	c.mutex.Unlock()
	if canceler != nil {
		canceler.Cancel()
	}
	c.account.Close()
	c.server.http1Connections.Delete(c)
	c.server.connectionCount.Add(-1)
}

// abortIfExpired ends the connection if its deadline is before now.
func (c *http1Connection) abortIfExpired(now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed && now.After(c.deadline) {
		c.socket.abort()
	}
}

// CanHold implements Responder.
func (c *http1Connection) CanHold() bool { return c.server.hasSpareConnections() }

// Respond implements Responder.
func (c *http1Connection) Respond(status int, body []byte) {
	// The socket may keep the response until the next one.
	c.updateCost(&c.responseCost, len(body))
	buffer := c.server.responseBuffers.Get().(*[]byte)
	defer c.server.responseBuffers.Put(buffer)
	response := strconv.AppendInt(append((*buffer)[:0], "HTTP/1.1 "...), int64(status), 10)
	response = append(append(append(response, ' '), http.StatusText(status)...), "\r\nContent-Type: application/octet-stream\r\nCache-Control: no-store\r\nContent-Length: "...)
	response = strconv.AppendInt(response, int64(len(body)), 10)

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isLast {
		response, c.deadline = append(response, "\r\nConnection: close"...), time.Now().Add(writeTimeout)
	}
	*buffer = append(append(response, "\r\n\r\n"...), body...)
	c.isWaiting, c.canceler = false, nil
	if !c.isClosed {
		c.socket.send(*buffer, c.isLast)
	}
}
