package proxy

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"strconv"

	"pathfrost.org/pathfrost/internal/transport/session"
)

// Values of RFC 1928 and RFC 1929.
const (
	socksVersion = 5

	methodNone         = 0
	methodPassword     = 2
	methodUnacceptable = 0xff
	passwordVersion    = 1

	commandConnect   = 1
	commandAssociate = 3

	addressIPv4   = 1
	addressDomain = 3
	addressIPv6   = 4

	replySucceeded          = 0
	replyGeneralFailure     = 1
	replyNotAllowed         = 2
	replyNetworkUnreachable = 3
	replyHostUnreachable    = 4
	replyConnectionRefused  = 5
	replyTTLExpired         = 6
	replyCommandUnsupported = 7
	replyAddressUnsupported = 8
)

// formatSOCKSReply reports the bound address as 0.0.0.0:0, since it is the exit's.
func formatSOCKSReply(code byte) []byte {
	return []byte{socksVersion, code, 0, addressIPv4, 0, 0, 0, 0, 0, 0}
}

func formatSOCKSFailure(dialErr error) []byte {
	var openErr *session.OpenError
	if !errors.As(dialErr, &openErr) {
		return formatSOCKSReply(replyNetworkUnreachable)
	}
	switch openErr.Code {
	case session.CodeRefused:
		return formatSOCKSReply(replyConnectionRefused)
	case session.CodeHostUnreachable, session.CodeNameNotFound:
		return formatSOCKSReply(replyHostUnreachable)
	case session.CodeDenied:
		return formatSOCKSReply(replyNotAllowed)
	case session.CodeTimeout:
		return formatSOCKSReply(replyTTLExpired)
	default:
		return formatSOCKSReply(replyGeneralFailure)
	}
}

func newSOCKSRequestError(code byte, format string, arguments ...any) error {
	return &requestError{fmt.Sprintf(format, arguments...), formatSOCKSReply(code)}
}

func readSOCKSRequest(reader *bufio.Reader, output io.Writer) (*request, error) {
	if err := negotiateMethod(reader, output); err != nil {
		return nil, err
	}
	return readSOCKSCommand(reader)
}

func readSOCKSCommand(reader *bufio.Reader) (*request, error) {
	header, err := readBytes(reader, 4)
	if err != nil {
		return nil, err
	}
	version, command, addressType := header[0], header[1], header[3]
	if version != socksVersion {
		return nil, newSOCKSRequestError(replyGeneralFailure, "SOCKS request has version %d, expected %d", version, socksVersion)
	}
	host, err := readSOCKSHost(reader, addressType)
	if err != nil {
		return nil, err
	}
	port, err := readBytes(reader, 2)
	if err != nil {
		return nil, err
	}
	if command == commandAssociate {
		return &request{isAssociation: true, applicationPort: binary.BigEndian.Uint16(port), replyPrefix: []byte{socksVersion}, formatFailure: formatSOCKSFailure}, nil
	}
	if command != commandConnect {
		return nil, newSOCKSRequestError(replyCommandUnsupported, "SOCKS command %d is not supported: only CONNECT and UDP ASSOCIATE are", command)
	}
	destination := net.JoinHostPort(host, strconv.Itoa(int(binary.BigEndian.Uint16(port))))
	if err := ValidateDestination(destination); err != nil {
		return nil, newSOCKSRequestError(replyGeneralFailure, "SOCKS %v", err)
	}
	return &request{
		destination: destination, successReply: formatSOCKSReply(replySucceeded), replyPrefix: []byte{socksVersion}, formatFailure: formatSOCKSFailure,
	}, nil
}

// negotiateMethod accepts any user name and password, because applications that
// are configured for Tor insist on sending them.
func negotiateMethod(reader *bufio.Reader, output io.Writer) error {
	methods, err := readVersionedField(reader)
	if err != nil {
		return err
	}
	if slices.Contains(methods, methodNone) {
		_, err := output.Write([]byte{socksVersion, methodNone})
		return err
	}
	return negotiatePassword(reader, output, methods, func(string) bool { return true })
}

// negotiatePassword follows a greeting that offered methods. It ignores the user name.
func negotiatePassword(reader *bufio.Reader, output io.Writer, methods []byte, checkPassword func(string) bool) error {
	if !slices.Contains(methods, methodPassword) {
		return &requestError{"SOCKS greeting offers no supported authentication method", []byte{socksVersion, methodUnacceptable}}
	}
	if _, err := output.Write([]byte{socksVersion, methodPassword}); err != nil {
		return err
	}
	if version, err := reader.Peek(1); err == nil && version[0] != passwordVersion {
		reason := fmt.Sprintf("SOCKS password request has version %d, expected %d", version[0], passwordVersion)
		return &requestError{reason, []byte{passwordVersion, replyGeneralFailure}}
	}
	if _, err := readVersionedField(reader); err != nil {
		return err
	}
	password, err := readField(reader)
	if err != nil {
		return err
	}
	if !checkPassword(string(password)) {
		return &requestError{"SOCKS password is wrong", []byte{passwordVersion, replyGeneralFailure}}
	}
	_, err = output.Write([]byte{passwordVersion, replySucceeded})
	return err
}

func readSOCKSHost(reader *bufio.Reader, addressType byte) (string, error) {
	size := net.IPv4len
	switch addressType {
	case addressIPv4:
	case addressIPv6:
		size = net.IPv6len
	case addressDomain:
		name, err := readField(reader)
		return string(name), err
	default:
		return "", newSOCKSRequestError(replyAddressUnsupported, "SOCKS address type %d is not supported", addressType)
	}
	encoded, err := readBytes(reader, size)
	address, _ := netip.AddrFromSlice(encoded)
	return address.String(), err
}

// readVersionedField skips a version byte and reads a field.
func readVersionedField(reader *bufio.Reader) ([]byte, error) {
	if _, err := reader.Discard(1); err != nil {
		return nil, err
	}
	return readField(reader)
}

// readField reads a length byte and that many bytes.
func readField(reader *bufio.Reader) ([]byte, error) {
	size, err := reader.ReadByte()
	if err != nil {
		return nil, err
	}
	return readBytes(reader, int(size))
}

func readBytes(reader io.Reader, size int) ([]byte, error) {
	data := make([]byte, size)
	_, err := io.ReadFull(reader, data)
	return data, err
}
