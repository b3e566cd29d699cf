package proxy

import "pathfrost.org/pathfrost/internal/netutil/splice"

// CountDeliveredBytes implements splice.DeliveryCounter for the current stream.
func (c *httpConnection) CountDeliveredBytes() int64 {
	return splice.CountDeliveredBytes(c.getStream())
}
