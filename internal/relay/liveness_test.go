package relay

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/clustertest"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier/carriertest"
)

func TestClientCountsOnlyWhileItsBridgeAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		client, bridge := f.connectClient()
		// Three unanswered bursts, 2 s apart.
		f.runLocked(func() { f.silentBridge, f.deadBridge = "bridge-1", "bridge" })
		for range 3 {
			f.expectStatus(StateRelaying, 1)
			f.advanceTime(2 * time.Second)
			_ = client.WriteDatagrams(newDatagrams(10, 100))
			carriertest.ExpectDatagrams(t, bridge, newDatagrams(10, 100)...)
		}
		f.expectStatus(StateBridgeUnreachable, 1)
		servedBefore := f.relay.GetStatus().ServedCount
		expectForwarding(t, bridge, client)
		f.expectStatus(StateRelaying, 1)
		if servedBefore != 0 || f.relay.GetStatus().ServedCount != 1 {
			t.Fatalf("ServedCount went from %d to %d at the bridge's first datagram, expected 0 to 1", servedBefore, f.relay.GetStatus().ServedCount)
		}
	})
}

func TestIdleMatchShowsBridgeOutageWithin20Seconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		f.connectClient()
		f.advanceTime(time.Minute)
		f.expectStatus(StateRelaying, 1)
		f.runLocked(func() { f.silentBridge, f.deadBridge = "bridge-1", "bridge" })
		f.advanceTime(20 * time.Second)
		f.expectStatus(StateBridgeUnreachable, 1)
	})
}

type hangingTransport struct{}

func (hangingTransport) Post(ctx context.Context, _ signaling.Request) (signaling.PostResult, error) {
	<-ctx.Done()
	return signaling.PostResult{}, ctx.Err()
}

func TestHangingRequestIsReportedWithin30Seconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, err := New(Config{Store: clustertest.New(t, clustertest.Options{}).NewStore(), Transport: hangingTransport{}, Limits: Limits{Capacity: 1}})
		if err != nil {
			t.Fatal(err)
		}
		go r.Run(t.Context())
		time.Sleep(30 * time.Second)
		if r.GetStatus().State != StateBrokerUnreachable {
			t.Fatalf("the state is %s, expected %s", r.GetStatus().State, StateBrokerUnreachable)
		}
	})
}
