package proxy

import (
	"testing"

	"pathfrost.org/pathfrost/internal/netutil/splice"
)

type countingStream struct{ Stream }

func (countingStream) CountDeliveredBytes() int64 { return 7 }

func TestHTTPConnectionReportsTheProgressOfItsStream(t *testing.T) {
	if count := splice.CountDeliveredBytes(&httpConnection{stream: countingStream{}}); count != 7 {
		t.Errorf("CountDeliveredBytes returned %d, expected 7", count)
	}
}
