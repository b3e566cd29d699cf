package channelheader

import (
	"testing"

	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/token"
)

func TestHeaderExtendsThatOfTheFirstRelease(t *testing.T) {
	const firstEncoding = "0123456789abcdef\x02\x01\x03\x00\x07"
	header := Header{Match: token.Match{ID: signaling.MatchID([]byte(firstEncoding[:16])), RelayClass: 2, IsSpare: true, RelayFamilies: 3}, Channel: 7}
	if parsed, err := Parse([]byte(firstEncoding)); err != nil || parsed != header {
		t.Errorf("parsed %+v with error %v, expected %+v", parsed, err, header)
	}
	const source = "the source's tag.."
	header.IsStandby, header.Match.IsPaced, header.Match.Source = true, true, token.SourceTag([]byte(source))
	header.Match.RelayAcceptsTCP, header.Match.IsTCP = true, true
	if encoded, expected := string(header.Marshal()), firstEncoding+"\x01"+source+"\x01\x01\x01"; encoded != expected {
		t.Errorf("the encoding is %q, expected %q", encoded, expected)
	}
	if parsed, err := Parse(append(header.Marshal(), 9)); err != nil || parsed != header {
		t.Errorf("parsed %+v with error %v from a later release, expected %+v", parsed, err, header)
	}
	if _, err := Parse([]byte(firstEncoding[1:])); err == nil {
		t.Error("a short header was accepted")
	}
}
