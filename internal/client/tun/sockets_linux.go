package tun

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// socketRequest is Linux's inet_diag_req_v2. Ports are big-endian.
type socketRequest struct {
	Family, Protocol            uint8
	_                           [2]byte
	States                      uint32
	SourcePort, DestinationPort [2]byte
	Source, Destination         [net.IPv6len]byte
	Interface                   uint32
	Cookie                      [2]uint32
}

func (r socketRequest) sendRequest(messageType, flags int) (messages [][]byte, _ error) {
	encoded, _ := binary.Append(nil, binary.NativeEndian, r) // Its size is fixed.
	request := nl.NewNetlinkRequest(messageType, flags)
	request.AddRawData(encoded)
	return request.Execute(unix.NETLINK_INET_DIAG, 0)
}

// abortDeviceSockets fails the sockets that are connected from the device's addresses. Without their address,
// IPv4 connections would report nothing for a quarter of an hour, and IPv6 sockets would go on sending from it.
func abortDeviceSockets() error {
	var errs []error
	for _, family := range listFamilies() {
		for protocol, listSockets := range map[uint8]func(uint8) ([]*netlink.Socket, error){unix.IPPROTO_TCP: netlink.SocketDiagTCP, unix.IPPROTO_UDP: netlink.SocketDiagUDP} {
			sockets, err := listSockets(uint8(family.number))
			// ENOENT means that the kernel is built without this list.
			if !errors.Is(err, netlink.ErrDumpInterrupted) && !errors.Is(err, unix.ENOENT) {
				errs = append(errs, err)
			}
			for _, socket := range sockets {
				source, _ := netip.AddrFromSlice(socket.ID.Source)
				// Such a socket can send nothing. An abort would disconnect it, and let it send from the host's address.
				if protocol == unix.IPPROTO_UDP && source.Unmap().Is4() {
					continue
				}
				if source = source.Unmap(); socket.ID.DestinationPort != 0 && (source == netip.MustParsePrefix(deviceIPv4).Addr() || source == netip.MustParsePrefix(deviceIPv6).Addr()) {
					errs = append(errs, abortSocket(socket, protocol))
				}
			}
		}
	}
	if err := errors.Join(errs...); err != nil {
		return fmt.Errorf("abort the connections that used %s: %w", deviceName, err)
	}
	return nil
}

func abortSocket(socket *netlink.Socket, protocol uint8) error {
	id := socket.ID
	fields := socketRequest{Family: socket.Family, Protocol: protocol, Interface: id.Interface, Cookie: id.Cookie}
	binary.BigEndian.PutUint16(fields.SourcePort[:], id.SourcePort)
	binary.BigEndian.PutUint16(fields.DestinationPort[:], id.DestinationPort)
	if socket.Family == unix.AF_INET {
		id.Source, id.Destination = id.Source.To4(), id.Destination.To4()
	}
	copy(fields.Source[:], id.Source)
	copy(fields.Destination[:], id.Destination)
	// The socket may have closed since, and some kernels are built without this request.
	if _, err := fields.sendRequest(nl.SOCK_DESTROY, unix.NLM_F_ACK); !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.EOPNOTSUPP) {
		return err
	}
	return nil
}
