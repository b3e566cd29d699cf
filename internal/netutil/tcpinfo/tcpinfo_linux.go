package tcpinfo

import (
	"net"
	"time"

	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/internal/netutil/batch"
)

// ReadCounters reports false if conn is closed or does not run over TCP.
func ReadCounters(conn net.Conn) (counters Counters, isKnown bool) {
	batch.ControlSocket(conn, func(descriptor int) {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return
		}
		roundTrip := time.Duration(info.Rtt) * time.Microsecond
		counters, isKnown = Counters{
			RoundTrip: roundTrip, QueueDelay: roundTrip - time.Duration(info.Min_rtt)*time.Microsecond,
			SegmentCount: info.Data_segs_out, RetransmitCount: info.Total_retrans, DeliveredCount: info.Delivered,
			Silence: time.Duration(info.Last_data_recv) * time.Millisecond, AckSilence: time.Duration(info.Last_ack_recv) * time.Millisecond,
			SentBytes: info.Bytes_sent, RoundTripDeviation: time.Duration(info.Rttvar) * time.Microsecond,
			IsAcknowledged: info.Unacked == 0, AcknowledgedBytes: info.Bytes_acked, OutOfOrderCount: info.Rcv_ooopack,
			IsClosedByPeer: info.State == unix.BPF_TCP_CLOSE_WAIT || info.State == unix.BPF_TCP_CLOSE,
		}, true
	})
	return counters, isKnown
}
