package exit

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/test/testutil/knownbug"
)

func TestExitWithDefaultSettingsNoticesThatEveryDialIsDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		exit := New(Config{IsTestNetwork: true, Connect: func(ctx context.Context, _ netip.AddrPort) (*net.TCPConn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}})
		go exit.RunCanaries(t.Context(), func(bool) {})
		for index := range byte(20) {
			destination := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, index, 1}), 443)
			if _, err := exit.Dial(t.Context(), SessionKey(index), destination.String()); !errors.Is(err, ErrTimeout) {
				t.Fatalf("a dial has error %v, expected %v", err, ErrTimeout)
			}
		}
		time.Sleep(time.Minute)
		knownbug.ExpectFailure(t, "bridge-misses-one-way-faults", func() error {
			if exit.IsHealthy() {
				return errors.New("the exit counts as healthy, although no dial has connected")
			}
			return nil
		})
	})
}
