package native

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/clustertest"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/probe/nattest"
	"pathfrost.org/pathfrost/internal/relay"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/test/testutil/require"
)

type unreachableFront struct{}

func (unreachableFront) Post(context.Context, signaling.Request) (signaling.PostResult, error) {
	return signaling.PostResult{}, errors.New("the front is unreachable")
}

func TestStalledDiskDelaysNeitherTheStatusNorTheExit(t *testing.T) {
	settings := DefaultConfig()
	settings.Link, settings.StateDirectory = clustertest.New(t, clustertest.Options{Bridges: 1}).GetLink().String(), t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		internet, states := nattest.New(t, time.Millisecond), make(chan relay.State, 16)
		r, err := New(settings, Options{
			Network: internet.AddHost(nat.Open), Transport: unreachableFront{}, OnStatus: func(status relay.Status) { states <- status.State },
		})
		require.NoError(t, err)
		internet.Start()
		const stallDuration, runDuration = time.Minute, 10 * time.Second
		r.usageFile.saver.Guard = func(write func() error) error {
			time.Sleep(stallDuration)
			return write()
		}
		ctx, cancel := context.WithTimeout(t.Context(), runDuration)
		defer cancel()
		start := time.Now()
		r.Run(ctx)
		if delay := time.Since(start) - runDuration; delay >= relay.DrainTimeout || len(states) < 2 {
			t.Errorf("the exit took %v after %d reports of the status, expected under %v and at least 2", delay, len(states), relay.DrainTimeout)
		}
		time.Sleep(2 * stallDuration)
	})
}
