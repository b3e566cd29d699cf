// Package censor is a packet filter that plays a national firewall on the access
// links of the hosts inside it.
package censor

import (
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"pathfrost.org/pathfrost/internal/lab/network"
)

// throttleBurstBytes lets a throttled flow send a few full-size packets at once.
const throttleBurstBytes = 4500

// Rule selects packets and says what happens to them. A rule that sets none of
// MaxPacketSize, MaxFlowBytes, Rate and Inspect drops everything that it selects.
type Rule struct {
	// Hosts selects the filters of NewHostFilter by name; nil selects every filter.
	Hosts map[string]bool
	// Match selects by remote address and port; nil selects every remote.
	Match func(remote netip.AddrPort) bool
	// Protocol selects TCP or UDP; 0 selects every protocol.
	Protocol network.Protocol

	// MaxPacketSize drops IP packets larger than this.
	MaxPacketSize int
	// MaxFlowBytes cuts a flow after this many payload bytes, both directions together.
	MaxFlowBytes int
	// Rate polices each flow to this many bytes per second.
	Rate float64
	// IsPerHost counts all selected flows of a host as one.
	IsPerHost bool
	// RateAfterBytes exempts the first payload bytes of each flow from Rate.
	RateAfterBytes int
	// Inspect cuts a flow from the first packet for which it returns true. It is
	// called concurrently for different hosts.
	Inspect func(*network.Packet) (isForbidden bool)
	// SendsResets passes the TCP packets that the rule would drop, and turns the inbound ones into resets.
	SendsResets bool
}

// MatchAddresses returns a Rule.Match that selects the given addresses.
func MatchAddresses(addresses ...netip.Addr) func(netip.AddrPort) bool {
	return func(remote netip.AddrPort) bool { return slices.Contains(addresses, remote.Addr()) }
}

// Censor applies rules to the hosts attached to it. The zero value passes
// everything, and it is safe for concurrent use.
type Censor struct {
	droppedPacketCount atomic.Int64
	// mutex guards rules.
	mutex sync.RWMutex
	rules []*Rule
}

// AddRule applies rule until remove is called.
func (c *Censor) AddRule(rule Rule) (remove func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.rules = append(c.rules, &rule)
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.rules = slices.DeleteFunc(c.rules, func(other *Rule) bool { return other == &rule })
	}
}

// GetDroppedPacketCount returns the number of packets that rules have dropped.
func (c *Censor) GetDroppedPacketCount() int64 { return c.droppedPacketCount.Load() }

type flowKey struct {
	rule          *Rule
	protocol      network.Protocol
	local, remote netip.AddrPort
}

// flow is a rule's state for one 5-tuple. It lives as long as the host.
type flow struct {
	payloadBytes int
	isCut        bool
	limiter      *rate.Limiter
}

// NewFilter returns the filter for one host: host.AddFilter(censor.NewFilter()).
func (c *Censor) NewFilter() network.Filter { return c.NewHostFilter("") }

// NewHostFilter is NewFilter for a host that Rule.Hosts can select.
func (c *Censor) NewHostFilter(name string) network.Filter {
	flows := map[flowKey]*flow{}
	return func(packet *network.Packet) bool {
		c.mutex.RLock()
		defer c.mutex.RUnlock()
		for _, rule := range c.rules {
			if (rule.Hosts == nil || rule.Hosts[name]) && rule.isSelected(packet) && !rule.isAllowed(packet, flows) {
				if rule.SendsResets && packet.Protocol == network.TCP {
					if !packet.IsOutbound {
						packet.SetTCPReset()
					}
					continue
				}
				c.droppedPacketCount.Add(1)
				return false
			}
		}
		return true
	}
}

func (r *Rule) isSelected(packet *network.Packet) bool {
	return (r.Protocol == 0 || r.Protocol == packet.Protocol) && (r.Match == nil || r.Match(packet.GetRemote()))
}

func (r *Rule) isAllowed(packet *network.Packet, flows map[flowKey]*flow) bool {
	if r.MaxPacketSize > 0 && len(packet.Data) > r.MaxPacketSize {
		return false
	}
	if r.MaxFlowBytes == 0 && r.Rate == 0 && r.Inspect == nil {
		return r.MaxPacketSize > 0
	}
	key := flowKey{r, packet.Protocol, packet.GetLocal(), packet.GetRemote()}
	if r.IsPerHost {
		key = flowKey{rule: r}
	}
	state := flows[key]
	if state == nil {
		state = &flow{limiter: rate.NewLimiter(rate.Limit(r.Rate), throttleBurstBytes)}
		flows[key] = state
	}
	state.payloadBytes += len(packet.Payload)
	state.isCut = state.isCut || (r.MaxFlowBytes > 0 && state.payloadBytes > r.MaxFlowBytes) || (r.Inspect != nil && r.Inspect(packet))
	return !state.isCut && (r.Rate == 0 || state.payloadBytes <= r.RateAfterBytes || state.limiter.AllowN(packet.Time, len(packet.Data)))
}
