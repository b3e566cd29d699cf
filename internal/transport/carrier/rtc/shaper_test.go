package rtc

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/sctp"

	"pathfrost.org/pathfrost/internal/testutil/require"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/ice"
)

const (
	linkRate      = 625e3 // bytes per second
	linkRoundTrip = 130 * time.Millisecond
	linkQueue     = 100 * time.Millisecond
)

func TestCapacityEstimate(t *testing.T) {
	spacing := time.Duration(sctpMTU / linkRate * float64(time.Second))
	random := rand.New(rand.NewPCG(1, 0))
	// Each function returns the arrival time of packet index.
	for name, getArrival := range map[string]func(index int) time.Duration{
		"busy link": func(index int) time.Duration { return time.Duration(index) * spacing },
		"bursts of 14 packets": func(index int) time.Duration {
			return time.Duration(index/14)*linkRoundTrip + time.Duration(index%14)*spacing
		},
		"jitter": func(index int) time.Duration {
			return time.Duration(index)*spacing + time.Duration(random.Int64N(int64(spacing)))
		},
		"receiver paused for 50 ms each second": func(index int) time.Duration {
			arrival := time.Duration(index) * spacing
			return max(arrival, arrival.Truncate(time.Second)+50*time.Millisecond)
		},
	} {
		var estimator capacityEstimator
		start := time.Now()
		for index := range 5000 {
			estimator.addPacket(start.Add(getArrival(index)), sctpMTU)
		}
		if capacity := estimator.getCapacity(); capacity < 0.85*linkRate || capacity > 1.05*linkRate {
			t.Errorf("%s: capacity is %.0f bytes/s, expected about %.0f", name, capacity, linkRate)
		}
	}
}

func TestCapacityEstimateFollowsChanges(t *testing.T) {
	var estimator capacityEstimator
	now := time.Now()
	for _, step := range []struct {
		rate     float64
		duration time.Duration
	}{{100e3, time.Second}, {5e6, 200 * time.Millisecond}, {200e3, 2*capacityPeriod + time.Second}} {
		for end := now.Add(step.duration); now.Before(end); now = now.Add(time.Duration(sctpMTU / step.rate * float64(time.Second))) {
			estimator.addPacket(now, sctpMTU)
		}
		if ratio := estimator.getCapacity() / step.rate; ratio < 0.95 || ratio > 1.05 {
			t.Errorf("after %v at %.0f bytes/s the capacity is %.0f", step.duration, step.rate, estimator.getCapacity())
		}
	}
}

// linkEnd is one end of a link with a drop-tail queue. Use it in a synctest bubble.
type linkEnd struct {
	net.Conn
	incoming, outgoing chan timedPacket
	closed             chan struct{}
	closeOnce          sync.Once
	busyUntil          time.Time
	dropCount          atomic.Int64
}

type timedPacket struct {
	due  time.Time
	data []byte
}

func newLink() (first, second *linkEnd) {
	forward, backward := make(chan timedPacket, 1<<12), make(chan timedPacket, 1<<12)
	return &linkEnd{incoming: backward, outgoing: forward, closed: make(chan struct{})},
		&linkEnd{incoming: forward, outgoing: backward, closed: make(chan struct{})}
}

func (l *linkEnd) Write(packet []byte) (int, error) {
	backlog := max(time.Until(l.busyUntil), 0)
	if backlog > linkQueue {
		l.dropCount.Add(1)
		return len(packet), nil
	}
	l.busyUntil = time.Now().Add(backlog + time.Duration(float64(len(packet))/linkRate*float64(time.Second)))
	l.outgoing <- timedPacket{l.busyUntil.Add(linkRoundTrip / 2), slices.Clone(packet)}
	return len(packet), nil
}

func (l *linkEnd) Read(buffer []byte) (int, error) {
	select {
	case packet := <-l.incoming:
		time.Sleep(time.Until(packet.due))
		return copy(buffer, packet.data), nil
	case <-l.closed:
		return 0, net.ErrClosed
	}
}

func (l *linkEnd) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func openLinkChannel(t *testing.T, end *linkEnd, localInit, remoteInit []byte) *channel {
	c := &channel{agent: new(ice.Agent), transport: newShaper(end, func() time.Duration { return linkRoundTrip })}
	c.transport.sendMessage = c.WriteMessage
	var err error
	c.association, err = sctp.ClientContext(t.Context(), append(getSCTPOptions(), sctp.WithNetConn(c.transport), sctp.WithSNAP(localInit, remoteInit))...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = c.association.Close() })
	c.stream, err = c.association.OpenStream(0, sctp.PayloadTypeWebRTCBinary)
	require.NoError(t, err)
	return c
}

