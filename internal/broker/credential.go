package broker

import (
	"encoding/binary"
	"net/netip"
	"time"

	"pathfrost.org/pathfrost/internal/broker/membership"
	"pathfrost.org/pathfrost/internal/broker/pool"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
)

// timestampCount lets a node that cannot read its peers' clocks, because it
// started inside a partition, still find a timestamp of its own.
const timestampCount = 3

// credential is all that brokers know of a relay between its requests. The relay
// carries it, sealed, and gets a new one in each reply.
type credential struct {
	relay pool.RelayID
	key   signaling.Key
	class nat.Class
	// acceptsTCP is the prober's result, and counts only while the class is open.
	acceptsTCP bool
	site       uint32
	// provenPrefix is the prefix that the prober measured; 0 if it was not public.
	provenPrefix uint32
	// provenAddress is the address that the prober measured, for later exclusions. It may be zero.
	provenAddress netip.Addr
	// registeredAt and classExpiresAt are Unix times; the latter is 0 for never.
	registeredAt, classExpiresAt uint32
	// timestamps are from the last replies of distinct nodes, the newest first.
	timestamps [timestampCount]membership.Timestamp
}

// getDomain makes a relay at a non-public address a prefix of its own.
func (c *credential) getDomain(from source) (domain signaling.FailureDomain, isPublic bool) {
	switch {
	case c.provenPrefix != 0:
		return signaling.FailureDomain{Site: c.site, Prefix: c.provenPrefix}, true
	case from.isPublic:
		return signaling.FailureDomain{Site: c.site, Prefix: from.relayPrefix}, true
	}
	return signaling.FailureDomain{Site: c.site, Prefix: uint32(c.relay)}, false
}

// getClass returns the measured class, until its proof expires.
func (c *credential) getClass(now time.Time) nat.Class {
	if c.classExpiresAt != 0 && now.Unix() > int64(c.classExpiresAt) {
		return nat.Unknown
	}
	return c.class
}

func (c *credential) addTimestamp(added membership.Timestamp) {
	index := 0
	for index < timestampCount-1 && c.timestamps[index].Boot != added.Boot {
		index++
	}
	copy(c.timestamps[1:index+1], c.timestamps[:index])
	c.timestamps[0] = added
}

func (k *keyring) sealCredential(c *credential) []byte {
	output := append(append(binary.BigEndian.AppendUint64(make([]byte, 0, 112), uint64(c.relay)), c.key[:]...), uint8(c.class))
	for _, value := range [...]uint32{c.site, c.provenPrefix, c.registeredAt, c.classExpiresAt} {
		output = binary.BigEndian.AppendUint32(output, value)
	}
	for _, stamp := range c.timestamps {
		output = stamp.AppendTo(output)
	}
	return k.credentials.Seal(nil, signaling.AppendBool(signaling.AppendAddress(c.provenAddress, output), c.acceptsTCP), nil)
}

func (k *keyring) openCredential(sealed []byte, c *credential) bool {
	plaintext, _ := k.credentials.Open(nil, sealed, nil) // A failure leaves the decoder empty.
	d := signaling.NewDecoder(plaintext)
	c.relay = pool.RelayID(d.ReadUint64())
	firstHalf, secondHalf := d.ReadID(), d.ReadID()
	copy(c.key[copy(c.key[:], firstHalf[:]):], secondHalf[:])
	c.class, c.site, c.provenPrefix = d.ReadClass(), d.ReadUint32(), d.ReadUint32()
	c.registeredAt, c.classExpiresAt = d.ReadUint32(), d.ReadUint32()
	for index := range c.timestamps {
		c.timestamps[index] = membership.ReadTimestamp(d)
	}
	d.BeginOptionalFields()
	c.provenAddress, c.acceptsTCP = d.ReadAddress(), d.ReadBool()
	return d.IsValid()
}
