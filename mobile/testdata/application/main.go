// Command application plays a phone's VPN application on Linux, for the lab's tests.
// Its arguments are a link and a name server. SIGHUP signals a network change, and
// SIGTERM stops it. It changes routes, so run it only in a network namespace.
package main

import (
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"

	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/mobile"
)

type application struct{}

func (application) Protect(descriptor int) bool {
	return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_MARK, 1) == nil
}

func (application) OnStatus(status *mobile.Status) { fmt.Println("state", status.State) }

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	exitOnError(err)
	request, _ := unix.NewIfreq("tun0")
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	exitOnError(unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request))
	exitOnError(exec.Command("sh", "-ec", `ip address add 10.99.0.1/30 dev tun0; ip link set tun0 up
		ip route add default dev tun0 table 1; ip rule add not fwmark 1 table 1`).Run())

	signals := make(chan os.Signal, 1)
	signal.Notify(signals, unix.SIGHUP, unix.SIGTERM)
	tunnel, err := mobile.Start(&mobile.Config{Link: os.Args[1], NameServer: os.Args[2], Descriptor: descriptor}, application{})
	exitOnError(err)
	for <-signals == unix.SIGHUP {
		exitOnError(tunnel.NotifyNetworkChange(os.Args[2]))
	}
	tunnel.Stop()
}
