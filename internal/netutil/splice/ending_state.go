package splice

import (
	"sync"
	"time"
)

// toStreamState is the state of the copy from the socket to the stream. It only increases.
type toStreamState int

const (
	toStreamOpen toStreamState = iota
	// toStreamStopped means that the stream takes no more input, and toStreamDiscarded that some was then dropped.
	toStreamStopped
	toStreamDiscarded
)

// toSocketState is the state of the copy from the stream to the socket. It only increases.
type toSocketState int

const (
	toSocketOpen toSocketState = iota
	// toSocketFailed means that the socket takes no more bytes.
	toSocketFailed
	// toSocketComplete means that the stream's FIN was read, even if the socket has failed.
	toSocketComplete
)

// peerState is what is known of the socket's peer. It only increases.
type peerState int

const (
	peerOpen peerState = iota
	// peerHalfClosed means that its FIN has arrived, read or not.
	peerHalfClosed
	// peerExpired means that it has disconnected so late that it may have closed its socket.
	peerExpired
)

// endingState is everything that decides how a splice ends.
type endingState struct {
	toStream toStreamState
	toSocket toSocketState
	peer     peerState
	// finTime is when peerHalfClosed began, and until then the start of the splice.
	finTime time.Time
	// firstErr is the first failure of either side, and inputErr the cause of toStreamStopped.
	firstErr, inputErr error
}

// guardedState is an endingState that is safe for concurrent use.
type guardedState struct {
	// mutex guards state.
	mutex sync.Mutex
	state endingState
}

func (g *guardedState) getState() endingState {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.state
}

func (g *guardedState) updateState(change func(*endingState)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	change(&g.state)
}
