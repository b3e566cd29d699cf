package network

import (
	"net"
	"time"
)

const (
	// backgroundDestination is in PublicPrefix and belongs to no host.
	backgroundDestination = "198.18.0.1"
	discardPort           = 9
	// backgroundBatchInterval bounds the wake-ups for a high rate of flows.
	backgroundBatchInterval = 5 * time.Millisecond
)

// startBackgroundFlows opens other subscribers' flows on the outermost router, as
// a Poisson process, until the host closes. Only sequential allocation reveals them.
func (h *Host) startBackgroundFlows(routerType RouterType, options RouterOptions) error {
	if routerType != SymmetricSequential || options.BackgroundFlowRate == 0 {
		return nil
	}
	socket, err := h.namespaces[0].ListenPacket("udp4", ":0")
	if err != nil {
		return err
	}
	random, destination := h.network.NewRandom(h.config.Name+"/background"), &net.UDPAddr{IP: net.ParseIP(backgroundDestination), Port: discardPort}
	go func() {
		defer socket.Close()
		for due := time.Now(); ; {
			for ; due.Before(time.Now()); due = due.Add(time.Duration(random.ExpFloat64() / options.BackgroundFlowRate * float64(time.Second))) {
				_, _ = socket.WriteTo(nil, destination) // backgroundRules drop the packet, which is reported as an error.
			}
			select {
			case <-h.Done():
				return
			case <-time.After(max(backgroundBatchInterval, time.Until(due))):
			}
		}
	}()
	return nil
}
