package wire

import (
	"errors"
	"slices"
	"testing"
	"time"
)

func TestExtensionFramesAreSkipped(t *testing.T) {
	extension := []byte{0x30 | byte(typeExtension), 2, 77, byte(TypeClose)}
	var parser Parser
	parser.Reset(slices.Concat(extension, extension, []byte{byte(TypePing)}, extension))
	if !parser.Next() || parser.Frame.Type != TypePing || parser.Next() || parser.Err() != nil {
		t.Errorf("last frame %+v, error %v; expected one ping and no error", parser.Frame, parser.Err())
	}
	parser.Reset(extension[:3])
	if parser.Next() || !errors.Is(parser.Err(), ErrMalformed) {
		t.Errorf("the error for a truncated extension is %v, expected ErrMalformed", parser.Err())
	}
}

func TestAckDelayAppliesToItsPacketOnly(t *testing.T) {
	var parser Parser
	for delay, expected := range map[time.Duration]time.Duration{100 * time.Millisecond: 96 * time.Millisecond, time.Hour: MaxAckDelay} {
		parser.Reset(append(AppendAckDelay(nil, delay), byte(TypePing)))
		if !parser.Next() || parser.Frame.Type != TypePing || parser.AckDelay != expected {
			t.Errorf("a request for %v gave frame %+v and AckDelay %v, expected a ping and %v", delay, parser.Frame, parser.AckDelay, expected)
		}
	}
	for _, packet := range [][]byte{{byte(TypePing)}, {byte(typeExtension), 1, extensionAckDelay, byte(TypePing)}} {
		if parser.Reset(packet); !parser.Next() || parser.AckDelay != 0 {
			t.Errorf("packet %x gave AckDelay %v and error %v, expected neither", packet, parser.AckDelay, parser.Err())
		}
	}
}

func TestThrottledAppliesToItsPacketOnly(t *testing.T) {
	var parser Parser
	for index, packet := range [][]byte{append(AppendThrottled(nil), byte(TypePing)), {byte(typeExtension), 0, byte(TypePing)}} {
		if parser.Reset(packet); !parser.Next() || parser.IsThrottled != (index == 0) {
			t.Errorf("packet %x gave IsThrottled %t and error %v", packet, parser.IsThrottled, parser.Err())
		}
	}
}

func TestPolicedAppliesToItsPacketOnly(t *testing.T) {
	var parser Parser
	for index, packet := range [][]byte{append(AppendPoliced(nil), byte(TypePing)), append(AppendThrottled(nil), byte(TypePing))} {
		if parser.Reset(packet); !parser.Next() || parser.IsPoliced != (index == 0) {
			t.Errorf("packet %x gave IsPoliced %t and error %v", packet, parser.IsPoliced, parser.Err())
		}
	}
}
