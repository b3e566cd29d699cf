package brokerload

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"pathfrost.org/pathfrost/internal/lab/scenario"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
)

// Simulated addresses appear only in headers and descriptors; nothing is sent to
// them. They must count as public, or the broker would exempt them from its
// limits per prefix. A prefix number is the first 24 bits of an address.
const (
	firstRelayPrefix, relayPrefixCount   = 11 << 16, 48 << 16
	firstClientPrefix, clientPrefixCount = 64 << 16, 100_000
	floodPrefix                          = 80 << 16
	// cgnatShare of the clients are behind cgnatPrefixCount prefixes, skewed so
	// that the busiest has about 1% of all clients.
	cgnatShare, cgnatPrefixCount = 0.3, 500
	// siteCount sites embed the relays, skewed so that the largest has about 15%.
	siteCount = 200
)

// population draws the attributes of relays and clients from the scenario's seed.
// It is not safe for concurrent use.
type population struct {
	*rand.Rand
	sites, cgnats *rand.Zipf
}

func newPopulation(seed uint64, shardIndex int) population {
	random := rand.New(rand.NewPCG(seed, uint64(shardIndex)))
	return population{random, rand.NewZipf(random, 1.1, 1.5, siteCount-1), rand.NewZipf(random, 1.1, 10, cgnatPrefixCount-1)}
}

func (p population) drawBool(probability float64) bool { return p.Float64() < probability }

func (p population) drawLifetime(mean time.Duration) time.Duration {
	return time.Duration(p.ExpFloat64() * float64(mean))
}

// drawStatedClass returns the class that a host of the given class states.
func (p population) drawStatedClass(class nat.Class, sources scenario.Mix[scenario.ClassSource]) nat.Class {
	switch sources.Draw(p.Rand) {
	case scenario.UnknownClass:
		return nat.Unknown
	case scenario.WrongClass:
		return (class+nat.Class(p.IntN(2)))%nat.Symmetric + 1
	}
	return class
}

func (p population) drawSite() string {
	return fmt.Sprintf("https://site-%d.example", p.sites.Uint64())
}

func (p population) drawRelayAddress() netip.Addr {
	return makeAddress(firstRelayPrefix+p.Uint32N(relayPrefixCount), 1)
}

// drawClientAddress spreads a benchmark's offers evenly if isUniform, since a
// rate of tens of thousands a second would hit the limits of one prefix.
func (p population) drawClientAddress(isUniform bool) netip.Addr {
	index := p.Uint32N(clientPrefixCount)
	if !isUniform && p.drawBool(cgnatShare) {
		index = uint32(p.cgnats.Uint64())
	}
	return makeAddress(firstClientPrefix+index, 1+p.Uint32N(254))
}

func makeAddress(prefix, host uint32) netip.Addr {
	return netip.AddrFrom4([4]byte{byte(prefix >> 16), byte(prefix >> 8), byte(prefix), byte(host)})
}

// annotation travels in the fingerprint field of a descriptor, so that a relay and
// a client in different generators can check and time their match.
type annotation struct {
	offerID signaling.OfferID
	// nanoseconds is the Unix time at which an offer was sent, or the time that
	// a relay took to answer.
	nanoseconds int64
	// holdTime is how long a relay keeps the slot of a detached offer.
	holdTime time.Duration
	// class is the sender's actual class.
	class nat.Class
	// isDetached marks an offer whose client will not tell the relay that it connected.
	isDetached bool
	isFlood    bool
	// shardIndex is that of the sender's generator.
	shardIndex int
}

func (a annotation) makeDescriptor(address netip.Addr) nat.Descriptor {
	fingerprint := binary.BigEndian.AppendUint64(append(make([]byte, 0, 32), a.offerID[:]...), uint64(a.nanoseconds))
	fingerprint = append(binary.BigEndian.AppendUint32(fingerprint, uint32(a.holdTime/time.Second)), byte(a.class))
	fingerprint = append(signaling.AppendBool(signaling.AppendBool(fingerprint, a.isDetached), a.isFlood), byte(a.shardIndex))
	password := base64.RawStdEncoding.EncodeToString(a.offerID[:])
	return nat.Descriptor{
		Ufrag: password[:8], Password: password, Fingerprint: [32]byte(fingerprint),
		Candidates: []nat.Candidate{{Type: nat.CandidateServerReflexive, Address: netip.AddrPortFrom(address, 50000)}},
	}
}

func readAnnotation(descriptor nat.Descriptor) annotation {
	fingerprint := descriptor.Fingerprint[:]
	return annotation{
		offerID: signaling.OfferID(fingerprint), nanoseconds: int64(binary.BigEndian.Uint64(fingerprint[16:])),
		holdTime: time.Duration(binary.BigEndian.Uint32(fingerprint[24:])) * time.Second,
		class:    nat.Class(fingerprint[28]), isDetached: fingerprint[29] == 1, isFlood: fingerprint[30] == 1, shardIndex: int(fingerprint[31]),
	}
}
