package front

import (
	"context"
	"hash/maphash"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/front/upstream"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/netutil/netpolicy"
	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// passKeyInterval bounds how long a front lacks the key after a rotation, and
	// passKeyRetryInterval after the first broker comes up.
	passKeyInterval      = 10 * time.Second
	passKeyRetryInterval = 500 * time.Millisecond
	// In each usePeriod, a pass gives priority to a handshake and to the three
	// requests of one offer. A public prefix gets 100 a second, as at a broker.
	usePeriod     = 10 * time.Second
	maxPassUses   = 4
	maxPrefixUses = 1000
	// maxUseCounts bounds the table to 10 MB; a full one ends its period early.
	maxUseCounts = 1 << 18
	// relayTableSize keeps 94% of 60,000 relays from sharing an entry, in 8 MB.
	relayTableSize = 1 << 20
)

// priorities recognizes sessions and relays that the brokers already serve. It
// keeps only hashes under a random seed, in memory.
type priorities struct {
	seed    maphash.Seed
	passKey atomic.Pointer[signaling.PassKey]
	// relays holds the hash of each address whose last relay request a broker opened.
	relays []atomic.Uint64

	// mutex guards the fields below.
	mutex       sync.Mutex
	useCounts   map[uint64]int
	periodStart time.Time
}

func newPriorities() *priorities {
	return &priorities{seed: maphash.MakeSeed(), relays: make([]atomic.Uint64, relayTableSize)}
}

// refreshPassKey keeps the brokers' current key until ctx ends.
func (p *priorities) refreshPassKey(ctx context.Context, balancer *upstream.Balancer) {
	for ctx.Err() == nil {
		requestContext, cancel := context.WithTimeout(ctx, passKeyInterval)
		response, err := balancer.Send(requestContext, upstream.Request{Path: signaling.ClientPath, Body: []byte(signaling.PassKeyRequest)})
		cancel()
		delay := passKeyInterval
		if err != nil {
			delay = passKeyRetryInterval
		} else if response.StatusCode == http.StatusOK && len(response.Body) == len(signaling.PassKey{}) {
			p.passKey.Store(new(signaling.PassKey(response.Body)))
		}
		_ = backoff.Sleep(ctx, delay) // The loop's condition sees the error.
	}
}

func (p *priorities) isValidPass(pass signaling.Pass) bool {
	key := p.passKey.Load()
	return key != nil && key.VerifyPass(pass)
}

// usePass reports whether pass is valid and within its limits, and counts the use.
func (p *priorities) usePass(pass signaling.Pass, source netip.Addr) bool {
	if !p.isValidPass(pass) {
		return false
	}
	passHash, prefixHash := maphash.Comparable(p.seed, pass), maphash.Comparable(p.seed, netpolicy.GetPrefix(source))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.periodStart) > usePeriod || len(p.useCounts) >= maxUseCounts {
		p.useCounts, p.periodStart = map[uint64]int{}, time.Now()
	}
	if p.useCounts[passHash] >= maxPassUses || netpolicy.IsPublic(source) && p.useCounts[prefixHash] >= maxPrefixUses {
		return false
	}
	p.useCounts[passHash]++
	p.useCounts[prefixHash]++
	return true
}

// addKnownAddress gives the next handshake from address priority. A page cannot put a
// pass in its ClientHello, so relays are known by address.
func (p *priorities) addKnownAddress(address netip.Addr) {
	hash := maphash.Comparable(p.seed, address)
	p.relays[hash%relayTableSize].Store(hash)
}

// isKnownAddress returns what takeKnownAddress would, and changes nothing.
func (p *priorities) isKnownAddress(address netip.Addr) bool {
	hash := maphash.Comparable(p.seed, address)
	return p.relays[hash%relayTableSize].Load() == hash
}

// takeKnownAddress reports whether addKnownAddress was called for address since the last takeKnownAddress.
func (p *priorities) takeKnownAddress(address netip.Addr) bool {
	hash := maphash.Comparable(p.seed, address)
	return p.relays[hash%relayTableSize].CompareAndSwap(hash, 0)
}
