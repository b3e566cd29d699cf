package tun

import (
	"context"
	"encoding/binary"
	"io"
	"time"
)

const (
	dnsPort = 53
	// maxPendingQueries leaves most of a session's streams to connections. A further
	// query is dropped, and the application repeats it.
	maxPendingQueries = 256
	// queryTimeout is twice the time after which resolvers repeat a query. It is also
	// how long an idle DNS connection is kept.
	queryTimeout = 10 * time.Second
)

// exchangeDNS returns nil if the query gets no response.
func (s *server) exchangeDNS(network string, query []byte) []byte {
	select {
	case s.querySlots <- struct{}{}:
		defer func() { <-s.querySlots }()
	default:
		return nil
	}
	ctx, cancel := context.WithTimeout(s.ctx, queryTimeout)
	defer cancel()
	response, _ := s.tunnel.ExchangeDNS(ctx, network, query)
	return response
}

// serveDNSConnection answers queries that each follow a two-byte length.
func (s *server) serveDNSConnection(local *localConn) {
	defer local.Close()
	defer context.AfterFunc(s.ctx, local.endpoint.Abort)()
	for {
		_ = local.SetDeadline(time.Now().Add(queryTimeout))
		var size uint16
		if binary.Read(local, binary.BigEndian, &size) != nil {
			return
		}
		query := make([]byte, size)
		if _, err := io.ReadFull(local, query); err != nil {
			return
		}
		response := s.exchangeDNS("tcp", query)
		if response == nil {
			return
		}
		if _, err := local.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(response))), response...)); err != nil {
			return
		}
	}
}
