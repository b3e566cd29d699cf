// Package resolver finds a working address for a front or a STUN server on a network
// whose DNS may be poisoned. Race tries, in this order, the addresses that last worked,
// those in the signed directory, the system's resolver, DNS over HTTPS and plain DNS
// over other routes.
package resolver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/netutil/atomicfile"
	"pathfrost.org/pathfrost/internal/netutil/netpolicy"
	"pathfrost.org/pathfrost/internal/netutil/statefile"
)

const (
	// stateFileName has one line "NAME ADDRESS" for each saved address, the newest first.
	stateFileName = statefile.AddressesName
	// maxSavedCount bounds the saved addresses, and also the demoted ones.
	maxSavedCount = 64
	// distrustDelay is how long the races for a host may fail before its known addresses count as possibly
	// reassigned. It outlasts a server's restart, which therefore shows its name to no fallback server.
	distrustDelay = 20 * time.Second
)

// Config configures a Resolver. The zero value uses only the system's resolver.
type Config struct {
	// Store supplies the signed addresses and the DNS over HTTPS servers.
	Store *directory.Store
	// StateDirectory keeps the addresses that last worked; IsReadOnly only reads them.
	StateDirectory string
	IsReadOnly     bool
	// GuardSave, if set, runs each write to StateDirectory.
	GuardSave statefile.Guard
	// AllowPrivate accepts DNS answers in private ranges, for closed networks.
	AllowPrivate bool
	// LookupHost is the system's resolver. Nil means net.DefaultResolver.
	LookupHost func(ctx context.Context, network, host string) ([]netip.Addr, error)
	// LookupText is its LookupTXT.
	LookupText func(ctx context.Context, name string) ([]string, error)
	// ConnectDoH connects to a DNS over HTTPS server. Nil turns DNS over HTTPS off.
	ConnectDoH func(ctx context.Context, serverURL string) (DoHConn, error)
	// DialFallback opens the sockets to plain name servers. It needs ConnectDoH. Nil turns every fallback server off.
	DialFallback func(ctx context.Context, network, address string) (net.Conn, error)
	// Lifetime ends the lookups in progress, which outlive a Race.
	Lifetime context.Context
	Logger   *slog.Logger
}

// record is one address of a host name.
type record struct {
	host    string
	address netip.Addr
}

// Resolver is safe for concurrent use.
type Resolver struct {
	config    Config
	saver     statefile.Saver
	pipelines *pipelinePool

	// mutex guards the fields below, and orders writes of the state file.
	mutex sync.Mutex
	// saved has at most one address of each family for a host, the newest first.
	saved []record
	// learned holds the records that Confirm has added to saved.
	learned []record
	// demoted addresses accept connections but do not deliver replies.
	demoted []record
	lookups map[lookupKey]*lookup
	// failureTimeByHost has the end of the first failed Race that started after clearTime.
	failureTimeByHost map[string]time.Time
	clearTime         time.Time
	// hasServiceFailureByHost is set by SetServiceFailure.
	hasServiceFailureByHost map[string]bool
	// workingServer gave the last address from a lookup at which an attempt succeeded. It is zero on a new network.
	workingServer NameServer
}

