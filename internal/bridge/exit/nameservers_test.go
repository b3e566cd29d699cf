package exit

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"

	"pathfrost.org/pathfrost/internal/transport/egress"
	"pathfrost.org/pathfrost/internal/transport/lookup"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// newResolvingExit asks a fakeNameServer, and gets every connection refused.
func newResolvingExit() *Exit {
	exit := New(Config{IsTestNetwork: true, Connect: func(context.Context, netip.AddrPort) (*net.TCPConn, error) { return nil, syscall.ECONNREFUSED }})
	exit.nameServers.Dial = new(fakeNameServer).dial
	return exit
}

func TestLookupPassesRecordsUnchanged(t *testing.T) {
	var manyRecords []string
	for index := range 100 {
		manyRecords = append(manyRecords, fmt.Sprint("198.18.0.", index))
	}
	for question, expected := range map[lookup.Question]struct {
		code    int
		records []string
	}{
		{Name: "strings.test.", Type: dns.TypeTXT}:   {records: []string{`"a=1" "b=2"`, `""`}},
		{Name: "name-.blog.test.", Type: dns.TypeA}:  {records: []string{"198.18.0.1"}},
		{Name: "-mail.test.", Type: dns.TypeMX}:      {records: []string{"5 -mail.test."}},
		{Name: "many.test.", Type: dns.TypeA}:        {records: manyRecords},
		{Name: "bare.test.", Type: dns.TypeMX}:       {code: dns.RcodeNameError},
		{Name: "missing.test.", Type: dns.TypeHTTPS}: {code: dns.RcodeNameError},
		{Name: "hidden.onion.", Type: dns.TypeA}:     {code: dns.RcodeNameError},
	} {
		var actual dns.Msg
		require.NoError(t, actual.Unpack(newResolvingExit().Lookup(t.Context(), 0, question).Marshal()))
		var records []string
		for _, answer := range actual.Answer {
			records = append(records, strings.TrimPrefix(answer.String(), answer.Header().String()))
		}
		if actual.Rcode != expected.code || !slices.Equal(records, expected.records) {
			t.Errorf("%v: code %v with records %v, expected %v with %v", question, actual.Rcode, records, expected.code, expected.records)
		}
	}
}

func TestLookupAsksForNamesThatAreNoHostNames(t *testing.T) {
	for name, isResolved := range map[string]bool{
		"My Printer._ipp._tcp.test.": true, "user+tag=a@b._spf.test.": true, "0/25.test.": true, "*.blog.test.": true, "B\u00dcRO.test.": true,
		"My Printer._ipp._tcp.LOCAL.": false, "a b.": false, "a b..test.": false,
	} {
		answer := newResolvingExit().Lookup(t.Context(), 0, lookup.Question{Name: name, Type: dns.TypeA})
		if (len(answer.Records) > 0) != isResolved || (answer.Code == dns.RcodeSuccess) != isResolved {
			t.Errorf("%q: the answer is %+v, expected an address: %t", name, answer, isResolved)
		}
	}
}

func TestDialResolvesEveryValidName(t *testing.T) {
	for name, expected := range map[string]error{
		"name-.blog.test": ErrRefused, "www.-name.blog.test": ErrRefused, "partial.test": ErrRefused,
		"mailonly.test": ErrNameNotFound, "failing.test": ErrNameNotFound, fmt.Sprintf("%064d.test", 0): ErrNameNotFound,
		"localhost": ErrDenied, // The hosts file has it, and the fakeNameServer would give a public address.
	} {
		if _, err := newResolvingExit().Dial(t.Context(), 0, name+":80"); !errors.Is(err, expected) {
			t.Errorf("%s: error is %v, expected %v", name, err, expected)
		}
	}
}

func TestUnansweredAAAADoesNotDelayA(t *testing.T) {
	initializeResolver(t)
	synctest.Test(t, func(t *testing.T) {
		exit, startTime := newResolvingExit(), time.Now()
		answer := exit.Lookup(t.Context(), 0, lookup.Question{Name: "ipv4only.test.", Type: dns.TypeA})
		_, err := exit.Dial(t.Context(), 0, "ipv4only.test:80")
		if duration := time.Since(startTime); len(answer.Records) != 1 || !errors.Is(err, ErrRefused) || duration > time.Second {
			t.Errorf("after %v the answer is %+v and the dial's error %v", duration, answer, err)
		}
		time.Sleep(time.Second) // The name server's goroutines end.
	})
}

