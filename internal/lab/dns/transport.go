package dns

import (
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/miekg/dns"

	"pathfrost.org/pathfrost/internal/lab/network"
)

const (
	maxDatagramSize = 1500
	// forwardTimeout is the default timeout of resolv.conf, after which the program asks again.
	forwardTimeout = 5 * time.Second
)

// query is a received DNS message.
type query struct {
	message []byte
	source  netip.Addr
	// protocol is "udp" or "tcp".
	protocol string
}

// queryHandler returns the reply, or nil if there is none.
type queryHandler func(query) []byte

// serveQueries serves UDP and TCP, as RFC 7766 requires, until host closes. It calls handle concurrently.
func serveQueries(host *network.Host, address netip.AddrPort, handle queryHandler) error {
	socket, err := host.ListenPacket("udp", address.String())
	if err != nil {
		return err
	}
	listener, err := host.Listen("tcp", address.String())
	if err != nil {
		_ = socket.Close()
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		<-host.Done()
		cancel()
		_, _ = socket.Close(), listener.Close()
	}()
	go serveDatagrams(socket.(*net.UDPConn), handle)
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go serveConnection(ctx, conn, handle)
		}
	}()
	return nil
}

func serveDatagrams(socket *net.UDPConn, handle queryHandler) {
	for {
		message := make([]byte, maxDatagramSize)
		size, source, err := socket.ReadFromUDPAddrPort(message)
		if err != nil {
			return
		}
		go func() {
			if reply := handle(query{message[:size], source.Addr(), "udp"}); reply != nil {
				_, _ = socket.WriteToUDPAddrPort(reply, source)
			}
		}()
	}
}

func serveConnection(ctx context.Context, conn net.Conn, handle queryHandler) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	framed, source := &dns.Conn{Conn: conn}, conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
	for {
		message, err := framed.ReadMsgHeader(nil)
		if err != nil {
			return
		}
		go func() {
			if reply := handle(query{message, source, "tcp"}); reply != nil {
				_, _ = framed.Write(reply)
			}
		}()
	}
}

// forwardQuery keeps the protocol of q. It returns nil if upstream does not reply.
func forwardQuery(host *network.Host, upstream netip.AddrPort, q query) []byte {
	ctx, cancel := context.WithTimeout(context.Background(), forwardTimeout)
	defer cancel()
	conn, err := host.DialContext(ctx, q.protocol, upstream.String())
	if err != nil {
		return nil
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(forwardTimeout))
	framed := &dns.Conn{Conn: conn, UDPSize: maxDatagramSize}
	_, _ = framed.Write(q.message) // After a failed write the read fails too.
	reply, _ := framed.ReadMsgHeader(nil)
	return reply
}
