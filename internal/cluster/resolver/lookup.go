package resolver

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/netpolicy"
)

const (
	// lookupTimeout lets a system resolver reach its second server.
	lookupTimeout = 10 * time.Second
	// lookupDelay is how long a lookup may be silent before Race goes on beside it.
	lookupDelay = 2 * time.Second
	// repeatDelay is when a lookup at the system's resolver is repeated. That would resend a lost query only after 5 s.
	repeatDelay = 700 * time.Millisecond
	// fallbackDelay replaces it for a fallback server, of which a network may block most.
	fallbackDelay = 500 * time.Millisecond
	// answerTTL keeps the retries to a blocked server from repeating its lookups.
	answerTTL = time.Minute
	// dohFailureTTL bounds the rate of handshakes with a blocked DNS over HTTPS server.
	dohFailureTTL = 5 * time.Second
	// maxAnswerCount bounds the addresses of each family that are tried from one answer.
	maxAnswerCount = 4
)

type lookupKey struct {
	host   string
	server NameServer
}

func (s NameServer) isFallback() bool { return s.Source != SourceSystem && s.Source != SourceDoH }

// lookup is shared by concurrent races and outlives them, so that a caller with a
// short timeout gets the answer at its next attempt.
type lookup struct {
	// overdueTime is when a Race stops waiting for this lookup alone.
	overdueTime time.Time
	done        chan struct{}

	// These are set under Resolver.mutex before done is closed.
	addresses  []netip.Addr
	err        error
	expiryTime time.Time
	wasOverdue bool
}

// startLookup returns the lookup that is in progress or still valid, or starts one.
func (r *Resolver) startLookup(key lookupKey) *lookup {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous, startTime := r.lookups[key], time.Now()
	if previous != nil && (previous.expiryTime.IsZero() || startTime.Before(previous.expiryTime)) {
		return previous
	}
	started := &lookup{overdueTime: startTime.Add(lookupDelay), done: make(chan struct{})}
	if key.server.isFallback() {
		started.overdueTime = startTime.Add(fallbackDelay)
	}
	if previous != nil && previous.wasOverdue {
		started.overdueTime = startTime
	}
	r.lookups[key] = started
	go func() {
		defer close(started.done)
		addresses, err := r.queryAddresses(key)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		started.addresses, started.err, started.expiryTime = addresses, err, time.Now()
		started.wasOverdue = time.Since(startTime) > lookupDelay
		if err == nil {
			started.expiryTime = started.expiryTime.Add(answerTTL)
		} else if key.server.Source != SourceSystem {
			started.expiryTime = started.expiryTime.Add(dohFailureTTL)
		}
	}()
	return started
}

func (r *Resolver) queryAddresses(key lookupKey) (addresses []netip.Addr, err error) {
	ctx, cancel := context.WithTimeout(r.config.Lifetime, lookupTimeout)
	defer cancel()
	client, err := r.OpenClient(ctx, key.server)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	if key.server.Source == SourceSystem {
		addresses, err = lookUpWithRepeat(ctx, client, key.host)
	} else {
		addresses, err = client.LookupAddresses(ctx, key.host)
	}
	if err != nil {
		return nil, err
	}
	if len(addresses) == 0 {
		return nil, ErrNoSuchHost
	}
	addresses = slices.DeleteFunc(slices.Clone(addresses), func(address netip.Addr) bool {
		return !r.config.AllowPrivate && !netpolicy.IsPublic(address) && (key.host != "localhost" || !address.IsLoopback())
	})
	if len(addresses) == 0 {
		return nil, ErrPrivateAnswer
	}
	return interleaveFamilies(addresses), nil
}

// lookUpWithRepeat returns the result of the first lookup, or the addresses from its repetition if those come earlier.
func lookUpWithRepeat(ctx context.Context, client Client, host string) ([]netip.Addr, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	repeated := make(chan []netip.Addr, 1)
	defer time.AfterFunc(repeatDelay, func() {
		// net.Resolver merges concurrent lookups of one spelling.
		if addresses, err := client.LookupAddresses(ctx, host+"."); err == nil {
			repeated <- addresses
			cancel()
		}
	}).Stop()
	addresses, err := client.LookupAddresses(ctx, host)
	if err != nil && len(repeated) > 0 {
		return <-repeated, nil
	}
	return addresses, err
}

// interleaveFamilies alternates IPv4 and IPv6, starting with the family of the first
// address (RFC 8305, section 4), and applies maxAnswerCount.
func interleaveFamilies(addresses []netip.Addr) (ordered []netip.Addr) {
	var families [2][]netip.Addr
	for _, address := range addresses {
		if address = address.Unmap(); address.Is4() == addresses[0].Unmap().Is4() {
			families[0] = append(families[0], address)
		} else {
			families[1] = append(families[1], address)
		}
	}
	for index := range maxAnswerCount {
		for _, family := range families {
			if index < len(family) {
				ordered = append(ordered, family[index])
			}
		}
	}
	return ordered
}

// listLookupSteps puts first the name server that last worked on this network.
func (r *Resolver) listLookupSteps(host string, skipsDoH bool) (steps []step) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, server := range r.ListNameServers(host) {
		if skipsDoH && server.Source != SourceSystem {
			continue
		}
		index := len(steps)
		if server == r.workingServer {
			index = 0
		}
		steps = slices.Insert(steps, index, step{source: server.Source, key: lookupKey{host, server}})
	}
	return steps
}

// setWorkingServer ignores the zero value.
func (r *Resolver) setWorkingServer(server NameServer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.workingServer = cmp.Or(server, r.workingServer)
}
