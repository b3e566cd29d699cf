package shadowsocks

import "pathfrost.org/pathfrost/internal/netutil/splice"

// CountDeliveredBytes implements splice.DeliveryCounter.
func (s *encryptedStream) CountDeliveredBytes() int64 { return splice.CountDeliveredBytes(s.Stream) }
