//go:build linux

package browser

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
)

// maxReplyBytes fits a full-page screenshot.
const maxReplyBytes = 32 << 20

// Parameters is the params object of a command.
type Parameters = map[string]any

// envelope is a reply or an event. The DevTools protocol and WebDriver BiDi frame
// them alike, so one client serves both browsers.
type envelope struct {
	ID      int             `json:"id"`
	Method  string          `json:"method"`
	Params  json.RawMessage `json:"params"`
	Result  json.RawMessage `json:"result"`
	Error   json.RawMessage `json:"error"`
	Message string          `json:"message"`
}

type connection struct {
	socket *websocket.Conn
	done   chan struct{}

	// mutex guards the fields below.
	mutex   sync.Mutex
	lastID  int
	pending map[int]chan envelope
}

func dialConnection(ctx context.Context, client *http.Client, url string, handleEvent func(envelope)) (*connection, error) {
	socket, _, err := websocket.Dial(ctx, url, &websocket.DialOptions{HTTPClient: client}) //nolint:bodyclose // The library closes it.
	if err != nil {
		return nil, err
	}
	socket.SetReadLimit(maxReplyBytes)
	c := &connection{socket: socket, done: make(chan struct{}), pending: make(map[int]chan envelope)}
	go c.receiveMessages(context.WithoutCancel(ctx), handleEvent)
	return c, nil
}

func (c *connection) receiveMessages(ctx context.Context, handleEvent func(envelope)) {
	defer close(c.done)
	for {
		var message envelope
		if wsjson.Read(ctx, c.socket, &message) != nil {
			return
		}
		c.mutex.Lock()
		reply, isReply := c.pending[message.ID]
		delete(c.pending, message.ID)
		c.mutex.Unlock()
		if isReply {
			reply <- message
		} else {
			handleEvent(message)
		}
	}
}

// call decodes the command's result into result, unless that is nil. sessionID
// selects a DevTools target and is otherwise empty.
func (c *connection) call(ctx context.Context, sessionID, method string, parameters Parameters, result any) error {
	reply := make(chan envelope, 1)
	c.mutex.Lock()
	c.lastID++
	c.pending[c.lastID] = reply
	command := Parameters{"id": c.lastID, "method": method, "params": parameters}
	c.mutex.Unlock()
	if parameters == nil {
		command["params"] = Parameters{}
	}
	if sessionID != "" {
		command["sessionId"] = sessionID
	}
	if err := wsjson.Write(ctx, c.socket, command); err != nil {
		return fmt.Errorf("%s: %w", method, err)
	}
	select {
	case message := <-reply:
		if message.Error != nil {
			return fmt.Errorf("%s: %s %s", method, message.Error, message.Message)
		}
		if result == nil {
			return nil
		}
		return json.Unmarshal(message.Result, result)
	case <-c.done:
		return fmt.Errorf("%s: the browser closed the connection", method)
	case <-ctx.Done():
		return fmt.Errorf("%s: %w", method, context.Cause(ctx))
	}
}
