package client

import (
	"context"
	"errors"
	"net"

	"pathfrost.org/pathfrost/internal/transport/lookup"
	"pathfrost.org/pathfrost/internal/transport/session"
)

// ExchangeDNS answers a DNS query with the exit's resolver. It is for programs that
// see applications' packets, as a VPN does; DialContext takes names directly.
//
// query and the response have no length prefix. network is "udp" or "tcp", and decides
// whether a large response is truncated. Types other than A, AAAA, MX, SRV and TXT
// have no records. The error is an *UnavailableError if ctx ended before the response.
func (c *Client) ExchangeDNS(ctx context.Context, network string, query []byte) ([]byte, error) {
	parsed, err := parseQuery(network, query)
	if err != nil {
		return nil, err
	}
	stream, err := c.openStream(ctx, parsed.GetDestination())
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	return c.readResponse(ctx, stream, func() ([]byte, error) { return parsed.ReadResponse(stream, network == "udp") })
}

// ExchangeDNSAndDial is ExchangeDNS, after which the exit dials port 443 of the first address in the
// response at once. That saves a round trip if the application then connects there.
//
// finishDial waits for that connection, and must be called once unless it is nil. It fails if
// the response has no address, if the dial fails, or if its ctx ends first, which cancels the dial.
func (c *Client) ExchangeDNSAndDial(ctx context.Context, network string, query []byte) (response []byte, finishDial func(context.Context) (net.Conn, error), err error) {
	parsed, err := parseQuery(network, query)
	if err != nil {
		return nil, nil, err
	}
	stream, err := c.openStream(ctx, parsed.GetDialDestination())
	if _, isRejected := errors.AsType[*OpenError](err); isRejected {
		response, err = c.ExchangeDNS(ctx, network, query)
		return response, nil, err
	} else if err != nil {
		return nil, nil, err
	}
	response, err = c.readResponse(ctx, stream, func() ([]byte, error) { return parsed.ReadFramedResponse(stream, network == "udp") })
	if err != nil {
		stream.Reset(CodeAborted)
		return nil, nil, err
	}
	return response, func(ctx context.Context) (net.Conn, error) {
		stopCancellation := context.AfterFunc(ctx, func() { stream.Reset(CodeAborted) })
		err := lookup.ReadDialSuccess(stream)
		if !stopCancellation() {
			return nil, ctx.Err()
		} else if err != nil {
			_ = stream.Close()
			return nil, err
		}
		return &Conn{stream: stream}, nil
	}, nil
}

func parseQuery(network string, query []byte) (*lookup.Query, error) {
	if network != "udp" && network != "tcp" {
		return nil, net.UnknownNetworkError(network)
	}
	return lookup.ParseQuery(query)
}

// readResponse calls read, which reads stream, and interrupts it when ctx ends.
func (c *Client) readResponse(ctx context.Context, stream *session.Stream, read func() ([]byte, error)) ([]byte, error) {
	defer context.AfterFunc(ctx, func() { stream.Reset(CodeAborted) })()
	response, err := read()
	if err != nil && ctx.Err() != nil {
		return nil, &UnavailableError{Status: c.Status(), Err: ctx.Err()}
	}
	return response, err
}
