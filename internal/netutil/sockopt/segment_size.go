package sockopt

import (
	"context"
	"strings"
	"syscall"
)

type maxSegmentSizeKey struct{}

// WithMaxSegmentSize asks the dialers that call ApplyContext to announce size as the MSS of their TCP connections.
func WithMaxSegmentSize(ctx context.Context, size int) context.Context {
	return context.WithValue(ctx, maxSegmentSizeKey{}, size)
}

// GetMaxSegmentSize returns the size of WithMaxSegmentSize, or 0.
func GetMaxSegmentSize(ctx context.Context) int {
	size, _ := ctx.Value(maxSegmentSizeKey{}).(int)
	return size
}

// ApplyContext fits net.Dialer.ControlContext. Only Linux can lower the MSS before it connects.
func ApplyContext(ctx context.Context, network, _ string, socket syscall.RawConn) error {
	if size := GetMaxSegmentSize(ctx); size > 0 && strings.HasPrefix(network, "tcp") {
		return Apply(socket, func(descriptor uintptr) error { return setMaxSegmentSize(descriptor, size) })
	}
	return nil
}
