package upstream

import (
	"bytes"
	"context"
	"crypto/sha256"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/netutil/atomicfile"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/netutil/statefile"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/frontgrant"
)

const (
	// tableInterval bounds how long a front lacks a published change of the brokers. It is also the timeout of a request for the table.
	tableInterval = 2 * time.Second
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
	// configuredAddresses are the members while the table is empty.
	configuredAddresses []string
	// filePath is empty without a state directory. A file with another configurationHash is ignored.
	filePath          string
	configurationHash []byte
	saver             statefile.Saver
	// rootKey is nil until enough nodes have named one. Until then witnesses has the key that each has named.
	rootKey   *cluster.Key
	witnesses map[string]cluster.Key
}

// FollowBrokerTable replaces the nodes with those of the operator's signed table, in a deployment
// that has one, until ctx ends. region is the front's. With a stateDirectory, a restart does not need
// the configured nodes. It must return before Close.
//
// It also asks the configured nodes that are not in the table. Otherwise a table of unreachable
// brokers, or of a thief's, could never be replaced.
func (b *Balancer) FollowBrokerTable(ctx context.Context, region, stateDirectory string) {
	f := &tableFollower{Balancer: b, region: region, configuredAddresses: b.listAddresses(), witnesses: map[string]cluster.Key{}}
	if stateDirectory != "" {
		f.loadTable(filepath.Join(stateDirectory, tableFileName))
	}
	defer f.saver.Flush()
	startTime := time.Now()
	for delay := healthInterval; backoff.Sleep(ctx, delay-time.Since(startTime)) == nil; delay = min(2*delay, tableInterval) {
		startTime = time.Now()
		f.fetchTables(ctx)
		f.saver.RetryFailed()
	}
}

func (b *Balancer) listAddresses() (addresses []string) {
	for _, m := range b.listMembers() {
		addresses = append(addresses, m.address)
	}
	return addresses
}

// fetchTables asks all sources at once.
func (f *tableFollower) fetchTables(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, tableInterval)
	defer cancel()
	request := Request{Path: signaling.ClientPath, Body: frontgrant.MarshalTableRequest(f.version)}
	members, memberAddresses := f.listMembers(), f.listAddresses()
	var mutex sync.Mutex
	handleResponse := func(address string, response *Response, err error) {
		if err == nil && response.StatusCode == http.StatusOK {
			mutex.Lock()
			defer mutex.Unlock()
			f.adoptReply(address, response.Body)
		}
	}
	var requests sync.WaitGroup
	defer requests.Wait()
	for _, source := range members {
		if source.isResponsive() {
			requests.Go(func() {
				response, _, err := f.sendToNode(ctx, source.node, request, &attempt{startTime: time.Now()}, false)
				handleResponse(source.address, response, err)
			})
		}
	}
	for _, address := range f.configuredAddresses {
		if !slices.Contains(memberAddresses, address) {
			requests.Go(func() {
				response, err := sendOnNewConnection(ctx, address, request)
				handleResponse(address, response, err)
			})
		}
	}
}

// sendOnNewConnection reaches a node that is no member, and keeps no connection to it.
func sendOnNewConnection(ctx context.Context, address string, request Request) (*Response, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	conn := newConnection(socket, address)
	defer conn.close()
	defer context.AfterFunc(ctx, conn.close)()
	started := conn.startStream(request)
	if started == nil {
		return nil, errConnectionClosed
	}
	<-started.done
	return &started.response, started.err
}

// adoptReply ignores an empty table that replaces none. Its root key would bind the front to a
// deployment without cells, and so make it ignore the tables of the next one at those addresses.
func (f *tableFollower) adoptReply(sourceAddress string, reply []byte) {
	rootKey, table, err := frontgrant.ParseTableReply(reply)
	if err != nil || f.version == 0 && len(table.Brokers) == 0 || !f.isTrustedKey(sourceAddress, rootKey) || table.Version <= f.version {
		return
	}
	f.version = table.Version
	if err := f.replaceMembers(table); err != nil {
		f.logger.Error("the published broker table is invalid", "error", err)
	} else if f.filePath != "" {
		content := slices.Concat(f.configurationHash, reply)
		if err := f.saver.Save(func() error { return atomicfile.WriteState(f.filePath, content) }); err != nil {
			f.logger.Warn("the broker table is not saved yet; retrying", "error", err)
		}
	}
}

// loadTable adopts the table and the root key in filePath.
func (f *tableFollower) loadTable(filePath string) {
	digest := sha256.New()
	for _, address := range f.configuredAddresses {
		digest.Write([]byte(address + "\n"))
	}
	f.filePath, f.configurationHash = filePath, digest.Sum(nil)
	content, _ := os.ReadFile(filePath)
	reply, isSameConfiguration := bytes.CutPrefix(content, f.configurationHash)
	if rootKey, table, err := frontgrant.ParseTableReply(reply); isSameConfiguration && err == nil && f.replaceMembers(table) == nil {
		f.rootKey, f.version = &rootKey, table.Version
	}
}

// isTrustedKey records that the node at sourceAddress has named rootKey.
func (f *tableFollower) isTrustedKey(sourceAddress string, rootKey cluster.Key) bool {
	if f.rootKey != nil {
		return *f.rootKey == rootKey
	}
	f.witnesses[sourceAddress] = rootKey
	count := 0
	for _, named := range f.witnesses {
		if named == rootKey {
			count++
		}
	}
	if count >= min(rootKeyWitnessCount, len(f.configuredAddresses)) {
		f.rootKey = &rootKey
	}
	return f.rootKey != nil
}

// replaceMembers keeps the connections of the nodes whose address is in table.
func (f *tableFollower) replaceMembers(table cluster.BrokerTable) error {
	addresses, placements, err := f.resolveTable(table)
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
		broker := placements[index]
		next[index].cell, next[index].region, next[index].isNear = broker.Cell, broker.Region, broker.Region == f.region
	}
	f.members.Store(&next)
	for _, m := range previous {
		if !slices.Contains(addresses, m.address) {
			time.AfterFunc(removalDelay, m.stop)
		}
	}
	if len(table.Brokers) > 0 {
		f.logger.Info("adopted the published broker table", "broker_count", len(next))
	} else if !slices.EqualFunc(previous, next, func(a, b member) bool { return a.node == b.node }) {
		f.logger.Info("returned to the configured brokers", "broker_count", len(next))
	}
	return nil
}

// resolveTable returns the address and the placement of each member.
func (f *tableFollower) resolveTable(table cluster.BrokerTable) (addresses []string, _ []cluster.Placement, err error) {
	if len(table.Brokers) == 0 {
		return f.configuredAddresses, make([]cluster.Placement, len(f.configuredAddresses)), nil
	}
	var urls []string
	for _, broker := range table.Brokers {
		urls = append(urls, broker.BrokerURL)
	}
	addresses, err = ParseURLs(urls)
	return addresses, table.Brokers, err
}
