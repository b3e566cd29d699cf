package forward

import (
	"bytes"
	"context"
	"net"
	"testing"

	"pathfrost.org/pathfrost/internal/netutil/batch"
	"pathfrost.org/pathfrost/internal/netutil/eventloop"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// One task queues more control frames than the socket and its backlog hold, so writes block and cut frames.
func TestLinkOnAnEventLoopDeliversABurstOfControlFrames(t *testing.T) {
	const channelCount = 4000
	loop, err := eventloop.New()
	require.NoError(t, err)
	defer loop.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	accepted := make(chan *Channel, 1)
	forwarder := New(Options{
		Loop: loop, TakesSessions: func() bool { return true },
		Dial: func(context.Context, string) (net.Conn, error) {
			conn, err := net.Dial("tcp", listener.Addr().String())
			return &batch.Conn{Conn: eventloop.NewConn(conn)}, err
		},
		AcceptChannel: func(channel *Channel, _ []byte) Receiver {
			accepted <- channel
			return &testEnd{closeReason: make(chan []byte, 1)}
		},
	})
	defer forwarder.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go forwarder.ServeLink(&batch.Conn{Conn: eventloop.NewConn(conn)})
		}
	}()
	ingressEnds := map[*Channel]*testEnd{}
	for range channelCount {
		end := &testEnd{closeReason: make(chan []byte, 1)}
		_, err := forwarder.Open("owner", nil, false, end)
		require.NoError(t, err)
		ingressEnds[<-accepted] = end
	}
	getReason := func(channel *Channel) []byte { return bytes.Repeat([]byte{byte(channel.id)}, 1000) }
	loop.NewTask(func() {
		for channel := range ingressEnds {
			channel.Close(getReason(channel))
		}
	}).Schedule()
	for channel, end := range ingressEnds {
		if reason := <-end.closeReason; !bytes.Equal(reason, getReason(channel)) {
			t.Fatalf("channel %d closed with another reason, of %d bytes", channel.id, len(reason))
		}
	}
}
