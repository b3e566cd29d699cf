package shadowsocks

import (
	"encoding/binary"
	"testing"
)

func TestResponsesDoNotShortenTheReplayWindow(t *testing.T) {
	keys := newKeyring("password")
	var own salt
	for index := range uint32(maxSalts) {
		var value salt
		binary.BigEndian.PutUint32(value[:], index)
		if !keys.claimSalt(value) {
			t.Fatalf("the new salt %d was refused", index)
		}
		own = keys.createSalt()
	}
	if keys.claimSalt(salt{}) || keys.claimSalt(own) {
		t.Error("the oldest salt of the window, or a reflected one, was accepted")
	}
}
