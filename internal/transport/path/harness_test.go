package path

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/transport/carrier/carriertest"
	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// testOwner is a bridge node whose sessions echo every stream.
type testOwner struct {
	t         *testing.T
	key       ed25519.PrivateKey
	directory *directory.Directory
	server    *Server[*session.Session]
	// traits are those of the channels on carriers that are created from now on.
	traits session.PathTraits

	// mutex guards the fields below.
	mutex                  sync.Mutex
	sessions               []*session.Session
	pathCount, searchCount int
}

// runWithOwner runs test in a synctest bubble.
func runWithOwner(t *testing.T, test func(t *testing.T, owner *testOwner)) {
	synctest.Test(t, func(t *testing.T) {
		publicKey, key, _ := ed25519.GenerateKey(nil)
		owner := &testOwner{t: t, key: key, directory: &directory.Directory{Bridges: []directory.Endpoint{{Name: "bridge-1", PublicKey: publicKey}}}}
		owner.restart()
		t.Cleanup(func() { time.Sleep(5 * time.Minute) }) // Every session times out.
		test(t, owner)
	})
}

func (o *testOwner) getDirectory() *directory.Directory { return o.directory }

func (o *testOwner) restart() { o.server = mustSucceed(NewServer[*session.Session]("bridge-1", o.key)) }

func (o *testOwner) getCounts() (sessionCount, pathCount, searchCount int) {
	synctest.Wait()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return len(o.sessions), o.pathCount, o.searchCount
}

// testHost implements Host.
type testHost struct {
	*testOwner
	DatagramWriter
}

func (h testHost) Schedule(task Task, run func()) Status {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if task == TaskSearch {
		h.searchCount++
	}
	go run()
	return StatusAccepted
}

func (h testHost) CreateSession(removeKeys func()) (*session.Session, Status) {
	created := session.New(session.Config{HandleStream: func(stream *session.Stream) {
		defer stream.Close()
		_ = stream.Accept()
		_, _ = io.Copy(struct{ io.Writer }{stream}, struct{ io.Reader }{stream})
	}})
	go func() {
		<-created.Done()
		removeKeys()
	}()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.sessions = append(h.sessions, created)
	return created, StatusAccepted
}

func (h testHost) AddPath(target *session.Session, join func(*session.Session) (*session.Path, error)) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.pathCount++
	_, err := join(target)
	return err
}

func (h testHost) EndChannel(_ Status, closeSignal []byte) {
	_ = h.WriteDatagrams([][]byte{closeSignal})
}

// testCarrier is a carrier to a testOwner. A filter on up or down is the relay's behaviour.
type testCarrier struct {
	*Mux
	up, down *carriertest.PipeEnd
}

// delayedEnd delivers each write after delay.
type delayedEnd struct {
	*carriertest.PipeEnd
	delay time.Duration
}

func (e delayedEnd) WriteDatagrams(datagrams [][]byte) error {
	var copies [][]byte
	for _, datagram := range datagrams {
		copies = append(copies, bytes.Clone(datagram))
	}
	time.AfterFunc(e.delay, func() { _ = e.PipeEnd.WriteDatagrams(copies) })
	return nil
}

func (o *testOwner) newCarrier(roundTrip time.Duration) testCarrier {
	up, down := carriertest.NewPipe()
	server, traits := o.server, o.traits
	go func() {
		channels := map[uint8]*ServerChannel[*session.Session]{}
		for datagrams, err := down.ReadDatagrams(); err == nil; datagrams, err = down.ReadDatagrams() {
			for number, run := range GroupByChannel(datagrams) {
				if channels[number] == nil {
					channels[number] = server.NewChannel(number, testHost{o, delayedEnd{down, roundTrip}})
					channels[number].SetPathTraits(traits)
				}
				channels[number].ReceiveDatagrams(run)
			}
		}
		for _, channel := range channels {
			channel.Fail(io.EOF)
		}
	}()
	created := testCarrier{NewMux(up), up, down}
	o.t.Cleanup(func() { _ = created.Close() })
	return created
}

// testClient is the client's end of a session.
type testClient struct {
	*session.Session
	t        *testing.T
	identity *Identity
}

func (o *testOwner) createSession(carrier testCarrier) (*testClient, *Channel) {
	ctx, cancel := context.WithTimeout(o.t.Context(), time.Minute)
	defer cancel()
	identity, channel, err := carrier.Create(ctx, o.getDirectory, nil)
	require.NoError(o.t, err)
	return &testClient{session.New(session.Config{IsClient: true}), o.t, identity}, channel
}

func (c *testClient) join(channel *Channel) *session.Path {
	path, err := channel.Join(c.Session)
	require.NoError(c.t, err)
	return path
}

func (c *testClient) attach(carrier testCarrier) *session.Path {
	channel, err := carrier.Attach(c.identity)
	require.NoError(c.t, err)
	return c.join(channel)
}

func (c *testClient) requireEcho() {
	c.t.Helper()
	stream, err := c.StartStream("origin.test:7")
	require.NoError(c.t, err)
	defer stream.Close()
	expected, actual := bytes.Repeat([]byte("plaintext "), 400), make([]byte, 4000)
	_, _ = stream.Write(expected)
	if _, err := io.ReadFull(stream, actual); err != nil || !bytes.Equal(actual, expected) {
		c.t.Fatalf("the echo differs; error %v", err)
	}
}

// recorder keeps the datagrams that pass a filter.
type recorder struct {
	mutex     sync.Mutex
	datagrams [][]byte
}

func recordDatagrams(end *carriertest.PipeEnd) *recorder {
	r := &recorder{}
	end.SetFilter(func(datagram []byte) bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.datagrams = append(r.datagrams, bytes.Clone(datagram))
		return true
	})
	return r
}

func (r *recorder) listDatagrams() [][]byte {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.datagrams
}
