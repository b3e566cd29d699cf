package lookup

import (
	"bytes"
	"testing"

	"pathfrost.org/pathfrost/test/testutil/require"
)

func encodeQueryWithLabel(label string) []byte {
	return []byte("\x00\x01\x01\x00\x00\x01\x00\x00\x00\x00\x00\x00\x03" + label + "\x04test\x00\x00\x01\x00\x01")
}

func TestQueryMayHaveADotInALabel(t *testing.T) {
	for label, expected := range map[string]string{"2-1": "dns/1/2-1.test.", "2.1": "dns/1,1/2\x011.test.", ".\x01.": "dns/1,2/\x02\x01\x02.test."} {
		query, err := ParseQuery(encodeQueryWithLabel(label))
		require.NoError(t, err)
		if actual := query.GetDestination(); actual != expected {
			t.Errorf("the destination for label %q is %q, expected %q", label, actual, expected)
		}
	}
}

func TestDestinationWithAnInvalidDotSubstituteIsNoLookup(t *testing.T) {
	for _, substitute := range []string{"", "0", "46", "65", "122", "256", "1,2"} {
		if _, isLookup := ParseDestination("dns/1," + substitute + "/a.test."); isLookup {
			t.Errorf("substitute %q is accepted", substitute)
		}
	}
}

func FuzzSwapDotsIsItsOwnInverse(f *testing.F) {
	f.Add(encodeQueryWithLabel("2.1"), byte(1))
	f.Add(newAnswer(2).Marshal(), byte(1))
	f.Fuzz(func(t *testing.T, message []byte, character byte) {
		substitute := DotSubstitute(character)
		if actual := substitute.SwapDots(substitute.SwapDots(message)); !bytes.Equal(actual, message) {
			t.Errorf("two swaps gave %x, expected %x", actual, message)
		}
	})
}
