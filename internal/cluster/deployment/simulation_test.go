package deployment

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pelletier/go-toml/v2"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

var simulationSeedCount = flag.Uint64("simulation-seeds", 8, "the number of seeds of TestNoConfirmedChangeIsLostUnderRandomFaults")

const (
	simulationDuration = time.Minute
	// maxRemovableBridges keeps the permanent nodes a majority.
	maxRemovableBridges = 2
)

// simulation runs two copies of the operator directory against nodes that crash, lose their disks and are partitioned.
type simulation struct {
	*testNetwork
	permanentNames []string

	// historyMutex guards the fields below.
	historyMutex sync.Mutex
	// copyPaths has the directory of each copy.
	copyPaths [2]string
	// snapshots has each node's earlier disks. The first is as `init` wrote it.
	snapshots map[string][]string
	// amnesicNames are the nodes that have lost their disks and not caught up.
	amnesicNames      []string
	signed, confirmed []*cluster.Manifest
	// revokedKeys are the confirmed revocations that have not been lost with every disk that held them.
	revokedKeys                 []cluster.Key
	interimCount, diskLossCount int
}

func getCopyName(index int) string { return fmt.Sprint("copy-", index) }

// openCopy drops a new bridge that was never signed, since both copies would make keys for that name.
func (s *simulation) openCopy(index int) *Deployment {
	d, err := Open(s.copyPaths[index])
	require.NoError(s.t, err)
	d.Spec.Bridges = slices.DeleteFunc(d.Spec.Bridges, func(bridge Node) bool {
		_, isListed := d.GetNewestManifest().FindNode(bridge.Name)
		return !isListed
	})
	return s.connectCopy(getCopyName(index), d)
}

func (s *simulation) saveSpec(d *Deployment) {
	text, err := toml.Marshal(d.Spec)
	require.NoError(s.t, errors.Join(err, os.WriteFile(filepath.Join(d.GetOperatorDirectory(), SpecFileName), text, 0o600)))
}

func (s *simulation) editSpec(d *Deployment, random *rand.Rand, uniqueNumber int) {
	removable := slices.DeleteFunc(slices.Clone(d.Spec.Bridges), func(node Node) bool { return slices.Contains(s.permanentNames, node.Name) })
	switch choice := random.IntN(10); {
	case choice == 0 && len(removable) < maxRemovableBridges:
		addBridge(d, uniqueNumber)
	case choice == 1 && len(removable) > 0:
		removeBridge(d, removable[random.IntN(len(removable))].Name)
	case choice > 2:
		names, _ := d.Spec.Settings["bridge"]["deny_list"].([]any)
		d.Spec.Settings["bridge"]["deny_list"] = append(names, fmt.Sprintf("name-%d.example", uniqueNumber))
	}
	s.saveSpec(d)
}

// runPublish records the result, and then does what its error advises.
func (s *simulation) runPublish(ctx context.Context, d *Deployment, skippedNames ...string) error {
	outcome, err := publishSpec(ctx, d, skippedNames...)
	s.historyMutex.Lock()
	defer s.historyMutex.Unlock()
	if outcome.Manifest != nil {
		s.signed = append(s.signed, outcome.Manifest)
	}
	if outcome.IsConfirmed {
		s.confirmed = append(s.confirmed, outcome.Manifest)
	}
	if outcome.QuorumError != nil {
		s.interimCount++
	}
	if len(outcome.Revoked) > 0 {
		s.revokedKeys = slices.DeleteFunc(append(s.revokedKeys, outcome.Manifest.ListRevokedKeys()...), s.isRevocationLost)
	}
	for _, name := range outcome.Added {
		if s.snapshots[name] == nil {
			s.snapshots[name] = []string{filepath.Join(d.Path, name)}
			s.startNode(s.snapshots[name][0])
		}
	}
	if match := regexp.MustCompile(`lacks: remove (\S+)`).FindStringSubmatch(fmt.Sprint(err)); match != nil {
		removeBridge(d, match[1])
		s.saveSpec(d)
	}
	return err
}

