package mobile

import "golang.zx2c4.com/wireguard/tun"

// openDevice takes over descriptor. It uses no netlink, which Android denies to applications.
func openDevice(descriptor int) (tun.Device, error) {
	device, _, err := tun.CreateUnmonitoredTUNFromFD(descriptor)
	return device, err
}
