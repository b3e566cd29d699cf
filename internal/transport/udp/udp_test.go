package udp

import (
	"bytes"
	"strings"
	"testing"
)

func TestWireFormat(t *testing.T) {
	for text, header := range map[string]string{
		"192.0.2.1:53": "\x01\xc0\x00\x02\x01\x00\x35", "[::ffff:192.0.2.1]:53": "\x01\xc0\x00\x02\x01\x00\x35",
		"[::1%lo]:443": "\x04" + strings.Repeat("\x00", 15) + "\x01\x01\xbb", "a.test:1": "\x03\x06a.test\x00\x01",
	} {
		address, err := ParseAddress(text)
		if encoded := AppendDatagram(nil, address, []byte("data")); err != nil || string(encoded) != header+"data" {
			t.Errorf("%s: encoded as %q, error %v", text, encoded, err)
		}
		for size := range len(header) {
			if _, _, err := ParseDatagram([]byte(header[:size])); err == nil {
				t.Errorf("%s: a header cut to %d bytes was accepted", text, size)
			}
		}
	}
	for _, text := range []string{"a.test", ":53", "a.test:65536", strings.Repeat("a", 256) + ":53"} {
		if _, err := ParseAddress(text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func FuzzParseDatagram(f *testing.F) {
	f.Add([]byte("\x03\x06a.test\x00\x01data"))
	f.Add([]byte("\x01\xc0\x00\x02\x01\x00\x35"))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		address, payload, err := ParseDatagram(datagram)
		if err != nil {
			return
		}
		secondAddress, secondPayload, err := ParseDatagram(AppendDatagram(nil, address, payload))
		if err != nil || secondAddress != address || !bytes.Equal(secondPayload, payload) {
			t.Fatalf("%v became %v, error %v", address, secondAddress, err)
		}
	})
}
