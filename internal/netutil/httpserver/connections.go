package httpserver

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"

	"pathfrost.org/pathfrost/internal/netutil/http2server"
)

// connectionSet holds the connections that net/http does not know, so that a Server can end them.
type connectionSet struct {
	// running counts the elements of http2.
	running sync.WaitGroup

	// mutex guards the fields below.
	mutex      sync.Mutex
	handshakes map[net.Conn]struct{}
	http2      map[*http2server.Connection]struct{}
	isStopping bool
}

func newConnectionSet() *connectionSet {
	return &connectionSet{handshakes: map[net.Conn]struct{}{}, http2: map[*http2server.Connection]struct{}{}}
}

// addHandshake closes socket and returns false if the server is stopping.
func (s *connectionSet) addHandshake(socket net.Conn) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStopping {
		_ = socket.Close()
		return false
	}
	s.handshakes[socket] = struct{}{}
	return true
}

func (s *connectionSet) removeHandshake(socket net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.handshakes, socket)
}

// addHTTP2 returns false if the server is stopping.
func (s *connectionSet) addHTTP2(connection *http2server.Connection) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isStopping {
		s.http2[connection] = struct{}{}
		s.running.Add(1)
	}
	return !s.isStopping
}

func (s *connectionSet) removeHTTP2(connection *http2server.Connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.http2, connection)
	s.running.Done()
}

// stop ends the handshakes, and returns the HTTP/2 connections.
func (s *connectionSet) stop() []*http2server.Connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isStopping = true
	for socket := range s.handshakes {
		_ = socket.Close()
	}
	return slices.Collect(maps.Keys(s.http2))
}

// drain returns once the requests in progress have had their responses, or when ctx ends.
func (s *connectionSet) drain(ctx context.Context) {
	for _, connection := range s.stop() {
		connection.Shutdown()
	}
	defer context.AfterFunc(ctx, s.abort)()
	s.running.Wait()
}

func (s *connectionSet) abort() {
	for _, connection := range s.stop() {
		connection.Abort()
	}
}
