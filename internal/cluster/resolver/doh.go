package resolver

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strings"

	"github.com/miekg/dns"
)

const (
	// paddedQuerySize hides the length of the name (RFC 8467).
	paddedQuerySize = 128
	// MaxDoHResponseSize is the largest response that a DoHConn needs to read.
	MaxDoHResponseSize = 4096
)

var errMalformedResponse = errors.New("answered with something other than a DNS response")

// DoHConn is a connection to a DNS over HTTPS server. It is safe for concurrent use.
type DoHConn interface {
	// ExchangeQuery takes and returns one DNS message.
	ExchangeQuery(ctx context.Context, query []byte) ([]byte, error)
	Close()
}

// dohClient implements Client.
type dohClient struct{ DoHConn }

func (c dohClient) LookupAddresses(ctx context.Context, host string) (addresses []netip.Addr, err error) {
	for _, recordType := range []uint16{dns.TypeA, dns.TypeAAAA} {
		records, queryErr := c.queryRecords(ctx, dns.Fqdn(host), recordType)
		addresses, err = append(addresses, ListAddresses(records)...), queryErr
		if err != nil && !errors.Is(err, ErrNoSuchHost) {
			break
		}
	}
	if len(addresses) > 0 {
		return addresses, nil
	}
	return nil, err
}

func (c dohClient) LookupText(ctx context.Context, name string) (texts []string, _ error) {
	records, err := c.queryRecords(ctx, name, dns.TypeTXT)
	for _, record := range records {
		if text, isText := record.(*dns.TXT); isText {
			texts = append(texts, strings.Join(text.Txt, ""))
		}
	}
	return texts, err
}

func (c dohClient) queryRecords(ctx context.Context, name string, recordType uint16) ([]dns.RR, error) {
	query, err := encodeQuery(name, recordType)
	if err != nil {
		return nil, errors.New("the name cannot be encoded")
	}
	response, err := c.ExchangeQuery(ctx, query)
	if err != nil {
		return nil, err
	}
	return parseResponse(response)
}

func encodeQuery(name string, recordType uint16) ([]byte, error) {
	message, padding := new(dns.Msg).SetQuestion(name, recordType).SetEdns0(MaxDoHResponseSize, false), &dns.EDNS0_PADDING{}
	message.Id, message.IsEdns0().Option = 0, []dns.EDNS0{padding} // RFC 8484, section 4.1.
	padding.Padding = make([]byte, paddedQuerySize-1-(message.Len()-1)%paddedQuerySize)
	return message.Pack()
}

// parseResponse returns the answer section, which follows any aliases.
func parseResponse(response []byte) ([]dns.RR, error) {
	var message dns.Msg
	switch {
	case message.Unpack(response) != nil || !message.Response:
		return nil, errMalformedResponse
	case message.Rcode != dns.RcodeSuccess && message.Rcode != dns.RcodeNameError:
		return nil, fmt.Errorf("answered with DNS error %d", message.Rcode)
	case len(message.Answer) == 0:
		return nil, ErrNoSuchHost
	}
	return message.Answer, nil
}

// ListAddresses returns those of the A and AAAA records.
func ListAddresses(records []dns.RR) (addresses []netip.Addr) {
	for _, record := range records {
		var octets []byte
		switch record := record.(type) {
		case *dns.A:
			octets = record.A.To4()
		case *dns.AAAA:
			octets = record.AAAA
		}
		if address, isValid := netip.AddrFromSlice(octets); isValid {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
