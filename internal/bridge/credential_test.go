package bridge

import (
	"strings"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestClientWithOnlyASummaryAcceptsABridgeThatIsAsNew(t *testing.T) {
	c := startCluster(t, 1, func(*Config) {})
	store := directory.NewStore(c.GetLink(), nil, nil)
	c.EditDirectory = func(public *directory.Directory) { public.WebRoot = make([]byte, directory.MaxUnsummarizedSize) }
	createSession := func() error {
		_, err := store.Update(c.Manifest.SignedSummary)
		require.NoError(t, err)
		identity, channel, err := c.dialCarrier("bridge-1").Create(t.Context(), store.Current, nil)
		if err == nil && identity.IsOwnerRevoked(store.Current()) {
			t.Error("a summary revokes the owner")
		} else if err == nil {
			err = channel.Close()
		}
		return err
	}
	c.Publish(t)
	require.NoError(t, createSession())
	// The bridge does not get this version, as if it had been revoked.
	c.Sign(t)
	if err := createSession(); err == nil || !strings.Contains(err.Error(), "expected at least") {
		t.Errorf("with an older credential the error is %v, expected one about its version", err)
	}
}
