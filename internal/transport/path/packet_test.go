package path

import (
	"bytes"
	"crypto/tls"
	"encoding/hex"
	"testing"

	"pgregory.net/rapid"

	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/session"
)

func decodeHex(text string) []byte { return mustSucceed(hex.DecodeString(text)) }

// The vectors are those of RFC 9001, appendices A.1 and A.5.
func TestKeysMatchRFC9001(t *testing.T) {
	initial := secret{tls.TLS_AES_128_GCM_SHA256, decodeHex("c00cf151ca5be075ed0ebfb5c80323c42d6b7db67881289af4008f1f6c357aea")}
	chacha := secret{tls.TLS_CHACHA20_POLY1305_SHA256, decodeHex("9ac312a7f877468ebe69422748ad00a15443f18203a07d6060f688f30f21632b")}
	for expected, actual := range map[string][]byte{
		"1f369613dd76d5467730efcbe3b1a22d":                                 initial.expandLabel("quic key", nil, 16),
		"fa044b2f42a3fd3b46fb255c":                                         initial.deriveKey().iv[:],
		"1223504755036d556342ee9361d253421a826c9ecdf3c7148684b36b714881f9": chacha.deriveNextSecret().value,
		"4200bff4655e5cd55c41f69080575d7999c25a5bfb":                       chacha.deriveKey().seal(decodeHex("4200bff4"), 654360564, []byte{1}),
	} {
		if hex.EncodeToString(actual) != expected {
			t.Errorf("derived %x, expected %s", actual, expected)
		}
	}
}

func newTestProtection(suite uint16, id pathID) *protection {
	shared := secret{suite, make([]byte, 32)}
	return newProtection(5, id, shared, shared)
}

func TestOpenerAcceptsEachRecentPacketOnceAcrossKeyUpdates(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := newTestProtection(rapid.SampledFrom([]uint16{tls.TLS_AES_128_GCM_SHA256, tls.TLS_AES_256_GCM_SHA384, tls.TLS_CHACHA20_POLY1305_SHA256}).Draw(t, "suite"), 0)
		number := rapid.SampledFrom([]uint64{0, 1<<16 - 1000, 1<<epochShift - 1000}).Draw(t, "start")
		p.opener.window.next = number
		var numbers []uint64
		sealed := map[uint64][]byte{}
		for _, gap := range rapid.SliceOfN(rapid.Uint64Range(1, 300), 1, 50).Draw(t, "gaps") {
			numbers, sealed[number] = append(numbers, number), p.sealer.sealPacket(nil, session.Packet{Number: number, Payload: []byte{byte(number)}})
			number += gap
		}
		accepted, highest := map[uint64]bool{}, uint64(0)
		for range 100 {
			number := rapid.SampledFrom(numbers).Draw(t, "number")
			datagram, isForged := bytes.Clone(sealed[number]), rapid.Bool().Draw(t, "isForged")
			if isForged {
				datagram[rapid.IntRange(0, len(datagram)-1).Draw(t, "offset")] ^= rapid.ByteMin(1).Draw(t, "mask")
			}
			packet, isValid := p.opener.openPacket(datagram)
			if isExpected := !isForged && !accepted[number] && number+replayWindowSize > highest; isValid != isExpected {
				t.Fatalf("packet %d after %d: isValid is %v", number, highest, isValid)
			}
			if isValid {
				accepted[number], highest = true, max(highest, number)
				if packet.Number != number || !bytes.Equal(packet.Payload, []byte{byte(number)}) {
					t.Fatalf("packet %d was opened as %v", number, packet)
				}
			}
		}
	})
}

func TestPathsAndEpochsHaveDistinctKeys(t *testing.T) {
	first := newTestProtection(tls.TLS_AES_128_GCM_SHA256, 0)
	if _, isValid := newTestProtection(tls.TLS_AES_128_GCM_SHA256, 1).opener.openPacket(first.sealer.sealPacket(nil, session.Packet{})); isValid {
		t.Error("path 1 accepted a packet of path 0")
	}
	datagram := first.sealer.sealPacket(nil, session.Packet{Number: 1 << epochShift})
	if _, isAuthentic := first.opener.schedule.key.open(datagram[:packetHeaderSize], 1<<epochShift, datagram[packetHeaderSize:]); isAuthentic {
		t.Error("the first key protects a packet of the second epoch")
	}
}

func TestRepeatedNumberIsNeverSealed(t *testing.T) {
	p := newTestProtection(tls.TLS_AES_128_GCM_SHA256, 0)
	p.sealer.sealPacket(nil, session.Packet{Number: 7})
	defer func() {
		if recover() == nil {
			t.Error("a nonce was used twice")
		}
	}()
	p.sealer.sealPacket(nil, session.Packet{Number: 7})
}

func newRoundTrip(t testing.TB) func() {
	p, buffer := newTestProtection(tls.TLS_AES_128_GCM_SHA256, 0), make([]byte, 0, carrier.MaxDatagramSize)
	packet := session.Packet{Payload: make([]byte, carrier.MaxDatagramSize-Overhead)}
	return func() {
		packet.Number++
		datagram := p.sealer.sealPacket(buffer, packet)
		if _, isValid := p.opener.openPacket(datagram); !isValid || len(datagram) != carrier.MaxDatagramSize {
			t.Fatalf("packet %d has %d bytes, isValid is %v", packet.Number, len(datagram), isValid)
		}
	}
}

func TestProtectionDoesNotAllocate(t *testing.T) {
	if count := testing.AllocsPerRun(100, newRoundTrip(t)); count != 0 {
		t.Errorf("%v allocations for each packet", count)
	}
}

func BenchmarkSealAndOpen(b *testing.B) {
	b.SetBytes(carrier.MaxDatagramSize)
	for runRoundTrip := newRoundTrip(b); b.Loop(); {
		runRoundTrip()
	}
}