func (s *simulation) isRevocationLost(key cluster.Key) bool {
	return !slices.ContainsFunc(s.listNodeNames(), func(name string) bool { return bytes.Contains(s.getNode(name).GetRevocations(), key[:]) })
}

// replaceOlderCopy copies the other directory, which may be in the middle of a publish, if that has the higher reserved version.
func (s *simulation) replaceOlderCopy(index int) {
	s.historyMutex.Lock()
	defer s.historyMutex.Unlock()
	if other := s.openCopy(1 - index); other.getVerifiedVersion() > s.openCopy(index).getVerifiedVersion() {
		s.copyPaths[index] = copyOperatorDirectory(s.t, other).Path
	}
}

// runOperator publishes until ctx ends, and kills a fifth of the commands.
func (s *simulation) runOperator(ctx context.Context, index int) {
	random := rand.New(rand.NewPCG(s.seed, uint64(index)))
	for uniqueNumber := 100 + index; ctx.Err() == nil; uniqueNumber += 2 {
		time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
		if random.IntN(6) == 0 {
			s.replaceOlderCopy(index)
		}
		d, timeout := s.openCopy(index), time.Hour
		if s.editSpec(d, random, uniqueNumber); random.IntN(5) == 0 {
			timeout = time.Duration(random.Int64N(int64(10 * s.maxDelay)))
		}
		commandContext, cancel := context.WithTimeout(s.t.Context(), timeout)
		_ = s.runPublish(commandContext, d) // It may fail for any fault.
		cancel()
	}
}

// restartNode gives the node its current disk, or an earlier one while that leaves a minority of the nodes amnesic.
func (s *simulation) restartNode(name string, random *rand.Rand) {
	s.historyMutex.Lock()
	defer s.historyMutex.Unlock()
	s.amnesicNames = slices.DeleteFunc(s.amnesicNames, func(name string) bool {
		node := s.getNode(name)
		return node.IsCaughtUp() && slices.ContainsFunc(s.confirmed, func(confirmed *cluster.Manifest) bool { return bytes.Equal(confirmed.Signed, node.View().Signed) })
	})
	s.snapshots[name] = append(s.snapshots[name], s.getNode(name).directory)
	index, amnesicNames := len(s.snapshots[name])-1, sortUniqueNames(s.amnesicNames, []string{name})
	if slices.Contains(s.permanentNames, name) && len(amnesicNames) <= (len(s.permanentNames)-1)/2 {
		index, s.amnesicNames = random.IntN(index), amnesicNames
		s.diskLossCount++
	}
	s.startNode(s.snapshots[name][index])
	s.revokedKeys = slices.DeleteFunc(s.revokedKeys, s.isRevocationLost)
}

// runFaults also stands in for the nodes' timers, so that the seed chooses their peers.
func (s *simulation) runFaults(ctx context.Context) {
	var syncs sync.WaitGroup
	defer syncs.Wait()
	side := []string{getCopyName(0)}
	for random := rand.New(rand.NewPCG(s.seed, 2)); ctx.Err() == nil; {
		time.Sleep(time.Duration(random.Int64N(int64(s.maxDelay))))
		names := s.listNodeNames()
		name := names[random.IntN(len(names))]
		if random.IntN(3) > 0 {
			name = s.permanentNames[random.IntN(len(s.permanentNames))]
		}
		switch choice, node := random.IntN(60), s.getNode(name); {
		case choice < 1:
			side = append(slices.DeleteFunc(names, func(string) bool { return random.IntN(2) == 0 }), getCopyName(0))
			s.setPartition(side)
		case choice < 2:
			s.setPartition()
		case choice < 4:
			s.restartNode(name, random)
		case choice < 6: // The node returns on the other side of the partition.
			s.restartNode(name, random)
			if others := subtractItems(side, []string{name}); len(others) < len(side) {
				side = others
			} else {
				side = append(side, name)
			}
			s.setPartition(side)
		case !node.IsCaughtUp() && !node.IsRevoked():
			syncs.Go(func() { node.CatchUp(ctx, s.newNodeCaller(node)) })
		case choice < 10:
			peers := node.View().Nodes
			peer := peers[random.IntN(len(peers))]
			syncs.Go(func() { _, _ = node.SyncPeer(ctx, s.newNodeCaller(node), peer) })
		}
	}
}

