package standbyserver

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
	"pathfrost.org/pathfrost/internal/transport/forward"
	"pathfrost.org/pathfrost/internal/transport/path"
	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// plainPath joins a real session to a carrier. Its packets have their real size, and no encryption.
type plainPath struct {
	*session.Path
	output interface{ WriteDatagrams([][]byte) error }
}

func addPlainPath(t *testing.T, target *session.Session, output interface{ WriteDatagrams([][]byte) error }) *plainPath {
	added := &plainPath{output: output}
	var err error
	added.Path, err = target.AddPath(plainWriter{added}, session.PathOptions{
		ID: 1, MinPacketSize: carrier.MinDatagramSize - path.Overhead, MaxPacketSize: carrier.MaxDatagramSize - path.Overhead,
		PathTraits: session.PathTraits{IsFallback: true, IsReliable: true},
	})
	require.NoError(t, err)
	return added
}

type plainWriter struct{ path *plainPath }

func (w plainWriter) WritePackets(packets []session.Packet) {
	for _, packet := range packets {
		datagram := append(make([]byte, path.Overhead), packet.Payload...)
		binary.BigEndian.PutUint64(datagram[1:], packet.Number)
		_ = w.path.output.WriteDatagrams([][]byte{datagram}) // The session repeats what is lost.
	}
}

func (plainWriter) Close() error { return nil }

func (p *plainPath) ReceiveDatagrams(datagrams [][]byte) {
	for _, datagram := range datagrams {
		p.Receive([]session.Packet{{Number: binary.BigEndian.Uint64(datagram[1:]), Payload: datagram[path.Overhead:]}})
	}
}

func (*plainPath) HandleClose([]byte) {}

// sessionUser is a real session on the standby, with a chat.
type sessionUser struct {
	client, owner *session.Session
	// longestEcho includes the wait for an echo that has not come. The other values are of the transfer.
	longestEcho, longestGap, lastByteTime atomic.Int64
}

func (u *sessionUser) Write(data []byte) (int, error) {
	now := time.Now().UnixNano()
	u.longestGap.Store(max(u.longestGap.Load(), now-u.lastByteTime.Swap(now)))
	return len(data), nil
}

type zeroReader struct{}

func (zeroReader) Read(buffer []byte) (int, error) { return len(buffer), nil }

// transferBytes runs one end of the stream of the given kind until that ends.
func (u *sessionUser) transferBytes(stream *session.Stream, isSender bool) {
	defer stream.Close()
	if isSender {
		_, _ = io.Copy(stream, zeroReader{})
	} else {
		_, _ = io.Copy(u, stream)
	}
}

func (f *testFront) startSessionUser(adjustments ...func(*testClient)) *sessionUser {
	u := &sessionUser{client: session.New(session.Config{IsClient: true})}
	u.owner = session.New(session.Config{HandleStream: func(stream *session.Stream) {
		_ = stream.Accept() // The next read or write reports a failure.
		if kind := stream.Destination(); kind != "chat:1" {
			u.transferBytes(stream, kind == "download:1")
			return
		}
		defer stream.Close()
		_, _ = io.Copy(stream, stream)
	}})
	f.t.Cleanup(func() { u.client.Abort(io.EOF); u.owner.Abort(io.EOF) })
	f.bridgeA.newReceiver = func(channel *forward.Channel) forward.Receiver { return addPlainPath(f.t, u.owner, channel) }
	var clientPath atomic.Pointer[plainPath]
	client := f.openClient(standby.Request{Owner: "a"}, append(adjustments, func(c *testClient) {
		c.receiveDatagrams = func(datagrams [][]byte) { clientPath.Load().ReceiveDatagrams(datagrams) }
	})...)
	clientPath.Store(addPlainPath(f.t, u.client, client))
	carrier.WriteHopSignal(<-f.bridgeA.channels, carrier.SignalEstablished)
	chat, err := u.client.OpenStream(f.ctx, "chat:1")
	require.NoError(f.t, err)
	go u.runChat(f.ctx, chat)
	return u
}

func (u *sessionUser) runChat(ctx context.Context, chat *session.Stream) {
	defer chat.Close()
	for message := make([]byte, 100); ctx.Err() == nil; time.Sleep(2 * time.Second) {
		startTime := time.Now()
		_, _ = chat.Write(message) // The read reports a failure.
		_ = chat.SetReadDeadline(startTime.Add(time.Minute))
		_, err := io.ReadFull(chat, message)
		if u.longestEcho.Store(max(u.longestEcho.Load(), int64(time.Since(startTime)))); err != nil {
			return
		}
	}
}

func TestSessionsLiveAndChatBesideTransfersAtTheFloor(t *testing.T) {
	fulltier.Require(t)
	const duration = 5 * time.Minute
	for name, test := range map[string]struct {
		adjust func(*Options, *testFront)
		// maxWait is for the users with a transfer. Below a session's least rate their waits have no such bound.
		maxWait time.Duration
	}{
		// Each of twelve users has the share that the default rate gives each of the default max_carriers.
		"rate":            {func(options *Options, _ *testFront) { options.MaxMbit, options.AcceptsPings = 0.1, true }, duration / 2},
		"rate with a CDN": {func(options *Options, _ *testFront) { options.MaxMbit = 0.1 }, duration / 2},
		// The transfers use up the prefix's daily volume at full speed.
		"volume": {func(options *Options, _ *testFront) { options.MonthlyGB = 1 }, 30 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFront(t, func(t *testing.T, f *testFront) {
				kinds := []string{"", "upload:1", "download:1"}
				var users []*sessionUser
				for range 12 {
					users = append(users, f.startSessionUser(useSharedPrefix))
				}
				for index, u := range users {
					if kind := kinds[index%3]; kind != "" {
						u.lastByteTime.Store(time.Now().UnixNano())
						stream, err := u.client.StartStream(kind)
						require.NoError(t, err)
						go u.transferBytes(stream, kind == "upload:1")
					}
				}
				time.Sleep(duration)
				for index, u := range users {
					kind, maxWait := kinds[index%3], 2*time.Second
					if kind != "" {
						maxWait = test.maxWait
						_, _ = u.Write(nil) // This ends the last gap.
					}
					longestEcho, longestGap := time.Duration(u.longestEcho.Load()), time.Duration(u.longestGap.Load())
					if err := errors.Join(u.client.Err(), u.owner.Err()); err != nil || max(longestEcho, longestGap) > maxWait {
						t.Errorf("transfer %q: an echo took %v and the next byte %v, expected at most %v; error: %v", kind, longestEcho, longestGap, maxWait, err)
					}
				}
			}, test.adjust)
		})
	}
}
