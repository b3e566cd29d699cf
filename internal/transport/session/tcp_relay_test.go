package session

import (
	"slices"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier"
)

func (h *tcpHop) CountRetransmits() uint32 { return h.retransmitCount }

func (h *tcpHop) GetQueueDelay() (delay, deviation time.Duration) { return h.queueDelay, h.deviation }

// tcpHops is one connection over several links.
type tcpHops []*tcpHop

func (hops tcpHops) CountRetransmits() (count uint32) {
	for _, hop := range hops {
		count += hop.retransmitCount
	}
	return count
}

// filteredDirection passes packets through a relay's filter.
type filteredDirection struct {
	*direction
	filter *carrier.OverflowFilter
}

func (d filteredDirection) WritePackets(packets []Packet) {
	now := time.Unix(1e9, int64(d.sender.simulator.now))
	d.direction.WritePackets(slices.DeleteFunc(slices.Clone(packets), func(packet Packet) bool {
		return len(d.filter.FilterDatagrams(now, [][]byte{packet.Payload})) == 0
	}))
}

// newTCPRelaySimulator has one path over TCP, on which TCP also repairs the loss of the relay's uplink in both directions.
func newTCPRelaySimulator(seed uint64, access, relay linkProfile, hasFilter bool) *simulator {
	s := newSimulator(seed, Limits{})
	s.downlink.linkProfile, s.uplink.linkProfile = access, access
	path := s.addPathWithTraits(relay, PathTraits{IsReliable: true})
	toClient, toBridge := s.newTCPLink(path.relayUplink), s.newTCPLink(path.relayUplink)
	toClient.tcp.furtherDelay = 2 * access.delay
	path.down.route[0], path.up.route[1] = toClient, toBridge
	if hasFilter {
		path.down.senderPath.writer = filteredDirection{path.down, carrier.NewOverflowFilter(tcpHops{toClient.tcp, path.down.route[1].tcp}, toBridge.tcp)}
	}
	s.runFor(4 * time.Second)
	return s
}

func TestVolunteerKeepsMostOfAShortQueueBesideAPathOverTCP(t *testing.T) {
	t.Parallel()
	access := linkProfile{delay: 50 * millisecond, rate: 20 * megabit, queue: 100 * millisecond}
	relay := linkProfile{delay: 15 * millisecond, jitter: millisecond, rate: 5 * megabit, queue: 25 * millisecond}
	for seed := range uint64(3) {
		for _, headStart := range []time.Duration{-10 * time.Second, 10 * time.Second} {
			share, rate := newTCPRelaySimulator(seed, access, relay, true).measureUploads(1, headStart)
			if share < 0.6 || rate < 0.5 {
				t.Errorf("seed %d, head start %v: the upload keeps %.2f and the download gets %.2f Mbit/s, expected 0.6 and 0.5", seed, headStart, share, rate)
			}
		}
	}
}

func TestLossOfTheAccessLinkIsNotTakenForARelaysOverflow(t *testing.T) {
	t.Parallel()
	access := linkProfile{delay: 60 * millisecond, jitter: 30 * millisecond, rate: 8 * megabit, queue: 300 * millisecond, lossShare: 0.02}
	for _, relay := range []linkProfile{wideRelay, {delay: 15 * millisecond, rate: 3 * megabit, queue: 100 * millisecond}} {
		var withFilter, without time.Duration
		for seed := range uint64(3) {
			withFilter += newTCPRelaySimulator(seed, access, relay, true).timeDownload(10e6)
			without += newTCPRelaySimulator(seed, access, relay, false).timeDownload(10e6)
		}
		if withFilter > without*21/20 {
			t.Errorf("relay %+v: the downloads take %v with the filter and %v without, expected at most 5%% more", relay, withFilter, without)
		}
	}
}

func TestTCPRelayThatJoinsAPolicedTransferRaisesItsRateAtOnce(t *testing.T) {
	t.Parallel()
	access := linkProfile{delay: 120 * millisecond, rate: 4 * megabit, queue: 400 * millisecond}
	s := newAccessSimulator(1, access, access, linkProfile{delay: wideRelay.delay, policerRate: 0.256 * megabit, bucketSize: 4500}, 1)
	d := s.startDownload(1<<30, 0)
	s.runFor(6 * time.Second)
	s.addPathWithTraits(wideRelay, PathTraits{IsReliable: true})
	s.runFor(2 * time.Second)
	if share := s.measureShare(d, time.Second); share < 0.6 {
		t.Errorf("the download uses %.2f of the link in the third second of the TCP relay, expected 0.6", share)
	}
}
