// Package session multiplexes reliable byte streams and unreliable datagrams over
// a changing set of paths. A path carries authenticated packets, and may lose,
// reorder or duplicate them, or stop at any time. Stream data is released only when
// the peer acknowledges it, and is resent on whichever path delivers it first.
//
// The protocol logic is the engine type: a state machine with no goroutines,
// locks, sockets or clock. Session, Path and Stream drive it under one mutex.
// docs/protocol/session.md specifies the wire format.
package session
