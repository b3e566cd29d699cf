// Command application plays a phone's VPN application on Linux, for the lab's tests.
// Its arguments are a link and a name server. SIGHUP signals a network change, SIGUSR1 prints
// a diagnosis, and SIGTERM stops it. It reads direct-routes.txt.
// It changes routes, so run it only in a network namespace.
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

func (application) OnStatus(status *mobile.Status) {
	fmt.Printf("problem %s, state %s\n", status.Problem, status.State)
}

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
	signal.Notify(signals, unix.SIGHUP, unix.SIGUSR1, unix.SIGTERM)
	routes, _ := os.ReadFile("direct-routes.txt") // It is optional.
	tunnel, err := mobile.Start(&mobile.Config{Link: os.Args[1], NameServer: os.Args[2], Descriptor: descriptor, DirectRoutes: string(routes)}, application{})
	exitOnError(err)
	for received := <-signals; received != unix.SIGTERM; received = <-signals {
		if received == unix.SIGHUP {
			exitOnError(tunnel.NotifyNetworkChange(os.Args[2]))
			continue
		}
		diagnosis, err := tunnel.Diagnose()
		exitOnError(err)
		fmt.Printf("diagnosis %q\n%s", diagnosis.Problem, diagnosis.Report)
	}
	tunnel.Stop()
}
