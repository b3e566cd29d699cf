package direct

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"strings"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"pathfrost.org/pathfrost/internal/transport/udp"
)

const (
	// Placeholders are drawn from 240.0.0.0/4, which no network routes, below 255.0.0.0. They are random, so
	// that one which an application has kept from an earlier process is refused and reaches no other name.
	firstPlaceholder, placeholderCount = 240 << 24, 15 << 24
	// maxPlaceholders is more names than a user visits in a day. The one that has been unused for longest is replaced.
	maxPlaceholders = 8192
)

// PlaceholderTable gives names addresses of their own, by which packets are traced to names. It is safe for concurrent use.
type PlaceholderTable struct {
	// mutex guards the fields below.
	mutex     sync.Mutex
	names     *simplelru.LRU[netip.Addr, string]
	addresses map[string]netip.Addr
}

func newPlaceholderTable() *PlaceholderTable {
	t := &PlaceholderTable{addresses: map[string]netip.Addr{}}
	t.names, _ = simplelru.NewLRU(maxPlaceholders, func(_ netip.Addr, name string) { delete(t.addresses, name) }) // It fails only for a size below 1.
	return t
}

// OpenPlaceholders returns the table of a device. From then on RouteProxy takes its addresses too,
// since an application may look a name up through the device, and connect through the proxy.
func (r *Router) OpenPlaceholders() *PlaceholderTable {
	r.placeholders.CompareAndSwap(nil, newPlaceholderTable())
	return r.placeholders.Load()
}

// restoreName replaces a known placeholder by its name, and returns any other destination unchanged.
func (r *Router) restoreName(destination udp.Address) udp.Address {
	if table := r.placeholders.Load(); table != nil && IsPlaceholder(destination.IP) {
		if named, isKnown := table.TranslateDestination(netip.AddrPortFrom(destination.IP, destination.Port)); isKnown {
			return named
		}
	}
	return destination
}

// IsPlaceholder reports whether address is in the range of placeholders.
func IsPlaceholder(address netip.Addr) bool {
	return address.Is4() && binary.BigEndian.Uint32(address.AsSlice())-firstPlaceholder < placeholderCount
}

// AssignAddress returns the placeholder of name, which is in lower case.
func (t *PlaceholderTable) AssignAddress(name string) netip.Addr {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	address, isAssigned := t.addresses[name]
	for !isAssigned {
		address, _ = netip.AddrFromSlice(binary.BigEndian.AppendUint32(nil, firstPlaceholder+rand.Uint32N(placeholderCount)))
		isAssigned = !t.names.Contains(address)
	}
	t.addresses[name] = address
	t.names.Add(address, name)
	return address
}

// FindAddress returns the zero value if name has no placeholder.
func (t *PlaceholderTable) FindAddress(name string) netip.Addr {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.addresses[strings.ToLower(name)]
}

// TranslateDestination replaces a placeholder by its name. It reports false for one that has none.
func (t *PlaceholderTable) TranslateDestination(destination netip.AddrPort) (_ udp.Address, isKnown bool) {
	if !IsPlaceholder(destination.Addr()) {
		return udp.FromAddrPort(destination), true
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	name, isKnown := t.names.Get(destination.Addr())
	return udp.Address{Name: name, Port: destination.Port()}, isKnown
}
