//go:build lab

package deployment_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// addAbsentServers lists bridges and fronts that never start, at a host that refuses every connection.
func (s *service) addAbsentServers(t *testing.T, bridgeCount, frontCount int) {
	absent := s.addHost(t, network.HostConfig{Name: "absent"})
	for index := range bridgeCount {
		s.entries[fmt.Sprint("unstarted-bridge-", index)] = fmt.Sprintf("[[bridges]]\nname = 'unstarted-bridge-%d'\nurl = 'wss://%s:%d'\nlink_address = '%s:%[3]d'\n",
			index, absent.getDNSName(), 10000+index, absent.GetAddress())
	}
	for index := range frontCount {
		s.entries[fmt.Sprint("unstarted-front-", index)] = fmt.Sprintf("[[fronts]]\nname = 'unstarted-front-%d'\nurl = 'https://%s:%d'\nexternal = true\n", index, absent.getDNSName(), 9000+index)
	}
}

func TestShortLinkConnectsToADeploymentOf250BridgesAnd40Fronts(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 1)
	s.addAbsentServers(t, 249, 39)
	s.startServers(t)
	links := strings.Fields(s.operator.runScript(t, "pathfrost print-links pamir"))
	if len(links) != 10 || links[0] != s.readLink(t) || len(links[0]) > 1000 {
		t.Fatalf("%d links, the first of %d characters; expected 10, the first being link.txt and of at most 1,000", len(links), len(links[0]))
	}
	s.startRelay(t, s.addHomeHost(t, "relay"), "")
	user := s.addHomeHost(t, "user")
	user.startClient(t, links[0])
	user.waitForOrigin(t)
	require.WaitUntil(t, waitTimeout, "the client has saved every front", func() bool {
		saved, _ := os.ReadFile(user.getPath(".config/pathfrost/client/directory.bin"))
		return strings.Contains(string(saved), ":9038")
	})
}
