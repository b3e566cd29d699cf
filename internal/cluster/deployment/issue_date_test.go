package deployment

import (
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestLinkHasTheDayOfItsSignature(t *testing.T) {
	var ports PortAllocator
	defer func() { _ = ports.Release() }()
	earliest := time.Now().Truncate(24 * time.Hour)
	generated, err := Generate(NewLoopbackSpec(1, 1, &ports), t.TempDir())
	require.NoError(t, err)
	link, err := directory.ParseLink(generated.GetLink().String())
	require.NoError(t, err)
	if date := link.Bootstrap.IssueDate; date.Before(earliest) || date.After(time.Now()) {
		t.Errorf("the issue date is %v, expected %v", date, earliest)
	}
}
