package exit

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"reflect"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"pathfrost.org/pathfrost/internal/transport/lookup"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// newResolvingExit asks a fakeNameServer, and gets every connection refused.
func newResolvingExit() *Exit {
	exit := New(Config{IsTestNetwork: true, Connect: func(context.Context, netip.AddrPort) (*net.TCPConn, error) { return nil, syscall.ECONNREFUSED }})
	exit.nameServers.dial = new(fakeNameServer).dial
	return exit
}

func TestLookupPassesRecordsUnchanged(t *testing.T) {
	var manyRecords []dnsmessage.ResourceBody
	for index := range byte(100) {
		manyRecords = append(manyRecords, &dnsmessage.AResource{A: [4]byte{198, 18, 0, index}})
	}
	for question, expected := range map[lookup.Question]lookup.Answer{
		{Name: "strings.test.", Type: dnsmessage.TypeTXT}:   {Records: []dnsmessage.ResourceBody{&dnsmessage.TXTResource{TXT: []string{"a=1", "b=2"}}, &dnsmessage.TXTResource{TXT: []string{""}}}},
		{Name: "name-.blog.test.", Type: dnsmessage.TypeA}:  {Records: []dnsmessage.ResourceBody{&dnsmessage.AResource{A: [4]byte{198, 18, 0, 1}}}},
		{Name: "-mail.test.", Type: dnsmessage.TypeMX}:      {Records: []dnsmessage.ResourceBody{&dnsmessage.MXResource{Pref: 5, MX: dnsmessage.MustNewName("-mail.test.")}}},
		{Name: "many.test.", Type: dnsmessage.TypeA}:        {Records: manyRecords},
		{Name: "bare.test.", Type: dnsmessage.TypeMX}:       {Code: dnsmessage.RCodeNameError},
		{Name: "missing.test.", Type: dnsmessage.TypeHTTPS}: {Code: dnsmessage.RCodeNameError},
		{Name: "hidden.onion.", Type: dnsmessage.TypeA}:     {Code: dnsmessage.RCodeNameError},
	} {
		var actual dnsmessage.Message
		require.NoError(t, actual.Unpack(newResolvingExit().Lookup(t.Context(), 0, question).Marshal()))
		var records []dnsmessage.ResourceBody
		for _, answer := range actual.Answers {
			records = append(records, answer.Body)
		}
		if actual.RCode != expected.Code || !reflect.DeepEqual(records, expected.Records) {
			t.Errorf("%v: code %v with records %v, expected %v with %v", question, actual.RCode, records, expected.Code, expected.Records)
		}
	}
}

func TestLookupAsksForNamesThatAreNoHostNames(t *testing.T) {
	for name, isResolved := range map[string]bool{
		"My Printer._ipp._tcp.test.": true, "user+tag=a@b._spf.test.": true, "0/25.test.": true, "*.blog.test.": true, "B\u00dcRO.test.": true,
		"My Printer._ipp._tcp.LOCAL.": false, "a b.": false, "a b..test.": false,
	} {
		answer := newResolvingExit().Lookup(t.Context(), 0, lookup.Question{Name: name, Type: dnsmessage.TypeA})
		if (len(answer.Records) > 0) != isResolved || (answer.Code == dnsmessage.RCodeSuccess) != isResolved {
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
		answer := exit.Lookup(t.Context(), 0, lookup.Question{Name: "ipv4only.test.", Type: dnsmessage.TypeA})
		_, err := exit.Dial(t.Context(), 0, "ipv4only.test:80")
		if duration := time.Since(startTime); len(answer.Records) != 1 || !errors.Is(err, ErrRefused) || duration > time.Second {
			t.Errorf("after %v the answer is %+v and the dial's error %v", duration, answer, err)
		}
		time.Sleep(time.Second) // The name server's goroutines end.
	})
}

func TestFailureOfOneTypeIsNotCached(t *testing.T) {
	server, exit := &fakeNameServer{}, newResolvingExit()
	exit.nameServers.dial = server.dial
	for range 2 {
		answer := exit.Lookup(t.Context(), 0, lookup.Question{Name: "partial.test.", Type: dnsmessage.TypeAAAA})
		if answer.Code != dnsmessage.RCodeServerFailure || server.queryCount.Swap(0) == 0 {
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
		for _, expectedCount := range []int{lookupSocketCount, lookupSocketCount, 0} {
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
		var message dnsmessage.Message
		_ = message.Unpack(query[:size])
		id, question := message.ID, message.Questions[0]
		otherQuestion := dnsmessage.Question{Name: dnsmessage.MustNewName("other.test."), Type: question.Type, Class: question.Class}
		for _, response := range []dnsmessage.Message{
			{Header: dnsmessage.Header{ID: id + 1, Response: true, RCode: dnsmessage.RCodeNameError}, Questions: message.Questions},
			{Header: dnsmessage.Header{ID: id, Response: true, RCode: dnsmessage.RCodeNameError}, Questions: []dnsmessage.Question{otherQuestion}},
			{Header: dnsmessage.Header{ID: id, Response: true, Truncated: true}, Questions: message.Questions},
		} {
			encoded, _ := response.Pack()
			_, _ = socket.WriteTo(encoded, peer)
		}
	}()
	result := nameServers{dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		if network == "tcp" {
			return server.dial(ctx, network, address)
		}
		return net.Dial("udp", socket.LocalAddr().String())
	}}.queryRecords(t.Context(), "many.test", dnsmessage.TypeA)
	if result.err != nil || len(result.records) != 100 {
		t.Errorf("%d records and error %v, expected 100", len(result.records), result.err)
	}
}

func FuzzParseResponse(f *testing.F) {
	// An A record for "a." with a TTL of 60 s.
	f.Add([]byte("\x00\x01\x81\x80\x00\x01\x00\x01\x00\x00\x00\x00\x01a\x00\x00\x01\x00\x01\xc0\x0c\x00\x01\x00\x01\x00\x00\x00\x3c\x00\x04\xc0\x00\x02\x01"))
	query := &dnsmessage.Message{
		Header:    dnsmessage.Header{ID: 1},
		Questions: []dnsmessage.Question{{Name: dnsmessage.MustNewName("a."), Type: dnsmessage.TypeA, Class: dnsmessage.ClassINET}},
	}
	f.Fuzz(func(t *testing.T, response []byte) {
		result := parseResponse(response, query)
		if result.ttl < 0 || result.ttl > maxCacheTTL || result.err != nil && len(result.records) > 0 {
			t.Errorf("%d records with TTL %v and error %v", len(result.records), result.ttl, result.err)
		}
		for _, record := range result.records {
			if _, isA := record.(*dnsmessage.AResource); !isA {
				t.Errorf("record %#v answers a question of type A", record)
			}
		}
	})
}
