// Package frontgrant is what a broker gives a front, which holds no keys of its own, so that it can
// carry standby paths: a credential for the bridges, their link addresses, and the directory for clients.
// It also carries the table by which a front finds the brokers' cells.
package frontgrant

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"time"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/netutil/lengthprefix"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/linkkeys"
	"pathfrost.org/pathfrost/internal/signaling/queuestatus"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
)

// requestPrefix precedes the front's public key. Brokers answer it only if it has no forwarded address.
const requestPrefix = "pathfrost front grant 1"

// Grant is a broker's reply.
type Grant struct {
	DirectoryVersion uint64
	// IsEnabled is false if the deployment has no standby. The later fields are then empty.
	IsEnabled  bool
	AccessKey  standby.AccessKey
	Credential cluster.FrontCredential
	// SealedDirectory is the signed directory, or its summary, under linkkeys.Keys.Directory.
	SealedDirectory []byte
	// Bridges have a name, a key, a link address and a region.
	Bridges []cluster.Node
}

// MarshalRequest returns the body with which the holder of frontKey asks for a Grant.
func MarshalRequest(frontKey ed25519.PublicKey) []byte {
	return append([]byte(requestPrefix), frontKey...)
}

// ParseRequest returns the argument of MarshalRequest, or nil for any other body.
func ParseRequest(body []byte) ed25519.PublicKey {
	if key, hasPrefix := bytes.CutPrefix(body, []byte(requestPrefix)); hasPrefix && len(key) == ed25519.PublicKeySize {
		return key
	}
	return nil
}

// IsReservedRequest reports whether only a front may send body, for itself.
func IsReservedRequest(body []byte) bool {
	_, isReport := queuestatus.ParseReport(body)
	_, isTableRequest := ParseTableRequest(body)
	return isReport || isTableRequest || string(body) == signaling.PassKeyRequest || ParseRequest(body) != nil
}

// Issue returns the Grant for frontKey.
func Issue(view *cluster.View, rootKey, frontKey ed25519.PublicKey, now time.Time) Grant {
	keys := linkkeys.DeriveKeys(rootKey)
	grant := Grant{DirectoryVersion: view.Directory.Version, IsEnabled: !view.Directory.Switches.DisableStandby, AccessKey: keys.Access}
	if grant.IsEnabled {
		grant.Credential = cluster.IssueFrontCredential(view.BridgeSecret, frontKey, now)
		grant.SealedDirectory = keys.Directory.Seal(nil, view.GetShortestDirectory(), nil)
		grant.Bridges = view.ListNodes(cluster.RoleBridge)
	}
	return grant
}

// Marshal returns the body of the reply.
func (g Grant) Marshal() []byte {
	output := signaling.AppendBool(binary.BigEndian.AppendUint64(nil, g.DirectoryVersion), g.IsEnabled)
	output = lengthprefix.AppendShort(lengthprefix.AppendShort(output, g.AccessKey[:]), g.Credential[:])
	output = binary.BigEndian.AppendUint16(lengthprefix.AppendLong(output, g.SealedDirectory), uint16(len(g.Bridges)))
	for _, bridge := range g.Bridges {
		output = lengthprefix.AppendShort(lengthprefix.AppendShort(lengthprefix.AppendShort(output, bridge.Name), bridge.LinkAddress), bridge.PublicKey)
	}
	for _, bridge := range g.Bridges {
		output = lengthprefix.AppendShort(output, bridge.Region)
	}
	return output
}

// Parse decodes the result of Marshal, and ignores later fields.
func Parse(body []byte) (Grant, error) {
	decoder := signaling.NewDecoder(bytes.Clone(body))
	readField := func(field []byte) []byte {
		encoded := decoder.ReadShortBytes()
		decoder.Require(len(encoded) == len(field))
		copy(field, encoded)
		return field
	}
	grant := Grant{DirectoryVersion: decoder.ReadUint64(), IsEnabled: decoder.ReadBool()}
	readField(grant.AccessKey[:])
	readField(grant.Credential[:])
	grant.SealedDirectory = decoder.ReadLongBytes()
	for count := decoder.ReadUint16(); count > 0 && decoder.IsValid(); count-- {
		grant.Bridges = append(grant.Bridges, cluster.Node{
			Role: cluster.RoleBridge, Name: string(decoder.ReadShortBytes()), LinkAddress: string(decoder.ReadShortBytes()), PublicKey: readField(make([]byte, ed25519.PublicKeySize)),
		})
	}
	decoder.BeginOptionalFields()
	for index := range grant.Bridges {
		grant.Bridges[index].Region = string(decoder.ReadShortBytes())
	}
	if !decoder.IsValid() {
		return Grant{}, errors.New("the broker's reply is not a front grant")
	}
	return grant, nil
}
