package bridgetest

import (
	"io"

	"pathfrost.org/pathfrost/internal/bridge/channelheader"
	"pathfrost.org/pathfrost/internal/signaling/token"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/forward"
)

// linkCarrier is a carrier whose channel 0 runs over a forwarding link.
type linkCarrier struct {
	*carrier.ReceiveQueue
	*forward.Channel
}

// OpenLinkCarrier returns a carrier for one new session on owner, as if another
// ingress node had forwarded it. It takes no descriptor at owner.
func OpenLinkCarrier(links *forward.Forwarder, owner string, match token.Match) (_ carrier.Conn, err error) {
	conn := &linkCarrier{ReceiveQueue: carrier.NewReceiveQueue()}
	if conn.Channel, err = links.Open(owner, channelheader.Header{Match: match}.Marshal(), true, conn); err != nil {
		return nil, err
	}
	return conn, nil
}

func (c *linkCarrier) ReceiveDatagrams(datagrams [][]byte) { c.Push(datagrams...) }

func (c *linkCarrier) HandleClose([]byte) { c.End(io.EOF) }

func (c *linkCarrier) Close() error {
	c.Channel.Close(nil)
	c.End(io.EOF)
	return nil
}
