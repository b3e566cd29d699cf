// Package session multiplexes reliable byte streams over a changing set of
// paths. A path is any ordered, authenticated byte stream that may stop or end
// at any byte. Data is retransmitted on another path when its own is late or
// closed, and is released only when the peer acknowledges it.
//
// The protocol logic is the engine type: a state machine with no goroutines,
// locks, sockets or clock. Session, Path and Stream drive it under one mutex.
// docs/protocol/session.md specifies the wire format.
package session
