package admission

import (
	"testing"

	"pathfrost.org/pathfrost/internal/signaling"
)

func TestRequestsOverDNSShareOneDisclosureBudget(t *testing.T) {
	c, unlimitedCount := New(Config{PrefixRequestRate: 100, DisclosureBurst: 8}), 0
	for number := range uint64(4 * GatewayKeyCount) {
		job := newJob(PriorityNew, 0)
		job.PrefixKey = GetGatewayKey(number)
		if !c.GrantOffer(job, signaling.KindNew, 1, 0).IsDisclosureLimited {
			unlimitedCount++
		}
	}
	if unlimitedCount != 8 {
		t.Errorf("%d offers may learn any relay, expected 8", unlimitedCount)
	}
	for _, key := range []uint64{0, UnknownPrefixKey, 1, 3, 5, 7} {
		if actual := GetTrustKey(key); actual != key {
			t.Errorf("GetTrustKey(%d) = %d, expected it unchanged", key, actual)
		}
	}
}