// New returns a Resolver that has sent nothing.
func New(config Config) *Resolver {
	if config.Store == nil {
		config.Store = directory.NewStore(&directory.Link{Bootstrap: &directory.Directory{}}, nil, nil)
	}
	if config.LookupHost == nil {
		config.LookupHost = net.DefaultResolver.LookupNetIP
	}
	if config.LookupText == nil {
		config.LookupText = net.DefaultResolver.LookupTXT
	}
	if config.Lifetime == nil {
		config.Lifetime = context.Background()
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	r := &Resolver{config: config, lookups: map[lookupKey]*lookup{}, saver: statefile.Saver{Guard: config.GuardSave}}
	r.pipelines = &pipelinePool{lifetime: config.Lifetime, dial: config.DialFallback, pipelinesByAddress: map[string][]*pipeline{}, slotsByAddress: map[string]chan struct{}{}}
	r.failureTimeByHost, r.hasServiceFailureByHost = map[string]time.Time{}, map[string]bool{}
	if config.StateDirectory != "" {
		r.saved = r.readRecords()
	}
	return r
}

// readRecords reads the state file. It is a hint: a missing file or a damaged line only costs a lookup.
func (r *Resolver) readRecords() (records []record) {
	text, _ := os.ReadFile(filepath.Join(r.config.StateDirectory, stateFileName))
	for line := range strings.Lines(string(text)) {
		host, addressText, _ := strings.Cut(strings.TrimSpace(line), " ")
		if address, err := netip.ParseAddr(addressText); err == nil && len(records) < maxSavedCount {
			records = append(records, record{host, address})
		}
	}
	return records
}

// writeRecords adds records, the newest first, to the state file. It reads the file again, so that
// it does not restore the names of an operator that the user has removed since New.
func (r *Resolver) writeRecords(records []record) error {
	merged := r.readRecords()
	for _, added := range slices.Backward(records) {
		merged = replaceRecord(merged, added)
	}
	var text []byte
	for _, saved := range merged {
		text = fmt.Appendln(text, saved.host, saved.address)
	}
	return atomicfile.WriteState(filepath.Join(r.config.StateDirectory, stateFileName), text)
}

// replaceRecord prepends first, and deletes the record with its host and address family.
func replaceRecord(records []record, first record) []record {
	return prependRecord(slices.DeleteFunc(records, func(other record) bool {
		return other.host == first.host && other.address.Is4() == first.address.Is4()
	}), first)
}

// Confirm records that the real server of host answered at address, which the next
// Race then tries first, also after a restart.
func (r *Resolver) Confirm(host string, address netip.Addr) {
	confirmed := record{directory.NormalizeHostName(host), address}
	if _, err := netip.ParseAddr(host); err == nil || !address.IsValid() {
		return
	}
	// A VPN's resolver answers with test addresses that are valid only while it runs.
	if netpolicy.IsInTestRange(address) && !r.config.Store.Current().IsTestNetwork {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.demoted = slices.DeleteFunc(r.demoted, func(other record) bool { return other == confirmed })
	if slices.Contains(r.saved, confirmed) {
		r.saver.RetryFailed()
		return
	}
	r.saved, r.learned = replaceRecord(r.saved, confirmed), replaceRecord(r.learned, confirmed)
	if r.config.StateDirectory == "" || r.config.IsReadOnly {
		return
	}
	learned := slices.Clone(r.learned)
	if err := r.saver.Save(func() error { return r.writeRecords(learned) }); err != nil {
		r.config.Logger.Warn("cannot save the working addresses", "error", err)
	}
}

// FlushState waits for the pending writes of the state file.
func (r *Resolver) FlushState() { r.saver.Flush() }

// Demote makes Race try address last, until Confirm or Reset. It is for an address at
// which an attempt succeeds but the service fails, such as one that a CDN has reassigned.
func (r *Resolver) Demote(host string, address netip.Addr) {
	demoted := record{directory.NormalizeHostName(host), address}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.demoted = prependRecord(slices.DeleteFunc(r.demoted, func(other record) bool { return other == demoted }), demoted)
}

// Reset forgets the lookups, the failures, the demotions and which name server worked. Call it when the host's network changes.
func (r *Resolver) Reset() {
	r.pipelines.closePipelines()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.demoted, r.workingServer = nil, NameServer{}
	clear(r.lookups)
	clear(r.hasServiceFailureByHost)
	clear(r.failureTimeByHost)
}

// ClearFailures forgets the failures of all hosts, also of the races in progress. Call it when any
// host has given the service: the caller is then not locked out, and needs no fallback server.
func (r *Resolver) ClearFailures() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.clearTime = time.Now()
	clear(r.failureTimeByHost)
}

// SetServiceFailure records whether host accepts connections and then fails their requests.
// If so, a successful Race for it clears no other host's failure.
func (r *Resolver) SetServiceFailure(host string, hasFailed bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hasServiceFailureByHost[host] = hasFailed
}

func (r *Resolver) recordSuccess(host string) {
	r.mutex.Lock()
	delete(r.failureTimeByHost, host)
	hasServiceFailure := r.hasServiceFailureByHost[host]
	r.mutex.Unlock()
	if !hasServiceFailure {
		r.ClearFailures()
	}
}

func (r *Resolver) recordFailure(host string, startTime time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.failureTimeByHost[host].IsZero() && startTime.After(r.clearTime) {
		r.failureTimeByHost[host] = time.Now()
	}
}

// hasPersistentFailure reports whether a Race for host failed distrustDelay ago or more, and nothing has cleared that.
func (r *Resolver) hasPersistentFailure(host string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	failureTime, hasFailed := r.failureTimeByHost[host]
	return hasFailed && time.Since(failureTime) >= distrustDelay
}

func prependRecord(records []record, first record) []record {
	return slices.Insert(records[:min(len(records), maxSavedCount-1)], 0, first)
}

// listAddresses returns the saved addresses of host, the newest first, and the demoted
// ones, the oldest first.
func (r *Resolver) listAddresses(host string) (saved, demoted []netip.Addr) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, entry := range r.saved {
		if entry.host == host {
			saved = append(saved, entry.address)
		}
	}
	for _, entry := range slices.Backward(r.demoted) {
		if entry.host == host {
			demoted = append(demoted, entry.address)
		}
	}
	return saved, demoted
}

// The errors of a lookup. Neither they nor other lookup errors contain an address.
var (
	ErrPrivateAnswer = errors.New("answered with a private address, a sign of DNS poisoning")
	ErrNoSuchHost    = errors.New("answered that the name does not exist")
	ErrNoAnswer      = errors.New("did not answer")
)
