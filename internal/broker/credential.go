package broker

import (
	"encoding/binary"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// timestampCount lets a node that cannot read its peers' clocks, because it
	// started inside a partition, still find a timestamp of its own.
	timestampCount = 3
	// clockDriftDivisor allows two monotonic clocks to drift apart by 200 ppm.
	clockDriftDivisor = 5000
	// clockMemory is how long the clock of an unreachable node stays readable.
	// The allowance for drift is then at most 1.5 s.
	clockMemory = time.Hour
	// maxKnownClocks bounds the restarts of peers that are remembered.
	maxKnownClocks = 1024
)

// bootID is random for each run of a node. It names a monotonic clock.
type bootID uint32

// timestamp is a reading of one node's monotonic clock.
type timestamp struct {
	boot bootID
	at   instant
}

func (t timestamp) appendTo(output []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(output, uint32(t.boot)), uint64(t.at))
}

func readTimestamp(d *signaling.Decoder) timestamp {
	return timestamp{bootID(d.ReadUint32()), instant(d.ReadUint64())}
}

// credential is all that brokers know of a relay between its requests. The relay
// carries it, sealed, and gets a new one in each reply.
type credential struct {
	relay relayID
	key   signaling.Key
	class nat.Class
	site  uint32
	// provenPrefix is the prefix that the prober measured; 0 if it was not public.
	provenPrefix uint32
	// registeredAt and classExpiresAt are Unix times; the latter is 0 for never.
	registeredAt, classExpiresAt uint32
	// timestamps are from the last replies of distinct nodes, the newest first.
	timestamps [timestampCount]timestamp
}

// getDomain makes a relay at a non-public address a prefix of its own.
func (c *credential) getDomain(from source) signaling.Domain {
	switch {
	case c.provenPrefix != 0:
		return signaling.Domain{Site: c.site, Prefix: c.provenPrefix}
	case from.isPublic:
		return signaling.Domain{Site: c.site, Prefix: from.relayPrefix}
	}
	return signaling.Domain{Site: c.site, Prefix: uint32(c.relay)}
}

func (c *credential) addTimestamp(added timestamp) {
	index := 0
	for index < timestampCount-1 && c.timestamps[index].boot != added.boot {
		index++
	}
	copy(c.timestamps[1:index+1], c.timestamps[:index])
	c.timestamps[0] = added
}

func (k *keyring) sealCredential(c *credential) []byte {
	output := append(append(binary.BigEndian.AppendUint64(make([]byte, 0, 96), uint64(c.relay)), c.key[:]...), uint8(c.class))
	for _, value := range [...]uint32{c.site, c.provenPrefix, c.registeredAt, c.classExpiresAt} {
		output = binary.BigEndian.AppendUint32(output, value)
	}
	for _, stamp := range c.timestamps {
		output = stamp.appendTo(output)
	}
	return k.credentials.Seal(nil, output, nil)
}

func (k *keyring) openCredential(sealed []byte, c *credential) bool {
	plaintext, _ := k.credentials.Open(nil, sealed, nil) // A failure leaves the decoder empty.
	d := signaling.NewDecoder(plaintext)
	c.relay = relayID(d.ReadUint64())
	firstHalf, secondHalf := d.ReadID(), d.ReadID()
	copy(c.key[copy(c.key[:], firstHalf[:]):], secondHalf[:])
	c.class, c.site, c.provenPrefix = d.ReadClass(), d.ReadUint32(), d.ReadUint32()
	c.registeredAt, c.classExpiresAt = d.ReadUint32(), d.ReadUint32()
	for index := range c.timestamps {
		c.timestamps[index] = readTimestamp(d)
	}
	return d.IsValid()
}

// clockOffset converts a peer's instant to the earliest local instant at which
// the peer can have read it.
type clockOffset struct {
	offset     time.Duration
	measuredAt instant
}

func (o clockOffset) getLowerBound(now instant) time.Duration {
	return o.offset - (now-o.measuredAt)/clockDriftDivisor
}

// observeClock records that a peer read remote after this node sent a heartbeat
// at sentAt. A delay on either leg only makes timestamps look older.
func (b *Broker) observeClock(remote timestamp, sentAt instant) {
	sample := clockOffset{sentAt - remote.at, b.now}
	if known, found := b.clocks.get(remote.boot, b.now); found && known.getLowerBound(b.now) > sample.offset && b.now-sentAt > peerTimeout {
		return
	}
	b.clocks.put(remote.boot, sample, b.now)
}

// findEarliestSendTime returns an instant before which the request that carries
// c cannot have been sent. It reports false if no timestamp is on a known clock.
func (b *Broker) findEarliestSendTime(c *credential) (instant, bool) {
	for _, stamp := range c.timestamps {
		if stamp.boot == b.boot {
			return stamp.at, true
		}
		if known, found := b.clocks.get(stamp.boot, b.now); found {
			return min(stamp.at+known.getLowerBound(b.now), b.now), true
		}
	}
	return 0, false
}
