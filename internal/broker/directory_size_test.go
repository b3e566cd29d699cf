package broker

import (
	"context"
	"fmt"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// sizeRecorder keeps the size of the last reply.
type sizeRecorder struct {
	*testTransport
	replySize int
}

func (r *sizeRecorder) Post(ctx context.Context, request signaling.Request) (signaling.PostResult, error) {
	return signaling.PostResult{CopyCount: 1}, r.sendBody(ctx, request.Body, func(reply []byte) error {
		r.replySize = len(reply)
		return request.Validate(reply)
	})
}

func TestFirstReplyAndCurrentRefreshCarryNoBridge(t *testing.T) {
	for _, bridgeCount := range []int{250, 1000} {
		runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
			c.deployment.EditDirectory = func(public *directory.Directory) {
				for index := range 40 {
					url := fmt.Sprintf("https://front-%d.cdn-provider.example.com", index)
					public.Fronts, public.STUNServers = append(public.Fronts, directory.Front{URL: url, RelayURL: url}), append(public.STUNServers, "stun.example.com:3478")
				}
				for index := len(public.Bridges); index < bridgeCount; index++ {
					name := fmt.Sprint("bridge-", index+1)
					public.Bridges = append(public.Bridges, directory.Endpoint{Name: name, URL: "wss://" + name + ".region.example.com", PublicKey: make([]byte, 32)})
				}
			}
			c.deployment.Publish(t)
			c.startRelays(3, relayOptions{class: nat.Open, capacity: 2})
			time.Sleep(settleDuration)
			client, store := c.newClient(nat.Open, 0), directory.NewStore(c.deployment.GetLink(), nil, nil)
			recorder := &sizeRecorder{testTransport: client.transport}
			client.Client = signaling.NewClient(recorder, store)
			expectReply := func(step string, maxSize, expectedBridgeCount int) {
				t.Helper()
				t.Logf("%d bridges, %s: %d bytes", bridgeCount, step, recorder.replySize)
				if current := store.Current(); recorder.replySize > maxSize || len(current.Bridges) != expectedBridgeCount || current.Version != c.deployment.Manifest.Directory.Version {
					t.Errorf("%s: %d bytes gave %d bridges, expected at most %d bytes and %d bridges", step, recorder.replySize, len(current.Bridges), maxSize, expectedBridgeCount)
				}
			}
			answer := client.requireMatch(signaling.KindNew)
			expectReply("first offer", 2000, 0)
			client.ReportOutcome(answer, signaling.ResultNoData)
			client.requireMatch(signaling.KindNew)
			expectReply("offer after a failed match", signaling.MaxReplySize, bridgeCount)
			require.NoError(t, client.RefreshDirectory(c.ctx))
			expectReply("refresh", 1000, bridgeCount)
		})
	}
}
