package deployment

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
)

// limitBandwidth makes the concurrent requests and replies of d share bytesPerSecond. It ends a
// transfer that a node would find too slow, and returns the count of all bytes.
func limitBandwidth(d *Deployment, bytesPerSecond int) *atomic.Int64 {
	const interval = 50 * time.Millisecond
	var transferCount, totalBytes atomic.Int64
	transfer := func(ctx context.Context, size int) error {
		totalBytes.Add(int64(size))
		transferCount.Add(1)
		defer transferCount.Add(-1)
		for sentSize, startTime := 0, time.Now(); sentSize < size && ctx.Err() == nil; sentSize += bytesPerSecond / int(time.Second/interval) / int(transferCount.Load()) {
			if time.Sleep(interval); time.Since(startTime) > 9*time.Second+cluster.GetTransferTime(sentSize) {
				return context.DeadlineExceeded
			}
		}
		return ctx.Err()
	}
	caller := d.caller
	d.caller = func(ctx context.Context, node cluster.Node, protocol string, request []byte) ([]byte, error) {
		if err := transfer(ctx, len(request)); err != nil {
			return nil, err
		}
		reply, err := caller(ctx, node, protocol, request)
		if err != nil {
			return nil, err
		}
		return reply, transfer(ctx, len(reply))
	}
	return &totalBytes
}

func TestOperatorWithASlowLinkPublishesALargeManifest(t *testing.T) {
	fulltier.Require(t)
	for name, isGossiping := range map[string]bool{"nodes are isolated": false, "nodes pass it on": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n, d := newTestNetwork(t, 1, 10)
				var denyList []string
				for index := range 6000 {
					denyList = append(denyList, fmt.Sprint(strings.Repeat("a", 60), ".site-", index, ".example"))
				}
				d.Spec.Settings["bridge"]["deny_list"] = denyList
				expectPublished(t, d)
				if caller := d.caller; isGossiping {
					d.caller = func(ctx context.Context, node cluster.Node, protocol string, request []byte) ([]byte, error) {
						if len(request) > len(d.Manifest.Signed)/2 {
							for _, name := range n.listNodeNames() {
								_ = n.getNode(name).AdoptManifest(request) // The revoked node refuses it.
							}
						}
						return caller(ctx, node, protocol, request)
					}
				}
				totalBytes := limitBandwidth(d, 25_000)
				removeBridge(d, "bridge-2")
				outcome := expectPublished(t, d)
				for index, err := range outcome.Results {
					if err != nil {
						t.Errorf("%s was not updated: %v", outcome.Manifest.Nodes[index].Name, err)
					}
				}
				expectedCount := map[bool]int{false: len(d.Manifest.Nodes), true: minUploadCount}[isGossiping]
				if count := int(totalBytes.Load()) / len(d.Manifest.Signed); !outcome.IsConfirmed || count != expectedCount {
					t.Errorf("confirmed: %t, after transferring %d manifests; expected %d", outcome.IsConfirmed, count, expectedCount)
				}
			})
		})
	}
}
