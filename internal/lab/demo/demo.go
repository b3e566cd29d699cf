package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/lab/launcher"
	"pathfrost.org/pathfrost/internal/lab/process"
)

// maxProcessCount bounds each role, so that a mistyped count cannot exhaust the machine.
const maxProcessCount = 250

// Options are the flags of `pathfrost demo`.
type Options struct {
	BrokerCount, BridgeCount, RelayCount int
	// RelayHalfLife is the median lifetime of a relay; 0 turns churn off.
	RelayHalfLife time.Duration
	SOCKSAddress  string
	// HasStandby sets the deployment's key standby.
	HasStandby bool
	// StateDirectory keeps keys, logs and processes.json. If empty, a temporary
	// directory is used and removed after a clean stop.
	StateDirectory string
}

func (o Options) validate() error {
	var problems []error
	for _, limit := range []struct {
		flag           string
		count, minimum int
	}{{"--brokers", o.BrokerCount, 1}, {"--bridges", o.BridgeCount, 1}, {"--relays", o.RelayCount, 0}} {
		if limit.count < limit.minimum || limit.count > maxProcessCount {
			problems = append(problems, fmt.Errorf("%s is %d, expected %d to %d", limit.flag, limit.count, limit.minimum, maxProcessCount))
		}
	}
	if o.RelayHalfLife < 0 {
		problems = append(problems, fmt.Errorf("--relay-half-life is %s, expected 0 or more", o.RelayHalfLife))
	}
	return errors.Join(problems...)
}

// Run starts the demo and returns after ctx has ended and every process has stopped.
func Run(ctx context.Context, options Options, output io.Writer) error {
	if err := options.validate(); err != nil {
		return err
	}
	reservation, err := net.Listen("tcp", options.SOCKSAddress)
	if err != nil {
		return fmt.Errorf("the proxy cannot listen on %s; stop the program that uses it, or choose another address with --socks (make demo ARGS='--socks 127.0.0.1:1081'): %w", options.SOCKSAddress, err)
	}
	options.SOCKSAddress = reservation.Addr().String()
	isTemporary := options.StateDirectory == ""
	if isTemporary {
		options.StateDirectory, err = os.MkdirTemp("", "pathfrost-demo-")
	}
	if err := errors.Join(err, reservation.Close()); err != nil {
		return err
	}
	// An error that a signal caused is a clean stop. Any other keeps the logs.
	if err := runCluster(ctx, options, output); err != nil && ctx.Err() == nil {
		return err
	}
	if isTemporary {
		return os.RemoveAll(options.StateDirectory)
	}
	return nil
}

func runCluster(ctx context.Context, options Options, output io.Writer) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	originListener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	handler, digest := NewOrigin()
	origin := &http.Server{Handler: handler, ReadHeaderTimeout: launcher.StartTimeout}
	defer origin.Close()
	go func() { _ = origin.Serve(originListener) }()
	fileURL := "http://" + originListener.Addr().String() + FilePath

	var ports deployment.PortAllocator
	spec := deployment.NewLoopbackSpec(options.BrokerCount, options.BridgeCount, &ports)
	spec.Standby = &options.HasStandby
	webAddress := ports.AllocateAddress()
	defer func() { _ = ports.Release() }()
	if err := ports.Err(); err != nil {
		return err
	}
	cluster, err := NewCluster(executable, options.StateDirectory, spec)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	console := newConsole(output)
	cluster.OnEvent = console.handleEvent
	cluster.AddEntry(process.Entry{Role: "origin", Name: "origin", PID: os.Getpid(), Address: "127.0.0.1", URL: fileURL})

	console.printLine("starting %d brokers, %d bridges, %d relays, a front, a probe and a client", options.BrokerCount, options.BridgeCount, options.RelayCount)
	if err := cluster.StartServers(ctx); err != nil {
		return err
	}
	relays := make([]*process.Process, options.RelayCount)
	for index := range relays {
		if relays[index], err = cluster.StartRelay(); err != nil {
			return err
		}
	}
	// A binary without the WebAssembly asset has no page; the rest works without it.
	var pageDescription string
	if page, err := cluster.StartWeb(ctx, webAddress); err != nil {
		pageDescription = "not available: " + err.Error()
	} else {
		pageDescription = page.URL
	}
	client, err := cluster.StartClient("client", options.SOCKSAddress)
	if err != nil {
		return err
	}
	if len(relays) == 0 {
		console.printLine("there is no relay until you open the volunteer page and switch it on")
	} else if err := cluster.WaitForURL(ctx, client, NewProxyClient(options.SOCKSAddress), fileURL); err != nil {
		return err
	}
	if err := cluster.WriteTable(options.StateDirectory); err != nil {
		return err
	}
	console.printLine(`Pathfrost is running. In another terminal, download 50 MB while relays vanish:

    curl --socks5-hostname %s --noproxy '' --limit-rate 1M %s | shasum -a 256

  Expected checksum  %s
  Volunteer page     %s
  Logs               %s
  Stop with Ctrl-C.
`, options.SOCKSAddress, fileURL, digest, pageDescription, cluster.GetLogDirectory())
	return superviseCluster(ctx, cluster, console, relays, options.RelayHalfLife)
}

// superviseCluster replaces relays and reports the exit of any other process.
func superviseCluster(ctx context.Context, cluster *Cluster, console *console, relays []*process.Process, halfLife time.Duration) error {
	supervisors, ctx := errgroup.WithContext(ctx)
	supervisors.Go(func() error {
		<-ctx.Done()
		return nil
	})
	for _, child := range cluster.List() {
		if child.Role != "relay" {
			supervisors.Go(func() error {
				select {
				case <-ctx.Done():
				case <-child.Done():
					console.printLine("%s exited and is not restarted", child.Name)
				}
				return nil
			})
		}
	}
	for _, relay := range relays {
		supervisors.Go(func() error { return maintainRelay(ctx, cluster, console, relay, halfLife) })
	}
	return supervisors.Wait()
}

// NewProxyClient returns an HTTP client that opens one connection per request
// through the SOCKS5 proxy at address.
func NewProxyClient(address string) *http.Client {
	return &http.Client{Transport: &http.Transport{Proxy: http.ProxyURL(&url.URL{Scheme: "socks5h", Host: address}), DisableKeepAlives: true}}
}
