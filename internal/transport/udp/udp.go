// Package udp encodes the datagrams of a UDP flow. Each one starts with the address
// of the remote end, in the format of SOCKS5 (RFC 1928, section 7):
//
//	type 1 | IPv4 address (4)     | port (2) | payload
//	type 4 | IPv6 address (16)    | port (2) | payload
//	type 3 | length (1) | name    | port (2) | payload
package udp

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"strconv"

	"golang.org/x/crypto/cryptobyte"
)

const (
	typeIPv4 = 1
	typeName = 3
	typeIPv6 = 4

	maxNameLength = 255
)

// ErrMalformed does not quote the address, which is a destination.
var ErrMalformed = errors.New("UDP address is not an IP address or a name of 1 to 255 bytes with a port")

// Address is a port, and either an IP address or a name that the exit resolves. It
// implements net.Addr.
type Address struct {
	IP   netip.Addr
	Name string
	Port uint16
}

// Network returns "udp".
func (Address) Network() string { return "udp" }

// String returns "host:port".
func (a Address) String() string {
	if a.Name == "" {
		return netip.AddrPortFrom(a.IP, a.Port).String()
	}
	return net.JoinHostPort(a.Name, strconv.Itoa(int(a.Port)))
}

// ParseAddress parses "host:port".
func ParseAddress(text string) (Address, error) {
	host, portText, splitErr := net.SplitHostPort(text)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if splitErr != nil || portErr != nil || host == "" || len(host) > maxNameLength {
		return Address{}, ErrMalformed
	}
	if ip, err := netip.ParseAddr(host); err == nil {
		return Address{IP: ip.Unmap().WithZone(""), Port: uint16(port)}, nil
	}
	return Address{Name: host, Port: uint16(port)}, nil
}

// AppendDatagram encodes payload with a result of ParseAddress or ParseDatagram.
func AppendDatagram(buffer []byte, address Address, payload []byte) []byte {
	switch {
	case address.Name != "":
		buffer = append(append(buffer, typeName, byte(len(address.Name))), address.Name...)
	case address.IP.Is4():
		buffer, _ = address.IP.AppendBinary(append(buffer, typeIPv4))
	default:
		buffer, _ = address.IP.AppendBinary(append(buffer, typeIPv6))
	}
	return append(binary.BigEndian.AppendUint16(buffer, address.Port), payload...)
}

// ParseDatagram returns a payload that shares memory with datagram.
func ParseDatagram(datagram []byte) (address Address, payload []byte, err error) {
	input := cryptobyte.String(datagram)
	var addressType uint8
	var host cryptobyte.String
	switch {
	case !input.ReadUint8(&addressType):
	case addressType == typeName && input.ReadUint8LengthPrefixed(&host):
		address.Name = string(host)
	case addressType == typeIPv4 && input.ReadBytes((*[]byte)(&host), net.IPv4len),
		addressType == typeIPv6 && input.ReadBytes((*[]byte)(&host), net.IPv6len):
		ip, _ := netip.AddrFromSlice(host)
		address.IP = ip.Unmap()
	}
	if len(host) == 0 || !input.ReadUint16(&address.Port) {
		return Address{}, nil, ErrMalformed
	}
	return address, input, nil
}
