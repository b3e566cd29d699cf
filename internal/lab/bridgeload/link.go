package bridgeload

import (
	"bytes"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// datagramOverhead is the IPv4, UDP, DTLS and SCTP headers, which count against a link's rate.
const datagramOverhead = 93

// messageCounts counts the WebSocket messages of all emulated carriers.
type messageCounts struct{ toBridge, fromBridge atomic.Int64 }

// emulatedCarrier is a WebSocket as a client sees it through a link and a relay.
type emulatedCarrier struct {
	*carrier.ReceiveQueue
	io.Closer
	uplink *network.DelayQueue[[]byte]
}

func (g *generator) emulateCarrier(conn carrier.Conn, link network.Link, random *rand.Rand) *emulatedCarrier {
	emulated := &emulatedCarrier{ReceiveQueue: carrier.NewReceiveQueue(), Closer: conn}
	emulated.uplink = network.NewDelayQueue(link, network.Upstream, random.Uint64(), func(datagrams [][]byte) {
		g.messages.toBridge.Add(1)
		_ = conn.WriteDatagrams(datagrams) // The reader reports the end of the carrier.
	})
	downlink := network.NewDelayQueue(link, network.Downstream, random.Uint64(), func(datagrams [][]byte) { emulated.Push(datagrams...) })
	g.workers.Go(func() {
		datagrams, err := conn.ReadDatagrams()
		for ; err == nil; datagrams, err = conn.ReadDatagrams() {
			g.messages.fromBridge.Add(1)
			sendDatagrams(downlink, datagrams)
		}
		emulated.End(err)
	})
	return emulated
}

func (c *emulatedCarrier) WriteDatagrams(datagrams [][]byte) error {
	sendDatagrams(c.uplink, datagrams)
	return nil
}

// sendDatagrams gives them one time, so that like a relay the link passes them on as one batch.
func sendDatagrams(link *network.DelayQueue[[]byte], datagrams [][]byte) {
	now := time.Now()
	for _, datagram := range datagrams {
		link.Send(now, len(datagram)+datagramOverhead, bytes.Clone(datagram))
	}
}
