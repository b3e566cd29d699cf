//go:build lab

package deployment_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/test/testutil/require"
)

const echoPort, maxContentSize = 7777, 50_000_000

// workloadRunner runs workloads through one connector, and checks every byte.
type workloadRunner struct {
	connector
	service *service
	link    network.Link
	content []byte
}

// serveContent adds /content/SIZE, which is a prefix of the result, /upload, and a UDP echo.
func (s *service) serveContent(b *testing.B) []byte {
	content := make([]byte, maxContentSize)
	_, _ = rand.Read(content)
	s.originRoutes.HandleFunc("/content/{size}", func(writer http.ResponseWriter, request *http.Request) {
		size, _ := strconv.Atoi(request.PathValue("size"))
		_, _ = writer.Write(content[:size])
	})
	s.originRoutes.HandleFunc("/upload", func(writer http.ResponseWriter, request *http.Request) {
		if compareContent(request.Body, content[:request.ContentLength]) != nil {
			http.Error(writer, "the upload differs", http.StatusBadRequest)
		}
	})
	socket, err := s.origin.ListenPacket("udp", fmt.Sprint(":", echoPort))
	require.NoError(b, err)
	b.Cleanup(func() { _ = socket.Close() })
	go func() {
		buffer := make([]byte, 1500)
		for size, source, err := socket.ReadFrom(buffer); err == nil; size, source, err = socket.ReadFrom(buffer) {
			_, _ = socket.WriteTo(buffer[:size], source)
		}
	}()
	return content
}

// compareContent reads body to its end, and returns an error unless it equals expected.
func compareContent(body io.Reader, expected []byte) error {
	for buffer := make([]byte, 32<<10); ; {
		size, err := body.Read(buffer)
		remainder, isPrefix := bytes.CutPrefix(expected, buffer[:size])
		switch expected = remainder; {
		case !isPrefix:
			return fmt.Errorf("the body differs %d bytes before its expected end", len(expected))
		case errors.Is(err, io.EOF) && len(expected) == 0:
			return nil
		case err != nil:
			return fmt.Errorf("%d bytes before the body's expected end: %w", len(expected), err)
		}
	}
}

// addNewName returns a name of the origin that no cache has.
func (r workloadRunner) addNewName() string {
	name := "n" + strings.ToLower(rand.Text()) + destinationDomain
	r.service.addName(name, r.service.origin.GetAddress())
	return name
}

// httpSession is one application's HTTP/2 connection.
type httpSession struct {
	*http.Transport
	scheme, name string
	content      []byte
}

func (r workloadRunner) newSession() httpSession {
	roots := x509.NewCertPool()
	certificate, _ := os.ReadFile(r.service.getPath("roots.crt")) // Without it every request fails.
	roots.AppendCertsFromPEM(certificate)
	return httpSession{&http.Transport{DialContext: r.dial, Proxy: http.ProxyURL(r.proxyURL), ForceAttemptHTTP2: true, TLSClientConfig: &tls.Config{RootCAs: roots}}, "https", r.addNewName(), r.content}
}

func (s httpSession) sendRequest(ctx context.Context, method, path string, body, expected []byte) error {
	request, _ := http.NewRequestWithContext(ctx, method, s.scheme+"://"+s.name+path, bytes.NewReader(body))
	response, err := s.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return compareContent(response.Body, expected)
}

func (s httpSession) fetchContent(ctx context.Context, size int) error {
	return s.sendRequest(ctx, http.MethodGet, fmt.Sprint("/content/", size), nil, s.content[:size])
}

// loadPage fetches a document, and then 40 objects of uneven sizes with 1.1 MB in all.
func (s httpSession) loadPage(ctx context.Context) error {
	var objects errgroup.Group
	err := s.fetchContent(ctx, 40_000)
	for index := range 40 {
		objects.Go(func() error { return s.fetchContent(ctx, 250_000/(index+1)) })
	}
	return errors.Join(err, objects.Wait())
}

// playVideo returns the mean time of three segments, each after a pause, that follow a first.
func (s httpSession) playVideo(ctx context.Context, segmentSize int) (total time.Duration, err error) {
	const segmentCount = 3
	err = s.fetchContent(ctx, segmentSize)
	for range segmentCount {
		time.Sleep(2 * time.Second)
		startTime := time.Now()
		err = errors.Join(err, s.fetchContent(ctx, segmentSize))
		total += time.Since(startTime)
	}
	return total / segmentCount, err
}

// makeCall returns the p90 of the round trips of 160 bytes every 20 ms. A lost datagram counts as the slowest.
func (r workloadRunner) makeCall(ctx context.Context) (time.Duration, error) {
	const datagramCount, interval = 150, 20 * time.Millisecond
	socket, err := r.listenPacket(ctx)
	if err != nil {
		return 0, err
	}
	defer socket.Close()
	echo, startTime := net.UDPAddrFromAddrPort(netip.AddrPortFrom(r.service.origin.GetAddress(), echoPort)), time.Now()
	go func() {
		for range datagramCount {
			_, _ = socket.WriteTo(append(binary.BigEndian.AppendUint64(nil, uint64(time.Since(startTime))), make([]byte, 152)...), echo)
			time.Sleep(interval)
		}
	}()
	_ = socket.SetReadDeadline(startTime.Add(datagramCount*interval + 2*time.Second))
	var roundTrips []time.Duration
	for buffer := make([]byte, 1500); len(roundTrips) < datagramCount; {
		if _, _, err := socket.ReadFrom(buffer); err != nil {
			break
		}
		roundTrips = append(roundTrips, time.Since(startTime)-time.Duration(binary.BigEndian.Uint64(buffer)))
	}
	if slices.Sort(roundTrips); len(roundTrips) <= datagramCount*9/10 {
		return time.Since(startTime), nil
	}
	return roundTrips[datagramCount*9/10], nil
}