// checkHistory checks that every manifest which could replace a confirmed one has all of its changes.
func (s *simulation) checkHistory() {
	for _, confirmed := range s.confirmed {
		deniedNames := regexp.MustCompile(`name-\d+\.`).FindAllString(getBridgeSettings(confirmed), -1)
		for _, later := range s.signed {
			if later.Directory.Version < confirmed.Directory.Version {
				continue
			}
			lostNames := slices.DeleteFunc(slices.Clone(deniedNames), func(name string) bool { return strings.Contains(getBridgeSettings(later), name) })
			lostKeys := slices.Concat(
				cluster.SubtractKeys(cluster.HashNodeKeys(confirmed.Nodes), slices.Concat(cluster.HashNodeKeys(later.Nodes), later.ListRevokedKeys())),
				cluster.SubtractKeys(confirmed.ListRevokedKeys(), later.ListRevokedKeys()))
			if isFork := later.Directory.Version == confirmed.Directory.Version && later.GetDigest() != confirmed.GetDigest(); isFork || len(lostNames)+len(lostKeys) > 0 {
				s.t.Fatalf("version %#x replaces the confirmed %#x, and loses the names %v and %d changes of membership",
					later.Directory.Version, confirmed.Directory.Version, lostNames, len(lostKeys))
			}
		}
	}
}

// checkRecovery ends the faults. The nodes must converge, and one copy must publish without naming a node that it keeps.
func (s *simulation) checkRecovery() {
	s.setPartition()
	s.syncAllNodes()
	expected := s.getNode("broker-1").View()
	for _, node := range expected.Nodes {
		view := s.getNode(node.Name).View()
		if view.GetDigest() != expected.GetDigest() || len(cluster.SubtractKeys(cluster.HashNodeKeys(view.Nodes), s.revokedKeys)) != len(expected.Nodes) {
			s.t.Fatalf("%s has version %#x with %d nodes, expected %#x with %d and no revoked one",
				node.Name, view.Directory.Version, len(view.Nodes), expected.Directory.Version, len(expected.Nodes))
		}
	}
	var results []error
	for attempt := range 2 * (1 + maxRemovableBridges) {
		d := s.openCopy(attempt % 2)
		removedNames := slices.DeleteFunc(s.listNodeNames(), func(name string) bool {
			return slices.ContainsFunc(d.Spec.listServers(), func(listed server) bool { return listed.Name == name })
		})
		if results = append(results, s.runPublish(s.t.Context(), d, removedNames...)); results[attempt] == nil && !d.HasPendingPublish() {
			return
		}
	}
	s.t.Errorf("no copy can publish: %v", errors.Join(results...))
}

func TestNoConfirmedChangeIsLostUnderRandomFaults(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	for seed := range *simulationSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				network, d := newTestNetwork(t, 1+int(seed%3), 1)
				network.seed, network.maxDelay = seed, 100*time.Millisecond
				s := &simulation{
					testNetwork: network, permanentNames: network.listNodeNames(), confirmed: []*cluster.Manifest{d.Manifest},
					copyPaths: [2]string{d.Path, copyOperatorDirectory(t, d).Path}, snapshots: map[string][]string{},
				}
				for _, name := range s.permanentNames {
					s.snapshots[name] = []string{filepath.Join(d.Path, name)}
				}
				ctx, cancel := context.WithTimeout(t.Context(), simulationDuration)
				defer cancel()
				var actors sync.WaitGroup
				actors.Go(func() { s.runOperator(ctx, 0) })
				actors.Go(func() { s.runOperator(ctx, 1) })
				s.runFaults(ctx)
				actors.Wait()
				s.checkHistory()
				s.checkRecovery()
				s.checkHistory()
				t.Logf("%d manifests sent, %d confirmed, %d revocations without a majority, %d disks lost", len(s.signed), len(s.confirmed)-1, s.interimCount, s.diskLossCount)
			})
		})
	}
}
