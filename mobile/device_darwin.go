package mobile

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
	"golang.zx2c4.com/wireguard/tun"
)

// openDevice takes over descriptor, and leaves the MTU as the application set it.
func openDevice(descriptor int) (tun.Device, error) {
	if err := unix.SetNonblock(descriptor, true); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return tun.CreateTUNFromFile(os.NewFile(uintptr(descriptor), "utun"), 0)
}
