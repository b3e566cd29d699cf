package tun

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestPacketsThatAreNoAnswerDoNotExtendAQuery(t *testing.T) {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer socket.Close()
	defer time.AfterFunc(10*time.Second, func() { _ = socket.Close() }).Stop()
	go func() {
		for err := error(nil); err == nil; time.Sleep(time.Millisecond) {
			_, err = socket.WriteTo([]byte("no answer"), socket.LocalAddr())
		}
	}()
	conn := &queryConn{UDPConn: socket, deadline: time.Now().Add(50 * time.Millisecond)}
	if _, err := conn.Read(make([]byte, 512)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("Read returned %v, expected a timeout", err)
	}
}

// serveQueries answers each query after the first droppedCount with address, if it has that type.
func serveQueries(t *testing.T, droppedCount int, addresses ...string) netip.AddrPort {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	go func() {
		buffer := make([]byte, 512)
		for size, source, err := socket.ReadFrom(buffer); err == nil; size, source, err = socket.ReadFrom(buffer) {
			var query dns.Msg
			if droppedCount--; droppedCount >= 0 || query.Unpack(buffer[:size]) != nil {
				continue
			}
			response := new(dns.Msg).SetReply(&query)
			for _, address := range addresses {
				if record, err := dns.NewRR(query.Question[0].Name + " 1 " + dns.TypeToString[query.Question[0].Qtype] + " " + address); err == nil {
					response.Answer = append(response.Answer, record)
				}
			}
			encoded, _ := response.Pack()
			_, _ = socket.WriteTo(encoded, source)
		}
	}()
	return socket.LocalAddr().(*net.UDPAddr).AddrPort()
}

func TestOwnLookupTakesNoPlaceholderFromALocalForwarder(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	for recordType, expected := range map[uint16]string{dns.TypeA: "192.0.2.1", dns.TypeAAAA: "2001:db8::1"} {
		socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		require.NoError(t, err)
		defer socket.Close()
		servers := []netip.AddrPort{serveQueries(t, 1, expected), serveQueries(t, 0, "240.0.0.1")}
		conn := &dns.Conn{Conn: &queryConn{UDPConn: socket, listServers: func(string) []netip.AddrPort { return servers }, deadline: time.Now().Add(time.Minute)}}
		require.NoError(t, conn.WriteMsg(new(dns.Msg).SetQuestion("bank.test.", recordType)))
		if response, err := conn.ReadMsg(); err != nil || len(response.Answer) != 1 || !strings.HasSuffix(response.Answer[0].String(), expected) {
			t.Errorf("the response is %v with error %v, expected the upstream server's %s", response, err, expected)
		}
	}
}
