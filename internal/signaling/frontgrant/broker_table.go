package frontgrant

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"slices"

	"pathfrost.org/pathfrost/internal/cluster"
)

// tableRequestPrefix precedes the version of the front's broker table, or 0.
const tableRequestPrefix = "pathfrost broker table 1"

// MarshalTableRequest returns the body with which a front asks for a broker table that is newer than knownVersion.
func MarshalTableRequest(knownVersion uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(tableRequestPrefix), knownVersion)
}

// ParseTableRequest is the inverse of MarshalTableRequest.
func ParseTableRequest(body []byte) (knownVersion uint64, isRequest bool) {
	if version, hasPrefix := bytes.CutPrefix(body, []byte(tableRequestPrefix)); hasPrefix && len(version) == 8 {
		return binary.BigEndian.Uint64(version), true
	}
	return 0, false
}

// MarshalTableReply returns the root key and the signed table, or nothing unless view has a table that is newer than knownVersion.
func MarshalTableReply(view *cluster.View, rootKey ed25519.PublicKey, knownVersion uint64) []byte {
	if len(view.SignedBrokerTable) == 0 || view.Directory.Version <= knownVersion {
		return nil
	}
	return slices.Concat(rootKey, view.SignedBrokerTable)
}

// ParseTableReply verifies a reply against the root key that it names. The caller decides whether that is the operator's.
func ParseTableReply(body []byte) (rootKey cluster.Key, _ cluster.BrokerTable, _ error) {
	if copy(rootKey[:], body) < len(rootKey) {
		return rootKey, cluster.BrokerTable{}, fmt.Errorf("broker table: reply is truncated at %d bytes", len(body))
	}
	table, err := cluster.ParseBrokerTable(rootKey[:], body[len(rootKey):])
	return rootKey, table, err
}
