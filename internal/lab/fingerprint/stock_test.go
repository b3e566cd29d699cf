package fingerprint_test

import (
	"crypto/tls"
	"net"
	"slices"
	"testing"

	"pathfrost.org/pathfrost/internal/lab/fingerprint"
)

// captureGoClientHello returns what the first TCP segment would hold.
func captureGoClientHello(t testing.TB, serverName string) []byte {
	client, server := net.Pipe()
	defer server.Close()
	go func() { _ = tls.Client(client, &tls.Config{ServerName: serverName}).Handshake() }()
	segment := make([]byte, 1448)
	size, err := server.Read(segment)
	if err != nil {
		t.Fatal(err)
	}
	return segment[:size]
}

func TestGoClientHelloIsStock(t *testing.T) {
	for _, serverName := range []string{"front.example", "198.18.0.1"} {
		if actual := fingerprint.FindSignatures(captureGoClientHello(t, serverName)); !slices.Equal(actual, []fingerprint.Signature{fingerprint.GoClientHello}) {
			t.Errorf("%s: signatures are %q, expected GoClientHello", serverName, actual)
		}
	}
}

func FuzzParseFragments(f *testing.F) {
	f.Add(captureGoClientHello(f, "front.example"))
	f.Add([]byte("\x16\xfe\xfd\x00\x00\x00\x00\x00\x00\x00\x00\x00\x0d\x03\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00\x01x"))
	f.Fuzz(func(t *testing.T, payload []byte) {
		fingerprint.FindSignatures(payload)
		total := 0
		for _, fragment := range fingerprint.ParseFragments(payload) {
			total += len(fragment.Body)
		}
		if total > len(payload) {
			t.Fatalf("fragments have %d bytes, more than the payload's %d", total, len(payload))
		}
	})
}
