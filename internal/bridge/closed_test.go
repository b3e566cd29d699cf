package bridge

import (
	"errors"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/internal/bridge/exit"
	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/transport/control"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestSessionsAvoidEveryNodeThatAcceptsNone(t *testing.T) {
	c := startCluster(t, 2*maxOwnerCandidates, nil)
	client := c.newClient()
	client.addPath("bridge-1")
	stream := client.openStream()
	c.SetSettings(cluster.RoleBridge, "accept_sessions = false")
	c.SetNodeSettings("bridge-2", "")
	c.Publish(t)
	if notice := awaitMessage[control.Draining](client); notice.IsUpgrade || !c.nodes["bridge-1"].owner.getLoad().IsDraining {
		t.Errorf("notice is %+v and load %+v, expected a drain", notice, c.nodes["bridge-1"].owner.getLoad())
	}
	for range 10 {
		next := c.newClient()
		next.addPath("bridge-1")
		if next.identity.Owner != "bridge-2" {
			t.Fatalf("the owner is %s, expected bridge-2", next.identity.Owner)
		}
	}
	startEcho(t, stream, 1000)()

	c.SetSettings(cluster.RoleBridge, "accept_sessions = true")
	c.Publish(t)
	require.WaitUntil(t, waitTimeout, "bridge-1 accepts sessions again", c.nodes["bridge-1"].owner.canOwnSession)
}

func TestBridgeReportsAPublishedSettingThatItRefuses(t *testing.T) {
	c := startCluster(t, 1, nil)
	c.newClient().addPath("bridge-1")
	c.SetSettings(cluster.RoleBridge, "session_max_mbit = -1")
	c.Sign(t)
	node := c.Nodes["bridge-1"]
	if err := cluster.NewCaller(node.Member.Certificate()).Publish(t.Context(), node.Node, c.Manifest); !errors.Is(err, cluster.ErrNotApplied) {
		t.Errorf("error is %v, expected ErrNotApplied", err)
	}
}

func TestSettingsBesideARevocationAreInForceWhenTheNodeConfirms(t *testing.T) {
	c := startCluster(t, 2, nil)
	c.newClient().addPath("bridge-1")
	// A long list makes the revocation record take effect well before the manifest.
	c.SetSettings(cluster.RoleBridge, "deny_list = ["+strings.Repeat(`"198.18.0.2", `, 5000)+`"198.18.0.1"]`)
	c.Publish(t, "bridge-2")
	if count := len(c.nodes["bridge-1"].settings.Load().DenyList); count != 5001 {
		t.Fatalf("the deny list in force has %d entries, expected 5001", count)
	}
	requireDialError(t, c.nodes["bridge-1"].node, exit.ErrDenied, "198.18.0.1:80")
}
