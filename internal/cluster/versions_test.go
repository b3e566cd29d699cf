package cluster_test

import (
	"errors"
	"io"
	"strings"
	"sync"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/clustertest"
	"pathfrost.org/pathfrost/internal/netutil/protocol"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestLinkOfAnotherVersionNamesOutdatedNode(t *testing.T) {
	c := clustertest.New(t, clustertest.Options{Brokers: 1, Bridges: 1})
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	for _, node := range []*clustertest.Node{c.Nodes["bridge-1"], c.Nodes["broker-1"]} {
		servers.Go(func() {
			_ = node.Member.ServeLinks(t.Context(), node.Listener, map[string]cluster.Handler{
				"example/2": nil, cluster.StatusProtocol: cluster.NewStatusHandler(func(io.Writer) error { return nil }),
			})
		})
	}
	for _, test := range []struct {
		peer, protocol, outdated string
		peerVersion              int
	}{{"broker-1", "example/1", "bridge-1", 2}, {"broker-1", "example/3", "broker-1", 2}} {
		_, err := c.Nodes["bridge-1"].Member.Dial(t.Context(), test.peer, test.protocol)
		if mismatch, isMismatch := errors.AsType[*protocol.MismatchError](err); !isMismatch || mismatch.PeerVersion != test.peerVersion {
			t.Errorf("%+v: error is %v", test, err)
		}
		certificate, err := cluster.NewCertificate(c.Signer.PrivateKey)
		require.NoError(t, err)
		status, err := cluster.FetchStatus(t.Context(), certificate, c.Nodes["bridge-1"].Node)
		if err != nil || !strings.Contains(string(status), `outdated="`+test.outdated) {
			t.Errorf("%+v: status is %q, error %v", test, status, err)
		}
	}
}
