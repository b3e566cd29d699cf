package frontgrant

import (
	"bytes"
	"crypto/ed25519"
	"reflect"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster"
)

func FuzzParse(f *testing.F) {
	f.Add(Grant{DirectoryVersion: 3}.Marshal())
	f.Add(Grant{IsEnabled: true, SealedDirectory: []byte("sealed"), Bridges: []cluster.Node{{Name: "a", LinkAddress: "a:1", PublicKey: make([]byte, ed25519.PublicKeySize)}}}.Marshal())
	f.Add(MarshalRequest(make([]byte, ed25519.PublicKeySize)))
	f.Fuzz(func(t *testing.T, body []byte) {
		if key := ParseRequest(body); key != nil && (!bytes.Equal(MarshalRequest(key), body) || !IsReservedRequest(body)) {
			t.Fatalf("%x was parsed as a request for %x", body, key)
		}
		if parsed, err := Parse(body); err == nil {
			if again, err := Parse(parsed.Marshal()); err != nil || !reflect.DeepEqual(again, parsed) {
				t.Fatalf("%+v was encoded as %+v, with error %v", parsed, again, err)
			}
		}
	})
}