// getTransferSize returns what a direction of bytesPerSecond carries in the given time, up to maxContentSize.
func getTransferSize(bytesPerSecond float64, duration time.Duration) int {
	return min(maxContentSize, int(bytesPerSecond*duration.Seconds()))
}

// runBesideDownload runs workload from the third second of an endless download.
func (r workloadRunner) runBesideDownload(ctx context.Context, workload string) (time.Duration, error) {
	session := r.newSession()
	defer session.CloseIdleConnections()
	downloadContext, stopDownload := context.WithCancel(ctx)
	defer stopDownload()
	var download errgroup.Group
	download.Go(func() (err error) {
		for err == nil {
			err = session.fetchContent(downloadContext, maxContentSize)
		}
		return err
	})
	time.Sleep(3 * time.Second)
	elapsed, err := r.runWorkload(ctx, workload)
	stopDownload()
	if downloadErr := download.Wait(); !errors.Is(downloadErr, context.Canceled) {
		return 0, downloadErr
	}
	return elapsed, err
}

// hasWorkload is false for datagrams and lookups through a connector that has none.
func (r workloadRunner) hasWorkload(workload string) bool {
	switch strings.TrimPrefix(workload, "loaded_") {
	case "call":
		return r.listenPacket != nil
	case "lookup":
		return r.resolver != nil
	}
	return true
}

// runWorkload uses a new name and new connections. A large input takes 5 s at the link's rate.
func (r workloadRunner) runWorkload(ctx context.Context, workload string) (_ time.Duration, err error) {
	const smallSize, largeDuration = 100_000, 5 * time.Second
	if foreground, isLoaded := strings.CutPrefix(workload, "loaded_"); isLoaded {
		return r.runBesideDownload(ctx, foreground)
	}
	session := r.newSession()
	defer session.CloseIdleConnections()
	startTime := time.Now()
	switch workload {
	case "first_byte":
		err = session.fetchContent(ctx, 1)
	case "plain_http":
		session.scheme = "http"
		err = session.fetchContent(ctx, 1)
	case "small_download":
		err = session.fetchContent(ctx, smallSize)
	case "1MB":
		err = session.fetchContent(ctx, 1_000_000)
	case "5MB":
		err = session.fetchContent(ctx, 5_000_000)
	case "large_download":
		err = session.fetchContent(ctx, getTransferSize(r.link.Down, largeDuration))
	case "small_upload":
		err = session.sendRequest(ctx, http.MethodPost, "/upload", r.content[:smallSize], nil)
	case "large_upload":
		err = session.sendRequest(ctx, http.MethodPost, "/upload", r.content[:getTransferSize(r.link.Up, largeDuration)], nil)
	case "page":
		err = session.loadPage(ctx)
	case "video":
		return session.playVideo(ctx, min(1_000_000, getTransferSize(r.link.Down, time.Second)))
	case "call":
		return r.makeCall(ctx)
	case "lookup":
		_, err = r.resolver.LookupIP(ctx, "ip", session.name)
	default:
		err = fmt.Errorf("-workloads has the unknown name %q", workload)
	}
	return time.Since(startTime), err
}

// BenchmarkSlowReaders counts the readers that an origin with nginx's send timeout cuts within 150 s.
func BenchmarkSlowReaders(b *testing.B) {
	const sendTimeout, duration = time.Minute, 150 * time.Second
	s := startBenchService(b, 6)
	var cutCounts sync.Map
	s.originRoutes.HandleFunc("/file/{connector}", func(writer http.ResponseWriter, request *http.Request) {
		var err error
		for block := make([]byte, 32<<10); err == nil; {
			_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(sendTimeout))
			_, err = writer.Write(block)
		}
		if count, _ := cutCounts.Load(request.PathValue("connector")); errors.Is(err, os.ErrDeadlineExceeded) {
			count.(*atomic.Int32).Add(1)
		}
	})
	ctx, cancel := context.WithTimeout(b.Context(), duration)
	defer cancel()
	var readers errgroup.Group
	for name := range strings.SplitSeq(*benchConnectors, ",") {
		runner := workloadRunner{connector: s.startConnector(b, name, name, listBenchLinks()["fixed"]), service: s}
		cutCounts.Store(name, new(atomic.Int32))
		for _, reader := range [][2]int64{{0, 4000}, {0, 8000}, {256_000, 8000}, {1_000_000, 8000}, {2_000_000, 16_000}} {
			readers.Go(func() error { return runner.readSlowly(ctx, reader[0], reader[1]) })
		}
	}
	require.NoError(b, readers.Wait())
	for name, count := range cutCounts.Range {
		b.ReportMetric(float64(count.(*atomic.Int32).Load()), name.(string)+"_cut")
	}
}

// readSlowly uses HTTP/1.1, which leaves the flow control to TCP. It returns nil when ctx ends.
func (r workloadRunner) readSlowly(ctx context.Context, prefetchBytes, bytesPerSecond int64) error {
	session := r.newSession()
	session.ForceAttemptHTTP2 = false
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+session.name+"/file/"+r.name, nil)
	response, err := session.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	for _, err = io.CopyN(io.Discard, response.Body, prefetchBytes); err == nil; time.Sleep(time.Second / 4) {
		_, err = io.CopyN(io.Discard, response.Body, bytesPerSecond/4)
	}
	<-ctx.Done() // The origin counts a cut.
	return nil
}
