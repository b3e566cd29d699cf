package lookup

import (
	"strings"
	"testing"

	"github.com/miekg/dns"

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

func FuzzExitAsksForTheApplicationsName(f *testing.F) {
	f.Add(encodeQueryWithLabel("2.1"))
	f.Add(encodeQueryWithLabel("\\ \xff"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		query, err := ParseQuery(encoded)
		if err != nil || query.name == "." || query.message.Question[0].Qclass != dns.ClassINET {
			return
		}
		question, _ := ParseDestination(query.GetDestination())
		expected := query.message.Question[0].Name
		if actual := question.DotSubstitute.EscapeName(strings.TrimSuffix(question.Name, ".")); actual != expected {
			t.Errorf("the exit asks for %q, expected %q", actual, expected)
		}
		record := &dns.MX{Mx: expected}
		question.DotSubstitute.SwapDots(record)
		if question.DotSubstitute.SwapDots(record); record.Mx != expected {
			t.Errorf("two swaps gave %q, expected %q", record.Mx, expected)
		}
	})
}
