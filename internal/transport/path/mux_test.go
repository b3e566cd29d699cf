package path

import (
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestEachEndSetsItsOwnPathTraits(t *testing.T) {
	runWithOwner(t, func(t *testing.T, owner *testOwner) {
		clientTraits := session.PathTraits{IsFallback: true, IsReliable: true}
		owner.traits = session.PathTraits{IsReliable: true}
		carrier := owner.newCarrier(roundTrip)
		carrier.SetPathTraits(clientTraits)
		client, channel := owner.createSession(carrier)
		client.join(channel)
		client.requireEcho()
		if actual := client.Stats().Paths[0].PathTraits; actual != clientTraits {
			t.Errorf("the client's path has %+v, expected %+v", actual, clientTraits)
		}
		if actual := owner.sessions[0].Stats().Paths[0].PathTraits; actual != owner.traits {
			t.Errorf("the owner's path has %+v, expected %+v", actual, owner.traits)
		}
	})
}

func TestCreateVerifiesTheOwnerWithTheDirectoryOfItsAnswer(t *testing.T) {
	runWithOwner(t, func(t *testing.T, owner *testOwner) {
		start := time.Now()
		getDirectory := func() *directory.Directory {
			if time.Since(start) < roundTrip {
				return &directory.Directory{}
			}
			return owner.directory
		}
		_, _, err := owner.newCarrier(roundTrip).Create(t.Context(), getDirectory, []string{"bridge-2"})
		require.NoError(t, err)
	})
}