func TestShapingFillsTheLinkWithoutOverflow(t *testing.T) {
	const messageCount, messageSize = 500, 14 * 1160
	for _, isShaping := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			clientInit, err := generateSCTPInit()
			require.NoError(t, err)
			relayInit, err := generateSCTPInit()
			require.NoError(t, err)
			clientEnd, relayEnd := newLink()
			client, relay := openLinkChannel(t, clientEnd, clientInit, relayInit), openLinkChannel(t, relayEnd, relayInit, clientInit)
			client.SetShaping(isShaping)
			start := time.Now()
			go func() {
				for range messageCount {
					_ = relay.WriteMessage(make([]byte, messageSize)) // The reader would fail.
				}
			}()
			for range messageCount {
				_, err := client.ReadMessage()
				require.NoError(t, err)
			}
			if dropCount := relayEnd.dropCount.Load(); (dropCount == 0) != isShaping {
				t.Fatalf("%d packets were dropped with isShaping=%v", dropCount, isShaping)
			}
			if !isShaping {
				return
			}
			if rate := messageCount * messageSize / time.Since(start).Seconds(); rate < 0.9*linkRate {
				t.Errorf("goodput is %.0f bytes/s on a link of %.0f", rate, linkRate)
			}
			if window := relay.association.CWND(); float64(window) > 2*linkRate*linkRoundTrip.Seconds() {
				t.Errorf("the congestion window grew to %d bytes while the receive window was the limit", window)
			}
			client.SetShaping(false)
			var rates []int
			for len(rates) == 0 || rates[len(rates)-1] != 0 {
				encoded, err := relay.ReadMessage()
				require.NoError(t, err)
				message, err := carrier.ParseMessage(encoded)
				require.NoError(t, err)
				rates = append(rates, message.PacingRate)
			}
			if ratio := float64(rates[len(rates)-2]) / (shapingGain * linkRate); ratio < 0.9 || ratio > 1.1 {
				t.Errorf("pacing rates are %v, expected about %.0f before the final 0", rates, shapingGain*linkRate)
			}
		})
	}
}

func TestShaperOnlyLowersTheReceiveWindow(t *testing.T) {
	buildPacket := func(chunkType byte, window uint32) []byte {
		return buildSCTPPacket(1, append(binary.BigEndian.AppendUint32([]byte{chunkType, 0, 0, 16, 0, 0, 0, 9}, window), 0, 0, 0, 0))
	}
	for name, packets := range map[string]struct{ written, expected []byte }{
		"larger window":  {buildPacket(chunkTypeSelectiveAck, 90_000), buildPacket(chunkTypeSelectiveAck, 50_000)},
		"smaller window": {buildPacket(chunkTypeSelectiveAck, 100), buildPacket(chunkTypeSelectiveAck, 100)},
		"other chunk":    {buildPacket(chunkTypeInit, 90_000), buildPacket(chunkTypeInit, 90_000)},
	} {
		end, _ := newLink()
		_, err := (&shaper{Conn: end, receiveWindow: 50_000}).Write(packets.written)
		require.NoError(t, err)
		if sent := (<-end.outgoing).data; !bytes.Equal(sent, packets.expected) {
			t.Errorf("%s: packet is %x, expected %x", name, sent, packets.expected)
		}
	}
}

func TestShaperDoesNotYieldToAnotherFlowsQueue(t *testing.T) {
	roundTrip := linkRoundTrip
	s := newShaper(nil, func() time.Duration { return roundTrip })
	s.isSending, s.estimator.maxRates[0] = true, linkRate
	for _, step := range []struct{ roundTrip, expectedBase time.Duration }{
		{200 * time.Millisecond, linkRoundTrip}, {210 * time.Millisecond, linkRoundTrip}, {500 * time.Millisecond, linkRoundTrip},
		{600 * time.Millisecond, 500 * time.Millisecond}, {140 * time.Millisecond, linkRoundTrip},
	} {
		roundTrip = step.roundTrip
		s.updateLimits()
		if expected := uint32(linkRate * getWindowDuration(step.expectedBase).Seconds()); s.receiveWindow != expected {
			t.Errorf("at a round trip of %v the window is %d bytes, expected %d", roundTrip, s.receiveWindow, expected)
		}
	}
}
