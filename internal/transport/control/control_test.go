package control

import (
	"errors"
	"reflect"
	"testing"
	"time"
)

var sampleMessages = []Message{
	Hello{DirectoryVersion: 1<<40 + 7, Class: 3},
	Tickets{[][]byte{{1, 2, 3}, {4}}},
	Directory{[]byte("signed")},
	DirectoryPart{Bytes: []byte("sig"), IsFirst: true},
	DirectoryPart{Bytes: []byte("ned"), IsLast: true},
	Draining{Remaining: 90 * time.Second},
	Draining{Remaining: time.Hour, IsUpgrade: true},
	Draining{Remaining: time.Hour, IsExitDown: true},
	Serving{},
	TicketRequest{},
	Scarcity{IsScarce: true},
	Scarcity{MustReleaseOpenRelays: true},
	Scarcity{LacksBrokerLink: true},
	Overload{true},
	SpoolOffer{FreeMiB: 256},
	SpoolRequest{Stream: 1 << 40, Size: 96 << 10},
	BrokerAccess{},
	BrokerRequest{ID: 1 << 31, Body: []byte("sealed")},
	BrokerCancel{ID: 2},
	BrokerReply{ID: 3, Status: BrokerFailed, Body: []byte("sealed")},
}

func TestMessagesRoundTripAndIgnoreTrailingBytes(t *testing.T) {
	for _, expected := range sampleMessages {
		encoded := append(Marshal(expected), 0xff)
		actual, err := Parse(encoded)
		clear(encoded)
		if err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("Parse = %v, %v; expected %v", actual, err, expected)
		}
	}
}

func TestParseRejectsTruncatedAndUnknownMessages(t *testing.T) {
	for _, message := range sampleMessages {
		encoded := Marshal(message)
		if draining, hasOptionalField := message.(Draining); hasOptionalField {
			encoded = encoded[:len(encoded)-1]
			if actual, err := Parse(encoded); err != nil || actual != (Draining{Remaining: draining.Remaining}) {
				t.Errorf("%+v without its optional flags is %+v, %v", draining, actual, err)
			}
		}
		for size := range encoded {
			if _, err := Parse(encoded[:size]); err == nil || errors.Is(err, ErrUnknownType) {
				t.Errorf("%T cut to %d bytes: error is %v", message, size, err)
			}
		}
	}
	if _, err := Parse([]byte{200}); !errors.Is(err, ErrUnknownType) {
		t.Errorf("error is %v, expected ErrUnknownType", err)
	}
}

func FuzzParse(f *testing.F) {
	for _, message := range sampleMessages {
		f.Add(Marshal(message))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		message, err := Parse(encoded)
		if err != nil {
			return
		}
		if reparsed, err := Parse(Marshal(message)); err != nil || !reflect.DeepEqual(reparsed, message) {
			t.Fatalf("%v became %v, %v", message, reparsed, err)
		}
	})
}
