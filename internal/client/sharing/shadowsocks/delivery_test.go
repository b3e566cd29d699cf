package shadowsocks

import (
	"testing"

	"pathfrost.org/pathfrost/internal/client/proxy"
	"pathfrost.org/pathfrost/internal/netutil/splice"
)

type countingStream struct{ proxy.Stream }

func (countingStream) CountDeliveredBytes() int64 { return 7 }

func TestEncryptedStreamReportsTheProgressOfItsStream(t *testing.T) {
	if count := splice.CountDeliveredBytes(&encryptedStream{Stream: countingStream{}}); count != 7 {
		t.Errorf("CountDeliveredBytes returned %d, expected 7", count)
	}
}
