package network

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	hostDevice = "eth0"
	lanDevice  = "lan"
	wanDevice  = "wan"
	// deviceQueueLength absorbs a sender's burst, so that only the link drops packets.
	deviceQueueLength = 10000
)

func toIPNet(prefix netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: prefix.Addr().AsSlice(), Mask: net.CIDRMask(prefix.Bits(), prefix.Addr().BitLen())}
}

// route sends a prefix to a gateway, or straight to the device if it has none.
type route struct {
	destination netip.Prefix
	gateway     netip.Addr
}

// newDefaultRoute returns the default route for the family of address.
func newDefaultRoute(address, gateway netip.Addr) route {
	return route{netip.PrefixFrom(address, 0).Masked(), gateway}
}

// configureDevice brings up a device of the current namespace, with exactly the
// given global addresses.
func configureDevice(name string, addresses []netip.Prefix, routes []route) error {
	device, err := netlink.LinkByName(name)
	if err != nil {
		return fmt.Errorf("find device %s: %w", name, err)
	}
	oldAddresses, err := netlink.AddrList(device, netlink.FAMILY_ALL)
	problems := []error{err, netlink.LinkSetTxQLen(device, deviceQueueLength), netlink.LinkSetUp(device)}
	for _, address := range oldAddresses {
		if address.Scope == unix.RT_SCOPE_UNIVERSE {
			problems = append(problems, netlink.AddrDel(device, &address))
		}
	}
	for _, address := range addresses {
		problems = append(problems, netlink.AddrAdd(device, &netlink.Addr{IPNet: toIPNet(address)}))
	}
	for _, route := range routes {
		problems = append(problems, netlink.RouteReplace(&netlink.Route{
			LinkIndex: device.Attrs().Index, Dst: toIPNet(route.destination), Gw: route.gateway.AsSlice(),
		}))
	}
	if err := errors.Join(problems...); err != nil {
		return fmt.Errorf("configure device %s: %w", name, err)
	}
	return nil
}

// connectNamespaces creates a veth pair from router's lan device to innerDevice in inner.
func connectNamespaces(router, inner *Namespace, innerDevice string) error {
	return router.Do(func() error {
		pair := netlink.NewVeth(netlink.NewLinkAttrs())
		pair.Name, pair.PeerName, pair.PeerNamespace = lanDevice, innerDevice, netlink.NsFd(inner.file.Fd())
		return netlink.LinkAdd(pair)
	})
}

// createTUN creates a TUN device in namespace. Closing the descriptor removes it.
func createTUN(namespace *Namespace, name string) (device int, err error) {
	err = namespace.Do(func() error {
		request, err := unix.NewIfreq(name)
		if err != nil {
			return err
		}
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
		if err != nil {
			return os.NewSyscallError("open /dev/net/tun", err)
		}
		if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
			_ = unix.Close(descriptor)
			return os.NewSyscallError("ioctl TUNSETIFF", err)
		}
		device = descriptor
		return nil
	})
	return device, err
}
