package rtc

import (
	"bytes"
	"testing"
)

func FuzzParseInitAck(f *testing.F) {
	f.Add([]byte("\x02\x00\x00\x21tag!rwnd\x00\x01\x00\x01tsn!\xc0\x00\x00\x04\x00\x07\x00\x09state"))
	f.Add([]byte("\x02\x00\x00\x18tag!rwnd\x00\x01\x00\x01tsn!\x00\x07\x00\x00"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		remoteInit, cookieEcho, err := parseInitAck(encoded)
		if err == nil && (len(cookieEcho)%4 != 0 || !bytes.Equal(cookieEcho[4:8], remoteInit[initTagOffset:][:4])) {
			t.Fatalf("COOKIE ECHO %x is unaligned or lacks the tag of %x", cookieEcho, remoteInit)
		}
	})
}
