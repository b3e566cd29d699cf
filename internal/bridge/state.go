package bridge

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/bridge/generation"
	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/netutil/eventloop"
	"pathfrost.org/pathfrost/internal/netutil/httpserver"
)

// nodeState is what the parts of a node share.
type nodeState struct {
	// config is the local configuration. settings also has the keys that the manifest sets.
	config   Config
	settings atomic.Pointer[Config]
	// server is nil until the node serves.
	server    atomic.Pointer[httpserver.Server]
	member    *cluster.Member
	publicKey ed25519.PublicKey
	logger    *slog.Logger
	metrics   *nodeMetrics
	tokenKeys atomic.Pointer[tokenKeys]
	// loop runs the carriers, the sessions' timers and the streams, while the node serves.
	loop *eventloop.Loop
	// generation is this process's entry, unless there is a registrationError.
	generation        generation.Entry
	registrationError error
	registry          generation.Registry
	// otherUsage is the sum over the node's other generations.
	otherUsage atomic.Pointer[generation.Usage]
	// An upgrade sets upgradeDeadline and ends replaced.
	upgradeDeadline atomic.Pointer[time.Time]
	replaced        context.Context
	markReplaced    context.CancelFunc
	capacity        *capacity
	isStarved       func(schedulingDelay time.Duration) bool
	// drainDeadline is nil until the node drains.
	drainDeadline atomic.Pointer[time.Time]
	// ctx ends after the drain.
	ctx context.Context
}
