// Package lookup carries a DNS question to the exit's resolver.
//
// The question is the destination of a stream, "dns/TYPE/NAME", so the answer takes
// one round trip and is recovered from loss like any data. The exit writes a DNS
// message with a response code and answers, and closes the stream.
//
// If a label contains a dot, the destination is "dns/TYPE,SUBSTITUTE/NAME". SUBSTITUTE
// is the decimal value of the byte that NAME has in the place of each such dot.
//
// With the destination "dial/dns/TYPE/NAME" the message has a two-byte length, and the exit then dials DialPort
// of its first address. After a success it writes a zero byte, and the stream is that connection. Otherwise it closes.
package lookup

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/miekg/dns"
)

const (
	destinationPrefix = "dns/"
	// MaxMessageSize is the limit of DNS over TCP.
	MaxMessageSize = 1<<16 - 1
)

// ErrMalformed does not quote the message, which names a destination.
var ErrMalformed = errors.New("DNS message is malformed, or is not one question")

// Question asks for the records of one type.
type Question struct {
	Name string
	Type uint16
	// DotSubstitute applies to Name, and to the names in the Answer.
	DotSubstitute DotSubstitute
}

// ParseDestination reports false for the destination of any other stream.
func ParseDestination(destination string) (question Question, isLookup bool) {
	rest, hasPrefix := strings.CutPrefix(destination, destinationPrefix)
	typeText, name, hasName := strings.Cut(rest, "/")
	typeText, substituteText, hasSubstitute := strings.Cut(typeText, ",")
	number, err := strconv.ParseUint(typeText, 10, 16)
	question = Question{Name: name, Type: uint16(number)}
	if hasSubstitute {
		character, err := strconv.ParseUint(substituteText, 10, 8)
		if question.DotSubstitute = DotSubstitute(character); err != nil || !question.DotSubstitute.isValid() {
			return Question{}, false
		}
	}
	return question, hasPrefix && hasName && err == nil
}

// Answer is the exit's reply.
type Answer struct {
	Code int
	// Records need only a type in their headers.
	Records []dns.RR
	// TTL is how long Records, or their absence, may be cached.
	TTL time.Duration
}

// Marshal encodes the answer, or a server failure if a record cannot be encoded.
func (a Answer) Marshal() []byte {
	header := dns.RR_Header{Name: ".", Rrtype: dns.TypeSOA, Class: dns.ClassINET, Ttl: uint32(max(a.TTL, 0) / time.Second)}
	message := dns.Msg{MsgHdr: dns.MsgHdr{Rcode: a.Code}, Compress: true}
	if len(a.Records) == 0 && header.Ttl > 0 {
		// RFC 2308, section 5: a negative answer without this record is not cached.
		message.Ns = []dns.RR{&dns.SOA{Hdr: header, Ns: ".", Mbox: ".", Minttl: header.Ttl}}
	}
	for _, record := range a.Records {
		record, header.Rrtype = dns.Copy(record), record.Header().Rrtype
		*record.Header() = header
		message.Answer = append(message.Answer, record)
	}
	encoded, err := message.Pack()
	if err != nil || len(encoded) > MaxMessageSize {
		return Answer{Code: dns.RcodeServerFailure}.Marshal()
	}
	return encoded
}

// Query is an application's DNS query.
type Query struct {
	message *dns.Msg
	// name has dotSubstitute in place of escapes.
	name          string
	dotSubstitute DotSubstitute
}

// UnpackQuery returns a message that has one whole question.
func UnpackQuery(encoded []byte) (*dns.Msg, error) {
	var message dns.Msg
	// Unpack accepts a question that ends early, and leaves its class 0.
	if message.Unpack(encoded) != nil || len(message.Question) != 1 || message.Question[0].Qclass == 0 {
		return nil, ErrMalformed
	}
	return &message, nil
}

// ParseQuery parses a DNS message without a length prefix.
func ParseQuery(encoded []byte) (*Query, error) {
	message, err := UnpackQuery(encoded)
	if err != nil || message.Response || message.Opcode != dns.OpcodeQuery {
		return nil, ErrMalformed
	}
	name, dotSubstitute, isValid := unescapeName(message.Question[0].Name)
	if !isValid {
		return nil, ErrMalformed
	}
	return &Query{message, name, dotSubstitute}, nil
}

// HasDotInLabel reports whether the name of q has a dot that separates no labels.
func (q *Query) HasDotInLabel() bool { return q.dotSubstitute != 0 }

// GetDestination returns the destination of the stream that answers q.
func (q *Query) GetDestination() string {
	question, name := q.message.Question[0], q.name
	if question.Qclass != dns.ClassINET {
		name = "." // The exit asks no name server for it.
	}
	if q.dotSubstitute != 0 {
		return fmt.Sprintf("%s%d,%d/%s", destinationPrefix, question.Qtype, q.dotSubstitute, name)
	}
	return fmt.Sprintf("%s%d/%s", destinationPrefix, question.Qtype, name)
}

// ReadResponse reads the exit's Answer, and returns the response for the application.
// If isUDP, one that exceeds the query's size limit is marked as truncated instead.
func (q *Query) ReadResponse(stream io.Reader, isUDP bool) ([]byte, error) {
	encoded, err := io.ReadAll(io.LimitReader(stream, MaxMessageSize))
	if err != nil {
		return nil, err
	}
	var answer dns.Msg
	if answer.Unpack(encoded) != nil {
		return nil, ErrMalformed
	}
	if q.message.Question[0].Qclass != dns.ClassINET {
		answer = dns.Msg{MsgHdr: dns.MsgHdr{Rcode: dns.RcodeRefused}}
	}
	response := new(dns.Msg).SetRcode(q.message, answer.Rcode)
	response.RecursionAvailable, response.Compress, response.Answer, response.Ns = true, true, answer.Answer, answer.Ns
	for _, record := range response.Answer {
		record.Header().Name = q.message.Question[0].Name
		q.dotSubstitute.SwapDots(record)
	}
	if q.message.IsEdns0() != nil {
		// RFC 6891, section 6.1.1. Without it, resolvers repeat the query without extensions.
		response.SetEdns0(dns.MinMsgSize, false)
	}
	if encoded, err = response.Pack(); len(encoded) > q.getSizeLimit(isUDP) {
		response.Truncated, response.Answer, response.Ns = true, nil, nil
		encoded, err = response.Pack()
	}
	if err != nil {
		return nil, ErrMalformed
	}
	return encoded, nil
}

// getSizeLimit applies RFC 6891, section 6.2.3.
func (q *Query) getSizeLimit(isUDP bool) int {
	if !isUDP {
		return MaxMessageSize
	}
	if options := q.message.IsEdns0(); options != nil {
		return max(dns.MinMsgSize, int(options.UDPSize()))
	}
	return dns.MinMsgSize
}
