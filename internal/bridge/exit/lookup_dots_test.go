package exit

import (
	"bytes"
	"context"
	"encoding/binary"
	"net"
	"strings"
	"syscall"
	"testing"

	"github.com/miekg/dns"

	"pathfrost.org/pathfrost/internal/transport/lookup"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestDotInALabelReachesTheNameServerAndTheApplication(t *testing.T) {
	const name, target = "\x08room 2.1\x04test\x00", "\x04a.\x02b"
	// The record repeats its owner without compression, and its target ends with a pointer to the question.
	const question, record = name + "\x00\x21\x00\x01", name + "\x00\x21\x00\x01\x00\x00\x00\x2e\x00\x0d" + "\x00\x01\x00\x2e\x2e\x01" + target + "\xc0\x0c"
	exit := newResolvingExit()
	exit.nameServers.Dial = func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go func() {
			defer server.Close()
			if query, err := (&dns.Conn{Conn: server}).ReadMsgHeader(nil); err == nil && bytes.Contains(query, []byte(question)) {
				response := string(query[:2]) + "\x81\x80\x00\x01\x00\x01\x00\x00\x00\x00" + question + record
				_, _ = server.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(response))), response...))
			}
		}()
		return client, nil
	}
	query, err := lookup.ParseQuery([]byte("\x00\x01\x01\x00\x00\x01\x00\x00\x00\x00\x00\x00" + question))
	require.NoError(t, err)
	parsed, _ := lookup.ParseDestination(query.GetDestination())
	response, err := query.ReadResponse(bytes.NewReader(exit.Lookup(t.Context(), 0, parsed).Marshal()), true)
	require.NoError(t, err)
	if !strings.HasPrefix(string(response), "\x00\x01\x81\x80\x00\x01\x00\x01\x00\x00\x00\x00"+question) || !strings.HasSuffix(string(response), "\x00\x01\x00\x2e\x2e\x01"+target+name) {
		t.Errorf("the response is %q, expected the question and the name server's record", response)
	}
}

func TestDotInALabelBypassesNoPolicyAndSharesNoCacheEntry(t *testing.T) {
	server, exit := &fakeNameServer{}, newResolvingExit()
	exit.nameServers.Dial = server.dial
	list, _ := ParseDenyList("denied.test")
	exit.SetRules(exit.config.AllowedPrefixes, nil, list)
	exit.Lookup(t.Context(), 0, lookup.Question{Name: "minute.a-b.test.", Type: dns.TypeA})
	exit.nameServers.Dial = func(context.Context, string, string) (net.Conn, error) { return nil, syscall.ENETUNREACH }
	for name, expected := range map[string]int{
		"minute.a-b.test.": dns.RcodeServerFailure,
		"a-b.denied.test.": dns.RcodeNameError, "www-denied.test.": dns.RcodeNameError,
		"a.b-internal.": dns.RcodeNameError, "a.internal-.": dns.RcodeNameError, "a.b-onion.": dns.RcodeNameError, "a-b.": dns.RcodeNameError,
	} {
		if answer := exit.Lookup(t.Context(), 0, lookup.Question{Name: name, Type: dns.TypeA, DotSubstitute: '-'}); answer.Code != expected {
			t.Errorf("%q: the answer is %+v, expected %v", name, answer, expected)
		}
	}
}
