//go:build lab

package rtc_test

import (
	"encoding/binary"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// The first byte of a datagram to a test relay. testdata/relay.html has the same.
const (
	// requestDownload is followed by a u16 rate in datagrams per second, a u16 size and a
	// u32 count. A connection serves one.
	requestDownload = 'D'
	// A relay counts requestUpload datagrams, and answers requestCount with 'C' and the u32 count.
	requestUpload, requestCount = 'U', 'C'
)

// serveRequests echoes any other datagram.
func serveRequests(conn carrier.Conn) {
	uploadCount, hasDownload := uint32(0), false
	for datagrams, err := conn.ReadDatagrams(); err == nil; datagrams, err = conn.ReadDatagrams() {
		for _, request := range datagrams {
			switch request[0] {
			case requestDownload:
				if !hasDownload {
					hasDownload = true
					go flow{int(binary.BigEndian.Uint16(request[1:])), int(binary.BigEndian.Uint16(request[3:])), int(binary.BigEndian.Uint32(request[5:]))}.send(conn, requestDownload)
				}
			case requestUpload:
				uploadCount++
			case requestCount:
				_ = conn.WriteDatagrams([][]byte{binary.BigEndian.AppendUint32([]byte{requestCount}, uploadCount)})
			default:
				_ = conn.WriteDatagrams([][]byte{request})
			}
		}
	}
}

// flow is datagrams at a constant rate. Each has a first byte and a u32 index.
type flow struct{ rate, size, count int }

func (f flow) getSendOffset(index int) time.Duration {
	return time.Duration(index) * time.Second / time.Duration(f.rate)
}

func (f flow) send(conn carrier.Conn, firstByte byte) {
	start, datagram := time.Now(), make([]byte, f.size)
	for index := range f.count {
		time.Sleep(f.getSendOffset(index) - time.Since(start))
		binary.BigEndian.AppendUint32(append(datagram[:0], firstByte), uint32(index))
		if conn.WriteDatagrams([][]byte{datagram}) != nil {
			return
		}
	}
}

// arrival is a datagram of a download. delay is relative to the quickest one.
type arrival struct {
	index int
	time  time.Time
	delay time.Duration
}

// sessionAckInterval is how often a download's receiver writes, as a session would.
const sessionAckInterval = 100 * time.Millisecond

// download runs f, waits a further second, and closes conn.
func (f flow) download(conn carrier.Conn) (arrivals []arrival) {
	request := binary.BigEndian.AppendUint32([]byte{requestDownload}, uint32(f.rate<<16|f.size))
	request = append(binary.BigEndian.AppendUint32(request, uint32(f.count)), make([]byte, 30)...)
	go func() {
		for conn.WriteDatagrams([][]byte{request}) == nil {
			time.Sleep(sessionAckInterval)
		}
	}()
	start := time.Now()
	defer time.AfterFunc(f.getSendOffset(f.count)+time.Second, func() { _ = conn.Close() }).Stop()
	for datagrams, err := conn.ReadDatagrams(); err == nil; datagrams, err = conn.ReadDatagrams() {
		for _, datagram := range datagrams {
			if datagram[0] == requestDownload && len(datagram) == f.size {
				index := int(binary.BigEndian.Uint32(datagram[1:]))
				arrivals = append(arrivals, arrival{index, time.Now(), time.Since(start) - f.getSendOffset(index)})
			}
		}
	}
	if len(arrivals) > 0 {
		minDelay := listSortedDelays(arrivals)[0]
		for index := range arrivals {
			arrivals[index].delay -= minDelay
		}
	}
	return arrivals
}

func listSortedDelays(arrivals []arrival) (delays []time.Duration) {
	for _, a := range arrivals {
		delays = append(delays, a.delay)
	}
	slices.Sort(delays)
	return delays
}

// upload runs f and returns how many datagrams the relay has received.
func (f flow) upload(conn connection) (int, error) {
	f.send(conn, requestUpload)
	reply, err := conn.exchange([]byte{requestCount})
	if err != nil {
		return 0, err
	}
	return int(binary.BigEndian.Uint32(reply[1:])), nil
}
