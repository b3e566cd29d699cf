// Package lookup carries a DNS question to the exit's resolver.
//
// The question is the destination of a stream, "dns/TYPE/NAME", so the answer takes
// one round trip and is recovered from loss like any data. The exit writes a DNS
// message with a response code and answers, and closes the stream.
//
// If a label contains a dot, the destination is "dns/TYPE,SUBSTITUTE/NAME". SUBSTITUTE
// is the decimal value of the byte that NAME has in the place of each such dot.
package lookup

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

const (
	destinationPrefix = "dns/"
	// MaxMessageSize is the limit of DNS over TCP.
	MaxMessageSize = 1<<16 - 1
	// minSizeLimit is what every resolver takes over UDP.
	minSizeLimit = 512
)

// ErrMalformed does not quote the message, which names a destination.
var ErrMalformed = errors.New("DNS message is malformed, or is not one question")

// Question asks for the records of one type.
type Question struct {
	Name string
	Type dnsmessage.Type
	// DotSubstitute applies to Name, and to the names in the Answer.
	DotSubstitute DotSubstitute
}

// ParseDestination reports false for the destination of any other stream.
func ParseDestination(destination string) (question Question, isLookup bool) {
	rest, hasPrefix := strings.CutPrefix(destination, destinationPrefix)
	typeText, name, hasName := strings.Cut(rest, "/")
	typeText, substituteText, hasSubstitute := strings.Cut(typeText, ",")
	number, err := strconv.ParseUint(typeText, 10, 16)
	question = Question{Name: name, Type: dnsmessage.Type(number)}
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
	Code    dnsmessage.RCode
	Records []dnsmessage.ResourceBody
	// TTL is how long Records, or their absence, may be cached.
	TTL time.Duration
}

// Marshal encodes the answer, or a server failure if a record cannot be encoded.
func (a Answer) Marshal() []byte {
	root := dnsmessage.MustNewName(".")
	header := dnsmessage.ResourceHeader{Name: root, Class: dnsmessage.ClassINET, TTL: uint32(max(a.TTL, 0) / time.Second)}
	message := dnsmessage.Message{Header: dnsmessage.Header{RCode: a.Code}}
	for _, body := range a.Records {
		message.Answers = append(message.Answers, dnsmessage.Resource{Header: header, Body: body})
	}
	if len(a.Records) == 0 && header.TTL > 0 {
		// RFC 2308, section 5: a negative answer without this record is not cached.
		message.Authorities = []dnsmessage.Resource{{Header: header, Body: &dnsmessage.SOAResource{NS: root, MBox: root, MinTTL: header.TTL}}}
	}
	encoded, err := message.Pack()
	if err != nil || len(encoded) > MaxMessageSize {
		return Answer{Code: dnsmessage.RCodeServerFailure}.Marshal()
	}
	return encoded
}

// Query is an application's DNS query.
type Query struct {
	message       dnsmessage.Message
	dotSubstitute DotSubstitute
}

// ParseQuery parses a DNS message without a length prefix.
func ParseQuery(encoded []byte) (*Query, error) {
	message, dotSubstitute, err := UnpackQuery(encoded)
	if err != nil || message.Response || message.OpCode != 0 {
		return nil, ErrMalformed
	}
	return &Query{message, dotSubstitute}, nil
}

// GetDestination returns the destination of the stream that answers q.
func (q *Query) GetDestination() string {
	question := q.message.Questions[0]
	if question.Class != dnsmessage.ClassINET {
		question.Name = dnsmessage.MustNewName(".") // The exit asks no name server for it.
	}
	if q.dotSubstitute != 0 {
		return fmt.Sprintf("%s%d,%d/%s", destinationPrefix, question.Type, q.dotSubstitute, question.Name)
	}
	return fmt.Sprintf("%s%d/%s", destinationPrefix, question.Type, question.Name)
}

// ReadResponse reads the exit's Answer, and returns the response for the application.
// If isUDP, one that exceeds the query's size limit is marked as truncated instead.
func (q *Query) ReadResponse(stream io.Reader, isUDP bool) ([]byte, error) {
	encoded, err := io.ReadAll(io.LimitReader(stream, MaxMessageSize))
	if err != nil {
		return nil, err
	}
	var response dnsmessage.Message
	if response.Unpack(encoded) != nil {
		return nil, ErrMalformed
	}
	if q.message.Questions[0].Class != dnsmessage.ClassINET {
		response = dnsmessage.Message{Header: dnsmessage.Header{RCode: dnsmessage.RCodeRefused}}
	}
	response = dnsmessage.Message{Questions: q.message.Questions, Answers: response.Answers, Authorities: response.Authorities, Header: dnsmessage.Header{
		ID: q.message.ID, Response: true, RecursionDesired: q.message.RecursionDesired, RecursionAvailable: true, RCode: response.RCode,
	}}
	for index := range response.Answers {
		response.Answers[index].Header.Name = q.message.Questions[0].Name
	}
	if q.findOptions() != nil {
		// RFC 6891, section 6.1.1. Without it, resolvers repeat the query without extensions.
		options := dnsmessage.Resource{Body: &dnsmessage.OPTResource{}}
		_ = options.Header.SetEDNS0(minSizeLimit, dnsmessage.RCodeSuccess, false) // It always returns nil.
		response.Additionals = append(response.Additionals, options)
	}
	if encoded, err = response.Pack(); len(encoded) > q.getSizeLimit(isUDP) {
		response.Truncated, response.Answers = true, nil
		encoded, err = response.Pack()
	}
	if err != nil {
		return nil, ErrMalformed
	}
	return q.dotSubstitute.SwapDots(encoded), nil
}

// getSizeLimit applies RFC 6891, section 6.2.3.
func (q *Query) getSizeLimit(isUDP bool) int {
	if !isUDP {
		return MaxMessageSize
	}
	if options := q.findOptions(); options != nil {
		return max(minSizeLimit, int(options.Class))
	}
	return minSizeLimit
}

func (q *Query) findOptions() *dnsmessage.ResourceHeader {
	for _, record := range q.message.Additionals {
		if record.Header.Type == dnsmessage.TypeOPT {
			return &record.Header
		}
	}
	return nil
}
