package bridge

import (
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/bridge/health"
	"pathfrost.org/pathfrost/internal/transport/control"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestSessionCreatedOnAFailedExitIsToldToMoveAndLaterToStay(t *testing.T) {
	c := startCluster(t, 2, nil)
	client, node := c.newClient(), c.nodes["bridge-1"]
	node.owner.handleExitHealth(false)
	client.addPath("bridge-1")
	owned := node.owner.sessions.listSessions()[0]
	if notice, shouldMove := owned.getDrainingNotice(time.Now().Add(exitRetryDelay)); !shouldMove || !notice.IsExitDown {
		t.Fatalf("the notice after %v is %+v with shouldMove=%t, expected a failed exit", exitRetryDelay, notice, shouldMove)
	}
	node.owner.handleExitHealth(false) // The session is now older than the failure.
	awaitMessage[control.Draining](client)
	node.owner.handleExitHealth(true)
	awaitMessage[control.Serving](client)
}

func TestSessionIsToldToMoveOnlyWhileAnotherExitMayWork(t *testing.T) {
	fulltier.Require(t)
	c := startCluster(t, 2, nil)
	client, node, peer := c.newClient(), c.nodes["bridge-1"], c.nodes["bridge-2"]
	client.addPath("bridge-1")
	owned := node.owner.sessions.listSessions()[0]
	node.owner.handleExitHealth(false)
	for _, isPeerHealthy := range []bool{true, false, true} {
		peer.owner.handleExitHealth(isPeerHealthy)
		require.WaitUntil(t, waitTimeout, "the notice follows the health of bridge-2", func() bool {
			_, shouldMove := owned.getDrainingNotice(time.Now().Add(exitRetryDelay))
			return shouldMove == isPeerHealthy
		})
	}
}

func TestAvoidedNodeTakesTheSessionThatTheIngressCannotOwn(t *testing.T) {
	c := startCluster(t, 2, nil)
	c.nodes["bridge-1"].drainDeadline.Store(new(time.Now().Add(time.Hour)))
	client := c.newClient()
	client.addPath("bridge-1", "bridge-1", "bridge-2")
	if client.identity.Owner != "bridge-2" {
		t.Fatalf("the owner is %s, expected bridge-2", client.identity.Owner)
	}
}

func TestImpairedNodeSendsNewStreamsAndSessionsToAnother(t *testing.T) {
	c := startCluster(t, 2, nil)
	client, node := c.newClient(), c.nodes["bridge-1"]
	client.addPath("bridge-1")
	node.owner.handleImpairment(health.FaultLoss)
	if notice := awaitMessage[control.Draining](client); !notice.IsExitDown || !node.owner.getLoad().IsDraining {
		t.Fatalf("the notice is %+v and the load %+v, expected a failed exit and no new sessions", notice, node.owner.getLoad())
	}
	newcomer := c.newClient()
	newcomer.addPath("bridge-1")
	if newcomer.identity.Owner != "bridge-2" {
		t.Fatalf("the owner is %s, expected bridge-2", newcomer.identity.Owner)
	}
	node.owner.handleImpairment(health.NoFault)
	awaitMessage[control.Serving](client)
}
