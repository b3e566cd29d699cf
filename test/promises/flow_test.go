//go:build lab

package promises

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// datagramInterval is within the exit's limit for a host that has not replied.
	datagramInterval  = 100 * time.Millisecond
	datagramIndexSize = 8
	// flowRecoveryTimeout is how long after the load a flow may take to echo a datagram.
	flowRecoveryTimeout = 30 * time.Second
)

// flowRecord is the history of one UDP socket, whose destination echoes every datagram.
type flowRecord struct {
	Client                                           string
	SentCount, EchoCount, DuplicateCount, WrongCount int
	Sources                                          []string // as the destination saw them
	HasFinalEcho                                     bool     // of a datagram that was sent after the load and its faults
	Error                                            string
}

// makeDatagram returns the datagram with index. One in eight needs several packets.
func makeDatagram(key, index uint64) []byte {
	maximumSize := uint64(1200)
	if index%8 == 0 {
		maximumSize = 8000
	}
	datagram := make([]byte, datagramIndexSize+(key+index*7919)%maximumSize)
	binary.BigEndian.PutUint64(datagram, index)
	fillContent(datagram[datagramIndexSize:], key+index, 0)
	return datagram
}

func (r *run) startFlow(client *node) {
	r.startTask(func(random *rand.Rand) {
		flow := &flowRecord{Client: client.Name}
		if err := r.runFlow(client, uint64(random.Uint32()), flow); err != nil {
			flow.Error = err.Error()
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.history.Flows = append(r.history.Flows, flow)
	})
}

func (r *run) runFlow(client *node, key uint64, flow *flowRecord) error {
	var readers sync.WaitGroup
	defer readers.Wait()
	var destination, application *net.UDPConn
	origin := r.nodes["origin"][0]
	if err := origin.namespace.run(func() (err error) {
		destination, err = net.ListenUDP("udp4", &net.UDPAddr{IP: net.ParseIP(origin.Address)})
		return err
	}); err != nil {
		return err
	}
	defer destination.Close()
	readers.Go(func() { echoDatagrams(destination, flow) })

	target := destination.LocalAddr().(*net.UDPAddr).AddrPort()
	var header []byte
	var association *net.TCPConn
	if !client.hasTUN {
		var err error
		if association, err = client.namespace.dial(client.Address); err != nil {
			return err
		}
		defer association.Close()
		header = append([]byte{0, 0, 0}, encodeSOCKSAddress(target)...)
		if _, err = io.WriteString(association, "\x05\x01\x00\x05\x03\x00\x01\x00\x00\x00\x00\x00\x00"); err != nil {
			return err
		}
		if target, err = readSOCKSReplies(association); err != nil {
			return err
		}
	}
	if err := client.namespace.run(func() (err error) {
		application, err = net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(target))
		return err
	}); err != nil {
		return err
	}
	defer application.Close()

	var sentCount, loadCount atomic.Uint64 // loadCount is sentCount at the end of the load
	var hasFinalEcho atomic.Bool
	readers.Go(func() {
		isEchoed := map[uint64]bool{}
		for buffer := make([]byte, 1<<16); ; {
			size, err := application.Read(buffer)
			if err != nil {
				return
			}
			datagram, hasHeader := bytes.CutPrefix(buffer[:size], header)
			if !hasHeader || len(datagram) < datagramIndexSize {
				flow.WrongCount++
				continue
			}
			switch index := binary.BigEndian.Uint64(datagram); {
			case index >= sentCount.Load() || !bytes.Equal(datagram, makeDatagram(key, index)):
				flow.WrongCount++
			case isEchoed[index]:
				flow.DuplicateCount++
			default:
				isEchoed[index] = true
				flow.EchoCount++
				if index >= loadCount.Load() {
					hasFinalEcho.Store(true)
				}
			}
		}
	})
	for ; !hasFinalEcho.Load() && time.Since(r.loadEnd) < flowRecoveryTimeout; time.Sleep(datagramInterval) {
		if time.Now().Before(r.loadEnd) {
			loadCount.Add(1)
		}
		flow.SentCount++
		if _, err := application.Write(slices.Concat(header, makeDatagram(key, sentCount.Add(1)-1))); err != nil {
			return err
		}
	}
	flow.HasFinalEcho = hasFinalEcho.Load()
	if association != nil {
		_ = association.SetReadDeadline(time.Now().Add(datagramInterval))
		if _, err := association.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			return errors.Join(errors.New("the association's TCP connection ended"), err)
		}
	}
	return nil
}

func echoDatagrams(conn *net.UDPConn, flow *flowRecord) {
	for buffer := make([]byte, 1<<16); ; {
		size, source, err := conn.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		if !slices.Contains(flow.Sources, source.String()) {
			flow.Sources = append(flow.Sources, source.String())
		}
		_, _ = conn.WriteToUDPAddrPort(buffer[:size], source) // A failure counts as a lost datagram.
	}
}

// checkFlow allows loss and duplicates, as UDP does. It is for scenarios in which no session may break.
func checkFlow(v *verdict, flow *flowRecord) {
	v.counts["udp.sent"] += flow.SentCount
	v.counts["udp.echoed"] += flow.EchoCount
	v.counts["udp.duplicates"] += flow.DuplicateCount
	if flow.WrongCount > 0 {
		v.addViolation(wrongDatagram, "%+v", *flow)
	}
	if flow.Error != "" || !flow.HasFinalEcho || len(flow.Sources) != 1 {
		v.addViolation(brokenFlow, "%+v", *flow)
	}
}
