//go:build !linux

package front

import "net"

// peekInput finds no input, so sheddingListener refuses nothing and never calls closeWithReply.
func peekInput(net.Conn, []byte) []byte { return nil }

func closeWithReply(conn net.Conn, _ []byte, _ string) { _ = conn.Close() }