func TestFailureOfOneTypeIsNotCached(t *testing.T) {
	server, exit := &fakeNameServer{}, newResolvingExit()
	exit.nameServers.Dial = server.dial
	for range 2 {
		answer := exit.Lookup(t.Context(), 0, lookup.Question{Name: "partial.test.", Type: dns.TypeAAAA})
		if answer.Code != dns.RcodeServerFailure || server.queryCount.Swap(0) == 0 {
			t.Fatalf("answer %+v, expected a server failure from a new query", answer)
		}
	}
}

func TestLookupEndsWithItsLastWaiter(t *testing.T) {
	initializeResolver(t)
	synctest.Test(t, func(t *testing.T) {
		exit := newResolvingExit()
		for _, timeout := range []time.Duration{100 * time.Millisecond, 200 * time.Millisecond} {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			go func() { _, _ = exit.Dial(ctx, 0, "silent.test:80") }()
		}
		time.Sleep(50 * time.Millisecond)
		for _, expectedCount := range []int{egress.LookupSocketCount, egress.LookupSocketCount, 0} {
			exit.ports.mutex.Lock()
			if exit.ports.usedCount != expectedCount {
				t.Errorf("%d queries are open, expected %d", exit.ports.usedCount, expectedCount)
			}
			exit.ports.mutex.Unlock()
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestFlowsLeavePortsForLookups(t *testing.T) {
	exit := newResolvingExit()
	exit.ports.limit = 1000
	countAdmitted := func(getSession func(index int) SessionKey) (count int) {
		for index := range exit.ports.limit {
			if _, isAdmitted := exit.AcquireFlowPort(getSession(index)); isAdmitted {
				count++
			}
		}
		return count
	}
	heavyCount, otherCount := countAdmitted(func(int) SessionKey { return 0 }), countAdmitted(func(index int) SessionKey { return SessionKey(1 + index) })
	if heavyCount != 700 || otherCount != 200 {
		t.Errorf("of 1,000 ports one session got %d and the others %d, expected 700 and 200", heavyCount, otherCount)
	}
	if _, err := exit.Dial(t.Context(), 0, "minute.test:80"); !errors.Is(err, ErrRefused) {
		t.Errorf("error is %v, expected the name to resolve", err)
	}
}

func TestForgedResponseIsIgnoredAndTruncatedOneRepeatedOverTCP(t *testing.T) {
	socket, server := listenUDP(t), &fakeNameServer{}
	go func() {
		query := make([]byte, 512)
		size, peer, _ := socket.ReadFrom(query)
		var message dns.Msg
		_ = message.Unpack(query[:size])
		id, otherQuestion := message.Id, message.Question[0]
		otherQuestion.Name = "other.test."
		_, _ = socket.WriteTo([]byte{0}, peer)
		for _, response := range []dns.Msg{
			{MsgHdr: dns.MsgHdr{Id: id + 1, Response: true, Rcode: dns.RcodeNameError}, Question: message.Question},
			{MsgHdr: dns.MsgHdr{Id: id, Response: true, Rcode: dns.RcodeNameError}, Question: []dns.Question{otherQuestion}},
			{MsgHdr: dns.MsgHdr{Id: id, Response: true, Truncated: true}, Question: message.Question},
		} {
			encoded, _ := response.Pack()
			_, _ = socket.WriteTo(encoded, peer)
		}
	}()
	result := egress.NameServers{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		if network == "tcp" {
			return server.dial(ctx, network, address)
		}
		return net.Dial("udp", socket.LocalAddr().String())
	}}.QueryRecords(t.Context(), "many.test", dns.TypeA)
	if result.Err != nil || len(result.Records) != 100 {
		t.Errorf("%d records and error %v, expected 100", len(result.Records), result.Err)
	}
}
