package upstream

import (
	"bytes"
	"context"
	"crypto/sha256"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/netutil/atomicfile"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/frontgrant"
)

const (
	// tableInterval bounds how long a front lacks a published change of the brokers.
	tableInterval = 2 * time.Second
	// tableRequestTimeout keeps one slow node from delaying the requests to the others.
	tableRequestTimeout = time.Second
	// rootKeyWitnessCount configured nodes must name one root key before a front trusts it, so
	// that a single seized broker cannot replace the others.
	rootKeyWitnessCount = 2
	// removalDelay lets a node that has left the table finish its offers.
	removalDelay = signaling.SearchTimeout + time.Second
	// tableFileName holds the hash of the configured addresses, and then the reply with the adopted table.
	tableFileName = "broker-table.bin"
)

// tableFollower is the state of FollowBrokerTable.
type tableFollower struct {
	*Balancer
	region  string
	version uint64
	// filePath is empty without a state directory. A file with another configurationHash is ignored.
	filePath          string
	configurationHash []byte
	// rootKey is nil until enough nodes have named one. Until then witnesses has the key that each has named.
	rootKey   *cluster.Key
	witnesses map[*node]cluster.Key
}

// FollowBrokerTable replaces the nodes with those of the operator's signed table, in a deployment
// that has one, until ctx ends. region is the front's. With a stateDirectory, a restart does not need
// the configured nodes. It must return before Close.
func (b *Balancer) FollowBrokerTable(ctx context.Context, region, stateDirectory string) {
	f := &tableFollower{Balancer: b, region: region, witnesses: map[*node]cluster.Key{}}
	if stateDirectory != "" {
		f.loadTable(filepath.Join(stateDirectory, tableFileName))
	}
	for delay := healthInterval; backoff.Sleep(ctx, delay) == nil; delay = min(2*delay, tableInterval) {
		for _, source := range b.listMembers() {
			if source.isResponsive() {
				f.fetchTable(ctx, source.node)
			}
		}
	}
}

func (f *tableFollower) fetchTable(ctx context.Context, source *node) {
	ctx, cancel := context.WithTimeout(ctx, tableRequestTimeout)
	defer cancel()
	response, _, err := f.sendToNode(ctx, source, Request{Path: signaling.ClientPath, Body: frontgrant.MarshalTableRequest(f.version)}, &attempt{startTime: time.Now()}, false)
	if err != nil || response.StatusCode != http.StatusOK {
		return
	}
	rootKey, table, err := frontgrant.ParseTableReply(response.Body)
	if err != nil || !f.isTrustedKey(source, rootKey) || table.Version <= f.version {
		return
	}
	f.version = table.Version
	if err := f.replaceMembers(table); err != nil {
		f.logger.Error("the published broker table is invalid", "error", err)
	} else if f.filePath != "" {
		if err := atomicfile.WriteState(f.filePath, slices.Concat(f.configurationHash, response.Body)); err != nil {
			f.logger.Warn("cannot save the broker table", "error", err)
		}
	}
}

// loadTable adopts the table and the root key in filePath. The members must still be the configured nodes.
func (f *tableFollower) loadTable(filePath string) {
	digest := sha256.New()
	for _, m := range f.listMembers() {
		digest.Write([]byte(m.address + "\n"))
	}
	f.filePath, f.configurationHash = filePath, digest.Sum(nil)
	content, _ := os.ReadFile(filePath)
	reply, isSameConfiguration := bytes.CutPrefix(content, f.configurationHash)
	if rootKey, table, err := frontgrant.ParseTableReply(reply); isSameConfiguration && err == nil && f.replaceMembers(table) == nil {
		f.rootKey, f.version = &rootKey, table.Version
	}
}

// isTrustedKey records that source has named rootKey.
func (f *tableFollower) isTrustedKey(source *node, rootKey cluster.Key) bool {
	if f.rootKey != nil {
		return *f.rootKey == rootKey
	}
	f.witnesses[source] = rootKey
	count := 0
	for _, named := range f.witnesses {
		if named == rootKey {
			count++
		}
	}
	if count >= min(rootKeyWitnessCount, len(f.listMembers())) {
		f.rootKey = &rootKey
	}
	return f.rootKey != nil
}

// replaceMembers keeps the connections of the nodes whose address is in table.
func (f *tableFollower) replaceMembers(table cluster.BrokerTable) error {
	var urls []string
	for _, broker := range table.Brokers {
		urls = append(urls, broker.BrokerURL)
	}
	addresses, err := ParseURLs(urls)
	if err != nil {
		return err
	}
	previous, next := f.listMembers(), make([]member, len(addresses))
	for index, address := range addresses {
		if keptIndex := slices.IndexFunc(previous, func(m member) bool { return m.address == address }); keptIndex >= 0 {
			next[index] = previous[keptIndex]
		} else {
			next[index] = f.startMember(address, index)
		}
		broker := table.Brokers[index]
		next[index].cell, next[index].region, next[index].isNear = broker.Cell, broker.Region, broker.Region == f.region
	}
	f.members.Store(&next)
	for _, m := range previous {
		if !slices.Contains(addresses, m.address) {
			time.AfterFunc(removalDelay, m.stop)
		}
	}
	f.logger.Info("adopted the published broker table", "broker_count", len(next))
	return nil
}
