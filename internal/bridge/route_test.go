package bridge

import (
	"errors"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/transport/path"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestCarrierOutlastsClientOutageAfterRefusal(t *testing.T) {
	c := startCluster(t, 2, nil)
	original, client := c.newClient(), c.newClient()
	original.addPath("bridge-1")
	client.identity = original.identity // The owner's stop ends the original session.
	c.nodes["bridge-1"].stop()
	<-c.nodes["bridge-1"].done
	refused := c.dialCarrier("bridge-2")
	channel, err := client.openChannel(refused)
	require.NoError(t, err)
	added, err := channel.Join(client.Session)
	require.NoError(t, err)
	require.WaitUntil(t, waitTimeout, "the path ends", func() bool { return added.Err() != nil })
	if !errors.Is(added.Err(), path.ErrOwnerUnreachable) {
		t.Fatalf("error is %v, expected ErrOwnerUnreachable", added.Err())
	}
	const outageDuration = nextChannelTimeout + 2*time.Second
	select {
	case <-refused.Done():
		t.Fatalf("the ingress closed the carrier within %v of the refusal", outageDuration)
	case <-time.After(outageDuration):
	}
}

func TestCloseTimeoutDependsOnLastStatus(t *testing.T) {
	for _, test := range []struct {
		status   path.Status
		isPaced  bool
		expected time.Duration
	}{
		{path.StatusOwnerUnreachable, false, 45 * time.Second},
		{path.StatusOverloaded, false, 45 * time.Second},
		{path.StatusDraining, false, 45 * time.Second},
		{path.StatusClosed, false, 10 * time.Second},
		{path.StatusRetired, false, time.Second},
		{path.StatusOwnerUnreachable, true, 65 * time.Second},
		{path.StatusClosed, true, 65 * time.Second},
		{path.StatusRetired, true, time.Second},
	} {
		ingress := &ingressCarrier{match: &matchEntry{}}
		ingress.match.IsPaced = test.isPaced
		if timeout := ingress.getCloseTimeout(test.status); timeout != test.expected {
			t.Errorf("status %d, isPaced %t: the timeout is %v, expected %v", test.status, test.isPaced, timeout, test.expected)
		}
	}
}
