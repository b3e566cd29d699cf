//go:build lab

package deployment_test

import (
	"net/netip"
	"testing"

	"github.com/miekg/dns"

	"pathfrost.org/pathfrost/test/testutil/require"
)

// startZoneServer answers one zone transfer with three records, each in a message of its own.
func (h *host) startZoneServer(t *testing.T) {
	listener, err := h.Listen("tcp", netip.AddrPortFrom(h.GetAddress(), 53).String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		stream := &dns.Conn{Conn: conn}
		message, err := stream.ReadMsg()
		if err != nil {
			return
		}
		zone := message.Question[0].Name
		start := &dns.SOA{Hdr: dns.RR_Header{Name: zone, Rrtype: dns.TypeSOA, Class: dns.ClassINET}, Ns: zone, Mbox: zone}
		for _, record := range []dns.RR{start, &dns.A{Hdr: dns.RR_Header{Name: zone, Rrtype: dns.TypeA, Class: dns.ClassINET}, A: make([]byte, 4)}, start} {
			message.Response, message.Extra, message.Answer = true, nil, []dns.RR{record}
			_ = stream.WriteMsg(message)
		}
	}()
}
