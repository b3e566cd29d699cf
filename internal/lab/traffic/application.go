package traffic

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/net/proxy"
	"golang.org/x/sync/errgroup"
)

const (
	// PacingInterval is the frame length of common audio codecs.
	PacingInterval = 20 * time.Millisecond
	// pageRequestSize is a typical HTTP request with cookies.
	pageRequestSize = 500
	// pageConnectionCount is a browser's limit on parallel connections to one host.
	pageConnectionCount = 6
)

// DialFunc opens a TCP connection, or a stream that stands for one.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// DialContext implements proxy.ContextDialer.
func (dial DialFunc) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	return dial(ctx, network, address)
}

// Dial implements proxy.Dialer.
func (dial DialFunc) Dial(network, address string) (net.Conn, error) {
	return dial(context.Background(), network, address)
}

// Application opens streams to an Origin through a SOCKS5 proxy, or by Dial alone.
type Application struct {
	// Client names the application in the history.
	Client string
	Origin *Origin
	// Dial reaches ProxyAddress, or the origin itself if that is empty.
	Dial         DialFunc
	ProxyAddress string
	// Destination is the origin's host:port. The default is its listening address.
	Destination string
}

// RunStream runs one stream to its end, and reports whether it completed.
func (a *Application) RunStream(ctx context.Context, request Request) bool {
	stream := a.Origin.addStream(ctx, a.Client, request)
	defer func() { stream.record.End = time.Now() }()
	socket, err := a.connect(ctx)
	return err == nil && stream.run(socket)
}

func (a *Application) connect(ctx context.Context) (socket net.Conn, err error) {
	if a.ProxyAddress == "" {
		return a.Dial(ctx, "tcp", a.Origin.listener.Addr().String())
	}
	// The SOCKS library wraps its connection, but a reset needs the socket.
	dialer, _ := proxy.SOCKS5("tcp", a.ProxyAddress, nil, DialFunc(func(ctx context.Context, network, address string) (_ net.Conn, err error) {
		socket, err = a.Dial(ctx, network, address)
		return socket, err
	}))
	_, err = dialer.(proxy.ContextDialer).DialContext(ctx, "tcp", cmp.Or(a.Destination, a.Origin.listener.Addr().String()))
	return socket, err
}

// RunPage fetches a document and then the other objects of a web page, each on
// its own stream. Their sizes are log-normal and add up to about size.
func (a *Application) RunPage(ctx context.Context, label string, size int64, objectCount int, random *rand.Rand) bool {
	var hasFailed atomic.Bool
	var fetches errgroup.Group
	fetches.SetLimit(pageConnectionCount)
	for index := 0; index < objectCount && !hasFailed.Load(); index++ {
		objectSize := float64(size) / float64(objectCount) * math.Exp(random.NormFloat64()-0.5)
		fetches.Go(func() error {
			if !a.RunStream(ctx, Request{Label: label, UpBytes: pageRequestSize, DownBytes: 1 + int64(objectSize)}) {
				hasFailed.Store(true)
			}
			return nil
		})
		if index == 0 {
			_ = fetches.Wait()
		}
	}
	_ = fetches.Wait()
	return !hasFailed.Load()
}

// NewDownload returns a request for size bytes, paced at rate bytes per second
// unless rate is 0.
func NewDownload(label string, size int64, rate float64) Request {
	request := Request{Label: label, DownBytes: size}
	request.SetPace(rate, PacingInterval)
	return request
}

// SetPace makes the senders write rate bytes per second, in chunks about interval
// apart. A rate of 0 changes nothing.
func (r *Request) SetPace(rate float64, interval time.Duration) {
	if rate > 0 {
		r.ChunkSize = max(1, int(math.Round(rate*interval.Seconds())))
		r.Interval = time.Duration(float64(r.ChunkSize) / rate * float64(time.Second))
	}
}

// NewUpload is NewDownload in the other direction, with a one-byte confirmation.
func NewUpload(label string, size int64, rate float64) Request {
	request := NewDownload(label, 1, rate)
	request.UpBytes = size
	return request
}

// NewChat returns a request that sends a message every interval for duration.
func NewChat(label string, messageSize int, interval, duration time.Duration) Request {
	size := int64(messageSize) * int64(1+duration/interval)
	return Request{Label: label, UpBytes: size, DownBytes: size, ChunkSize: messageSize, Interval: interval, IsEcho: true}
}
