package deployment

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"hash/fnv"
	"log/slog"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// testNetwork carries the requests of real nodes and copies of the operator directory, without sockets.
type testNetwork struct {
	t *testing.T
	// maxDelay bounds the one-way delay, which seed determines for each message.
	maxDelay time.Duration
	seed     uint64

	// mutex guards the fields below.
	mutex sync.Mutex
	nodes map[string]*testNode
	// sideByName places nodes and copies in a partition. Those without an entry are on side 0.
	sideByName map[string]int
}

// testNode is one process. It has a directory of its own, so that it cannot write to its successor's.
type testNode struct {
	*cluster.Member
	directory string
}

// newTestNetwork starts the nodes of a new deployment, which has one probe, and lets them catch up.
func newTestNetwork(t *testing.T, brokerCount, bridgeCount int) (*testNetwork, *Deployment) {
	var ports PortAllocator
	d, err := Generate(NewLoopbackSpec(brokerCount, bridgeCount, &ports), t.TempDir())
	require.NoError(t, errors.Join(err, ports.Err(), ports.Release()))
	n := &testNetwork{t: t, nodes: map[string]*testNode{}}
	for _, node := range d.Manifest.Nodes {
		n.startNode(filepath.Join(d.Path, node.Name))
	}
	n.syncAllNodes()
	return n, n.connectCopy("first", d)
}

func copyDirectory(t *testing.T, path string) string {
	copied := t.TempDir()
	require.NoError(t, os.CopyFS(copied, os.DirFS(path)))
	return copied
}

// startNode replaces any process of that node with one that runs from a copy of stateDirectory.
func (n *testNetwork) startNode(stateDirectory string) {
	directory := copyDirectory(n.t, stateDirectory)
	member, err := cluster.OpenOffline(directory, slog.New(slog.DiscardHandler))
	require.NoError(n.t, err)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.nodes[member.Name()] = &testNode{member, directory}
}

func (n *testNetwork) getNode(name string) *testNode {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.nodes[name]
}

func (n *testNetwork) listNodeNames() []string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Sorted(maps.Keys(n.nodes))
}

// setPartition separates each list of names from the other lists, and from all that it does not name.
func (n *testNetwork) setPartition(sides ...[]string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.sideByName = map[string]int{}
	for index, names := range sides {
		for _, name := range names {
			n.sideByName[name] = index + 1
		}
	}
}

// transmit waits for the delay of one message, and reports whether it arrives.
func (n *testNetwork) transmit(ctx context.Context, sender, receiver string) bool {
	if n.maxDelay > 0 {
		hash := fnv.New64a()
		fmt.Fprint(hash, time.Now().UnixNano(), sender, receiver, n.seed)
		time.Sleep(time.Duration(hash.Sum64() % uint64(n.maxDelay)))
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return ctx.Err() == nil && n.sideByName[sender] == n.sideByName[receiver]
}

// newCaller fails once isRunning is false.
func (n *testNetwork) newCaller(sender string, key ed25519.PrivateKey, isRunning func() bool) cluster.Caller {
	return func(ctx context.Context, node cluster.Node, protocol string, request []byte) ([]byte, error) {
		if !isRunning() || !n.transmit(ctx, sender, node.Name) || n.getNode(node.Name) == nil {
			return nil, net.ErrClosed
		}
		reply := n.getNode(node.Name).HandleRequest(cluster.GetPublicKey(key), protocol, request)
		if !n.transmit(ctx, node.Name, sender) || !isRunning() {
			return nil, net.ErrClosed
		}
		return reply, nil
	}
}

func (n *testNetwork) newNodeCaller(node *testNode) cluster.Caller {
	return n.newCaller(node.Name(), node.PrivateKey(), func() bool { return n.getNode(node.Name()) == node })
}

func (n *testNetwork) connectCopy(name string, d *Deployment) *Deployment {
	d.caller = n.newCaller(name, d.signer.PrivateKey, func() bool { return true })
	return d
}

// syncAllNodes makes each node exchange its state with every peer that it reaches, until it has spread.
func (n *testNetwork) syncAllNodes() {
	for range 2 {
		for _, name := range n.listNodeNames() {
			node := n.getNode(name)
			node.CatchUp(n.t.Context(), n.newNodeCaller(node))
		}
	}
}

// publishSpec does what `pathfrost publish` does.
func publishSpec(ctx context.Context, d *Deployment, skippedNames ...string) (Outcome, error) {
	plan, err := checkNodes(ctx, d)
	if err != nil && !errors.Is(err, ErrNoAnswer) {
		return Outcome{}, err
	}
	plan.SkippedNames = skippedNames
	if err := d.CheckKeyReplacement(plan); err != nil {
		return Outcome{}, err
	}
	return d.PublishPlan(ctx, plan)
}

func removeBridge(d *Deployment, name string) {
	d.Spec.Bridges = slices.DeleteFunc(slices.Clone(d.Spec.Bridges), func(node Node) bool { return node.Name == name })
}

// addBridge gives the new bridge the ports of bridge-1, on another address.
func addBridge(d *Deployment, number int) {
	added := d.Spec.Bridges[0]
	host := fmt.Sprintf("127.0.%d.%d", 1+number/256, number%256)
	added.Name, added.URL, added.BrowserURL, added.LinkAddress = fmt.Sprint("bridge-", number), "wss://"+host+":1", "", host+":2"
	added.Settings = nil
	d.Spec.Bridges = append(slices.Clone(d.Spec.Bridges), added)
}

// getBridgeSettings returns the published settings of bridge-1.
func getBridgeSettings(manifest *cluster.Manifest) string {
	node, _ := manifest.FindNode("bridge-1")
	return node.Settings
}
