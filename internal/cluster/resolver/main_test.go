package resolver

import (
	"context"
	"errors"
	"net"
	"testing"
)

// Package net creates global channels at its first lookup. If that ran in a synctest bubble, a lookup in any other would crash.
func TestMain(m *testing.M) {
	offline := net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) { return nil, errors.ErrUnsupported }}
	_, _ = offline.LookupHost(context.Background(), "front.test")
	m.Run()
}
