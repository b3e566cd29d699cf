package lookup

import (
	"bytes"
	"errors"
	"testing"

	"github.com/miekg/dns"

	"pathfrost.org/pathfrost/test/testutil/require"
)

const encodedQuery = "\x12\x34\x01\x00\x00\x01\x00\x00\x00\x00\x00\x00\x03wWw\x04test\x00\x00\x01\x00\x01"

func newAnswer(recordCount int) (answer Answer) {
	for index := range recordCount {
		answer.Records = append(answer.Records, &dns.A{Hdr: dns.RR_Header{Rrtype: dns.TypeA}, A: []byte{192, 0, 2, byte(index)}})
	}
	return answer
}

func TestResponseMatchesTheQueryAndItsSizeLimit(t *testing.T) {
	query, err := ParseQuery([]byte(encodedQuery))
	require.NoError(t, err)
	if question, isLookup := ParseDestination(query.GetDestination()); !isLookup || question != (Question{Name: "wWw.test.", Type: dns.TypeA}) {
		t.Fatalf("the exit reads %v", question)
	}
	for _, test := range []struct {
		recordCount, expectedCount int
		isUDP                      bool
	}{{2, 2, true}, {40, 0, true}, {40, 40, false}} {
		encoded, err := query.ReadResponse(bytes.NewReader(newAnswer(test.recordCount).Marshal()), test.isUDP)
		require.NoError(t, err)
		var response dns.Msg
		require.NoError(t, response.Unpack(encoded))
		if response.Id != 0x1234 || len(response.Answer) != test.expectedCount || response.Truncated != (test.expectedCount == 0) ||
			(test.expectedCount > 0 && response.Answer[0].Header().Name != "wWw.test.") {
			t.Errorf("%+v: response %+v", test, response.MsgHdr)
		}
	}
}

func TestQuestionOfAnotherClassIsRefused(t *testing.T) {
	query, err := ParseQuery([]byte(encodedQuery[:len(encodedQuery)-1] + "\x03"))
	require.NoError(t, err)
	encoded, err := query.ReadResponse(bytes.NewReader(newAnswer(1).Marshal()), true)
	var response dns.Msg
	require.NoError(t, errors.Join(err, response.Unpack(encoded)))
	if response.Rcode != dns.RcodeRefused || len(response.Answer) > 0 || response.Question[0].Qclass != dns.ClassCHAOS {
		t.Errorf("response %+v, expected a refusal", response)
	}
}

func FuzzExchange(f *testing.F) {
	f.Add([]byte(encodedQuery), newAnswer(1).Marshal())
	f.Add(encodeQueryWithLabel("2.1"), newAnswer(1).Marshal())
	f.Fuzz(func(t *testing.T, encodedQuery, encodedAnswer []byte) {
		query, err := ParseQuery(encodedQuery)
		if err != nil {
			return
		}
		if _, isLookup := ParseDestination(query.GetDestination()); !isLookup {
			t.Fatalf("the exit does not recognize %q", query.GetDestination())
		}
		if _, isLookup := ParseDialDestination(query.GetDialDestination()); !isLookup {
			t.Fatalf("the exit does not recognize %q", query.GetDialDestination())
		}
		_, _ = query.ReadFramedResponse(bytes.NewReader(encodedAnswer), true)
		if response, err := query.ReadResponse(bytes.NewReader(encodedAnswer), true); err == nil && (len(response) > query.getSizeLimit(true) || !bytes.Equal(response[:2], encodedQuery[:2])) {
			t.Fatalf("response %x has another ID or is too large", response)
		}
	})
}
