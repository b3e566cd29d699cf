package proxy

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strconv"
)

const (
	socks4Version   = 4
	socks4Success   = "\x00\x5a\x00\x00\x00\x00\x00\x00"
	socks4Rejection = "\x00\x5b\x00\x00\x00\x00\x00\x00"
)

func newSOCKS4RequestError(format string, arguments ...any) error {
	return &requestError{fmt.Sprintf(format, arguments...), []byte(socks4Rejection)}
}

// readSOCKS4Request reads version, command, port, IPv4 address and user name. In
// SOCKS4a the address is 0.0.0.x, and a host name follows.
func readSOCKS4Request(reader *bufio.Reader) (*request, error) {
	header, err := readBytes(reader, 8)
	if err != nil {
		return nil, err
	}
	command, port, address := header[1], binary.BigEndian.Uint16(header[2:]), [4]byte(header[4:])
	host := netip.AddrFrom4(address).String()
	if _, err = readTerminatedField(reader); err == nil && [3]byte(address[:]) == [3]byte{} && address[3] != 0 {
		host, err = readTerminatedField(reader)
	}
	if err != nil {
		return nil, err
	}
	if command != commandConnect {
		return nil, newSOCKS4RequestError("SOCKS4 command %d is not supported: only CONNECT is", command)
	}
	destination := net.JoinHostPort(host, strconv.Itoa(int(port)))
	if err := ValidateDestination(destination); err != nil {
		return nil, newSOCKS4RequestError("SOCKS4 %v", err)
	}
	return &request{
		destination: destination, successReply: []byte(socks4Success), replyPrefix: []byte{0},
		formatFailure: func(error) []byte { return []byte(socks4Rejection) },
	}, nil
}

func readTerminatedField(reader *bufio.Reader) (string, error) {
	value, err := reader.ReadSlice(0)
	if errors.Is(err, bufio.ErrBufferFull) {
		return "", newSOCKS4RequestError("SOCKS4 user or host name exceeds %d bytes", reader.Size())
	} else if err != nil {
		return "", err
	}
	return string(value[:len(value)-1]), nil
}
