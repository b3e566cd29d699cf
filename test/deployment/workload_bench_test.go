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
	"flag"
	"fmt"
	"io"
	"maps"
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

var (
	benchConnectors = flag.String("connectors", "plain,socks,http,tun,optimistic,api", "connectors to compare; the first is the reference")
	benchWorkloads  = flag.String("workloads", "first_byte,lookup,call,1MB,5MB,upload,page,video", "workloads of BenchmarkConnectors")
	benchLinks      = flag.String("links", "fixed,dsl,3g,satellite", "user links of BenchmarkConnectors")
	benchRunCount   = flag.Int("workload-runs", 3, "runs of each workload")
)

const echoPort = 7777

// workloadRunner runs workloads through one connector, and checks every byte.
type workloadRunner struct {
	connector
	service *service
	content []byte
}

// serveContent adds /content/SIZE, which is a prefix of the result, /upload, and a UDP echo.
func (s *service) serveContent(b *testing.B) []byte {
	content := make([]byte, 5_000_000)
	_, _ = rand.Read(content)
	s.originRoutes.HandleFunc("/content/{size}", func(writer http.ResponseWriter, request *http.Request) {
		size, _ := strconv.Atoi(request.PathValue("size"))
		_, _ = writer.Write(content[:size])
	})
	s.originRoutes.HandleFunc("/upload", func(writer http.ResponseWriter, request *http.Request) {
		if body, _ := io.ReadAll(request.Body); !bytes.Equal(body, content[:request.ContentLength]) {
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

// addNewName returns a name of the origin that no cache has.
func (r workloadRunner) addNewName() string {
	name := "n" + strings.ToLower(rand.Text()) + destinationDomain
	r.service.addName(name, r.service.origin.GetAddress())
	return name
}

// httpSession is one application's HTTP/2 connection.
type httpSession struct {
	*http.Transport
	name    string
	content []byte
}

func (r workloadRunner) newSession() httpSession {
	roots := x509.NewCertPool()
	certificate, _ := os.ReadFile(r.service.getPath("roots.crt")) // Without it every request fails.
	roots.AppendCertsFromPEM(certificate)
	return httpSession{&http.Transport{DialContext: r.dial, Proxy: http.ProxyURL(r.proxyURL), ForceAttemptHTTP2: true, TLSClientConfig: &tls.Config{RootCAs: roots}}, r.addNewName(), r.content}
}

func (s httpSession) sendRequest(ctx context.Context, method, path string, body, expected []byte) error {
	request, _ := http.NewRequestWithContext(ctx, method, "https://"+s.name+path, bytes.NewReader(body))
	response, err := s.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if received, err := io.ReadAll(response.Body); err != nil || !bytes.Equal(received, expected) {
		return errors.Join(err, fmt.Errorf("%s returned %d bytes, expected %d particular ones", path, len(received), len(expected)))
	}
	return nil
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

// playVideo returns the mean time of three segments of 1 MB, each after a pause, that follow a first.
func (s httpSession) playVideo(ctx context.Context) (total time.Duration, err error) {
	const segmentCount, segmentSize = 3, 1_000_000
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

// runWorkload returns 0 if the connector lacks the workload.
func (r workloadRunner) runWorkload(ctx context.Context, workload string) (_ time.Duration, err error) {
	session, startTime := r.newSession(), time.Now()
	defer session.CloseIdleConnections()
	switch size := map[string]int{"first_byte": 1, "1MB": 1_000_000, "5MB": 5_000_000}[workload]; {
	case size > 0:
		err = session.fetchContent(ctx, size)
	case workload == "upload":
		err = session.sendRequest(ctx, http.MethodPost, "/upload", r.content[:1_000_000], nil)
	case workload == "page":
		err = session.loadPage(ctx)
	case workload == "video":
		return session.playVideo(ctx)
	case workload == "call" && r.listenPacket != nil:
		return r.makeCall(ctx)
	case workload == "lookup" && r.resolver != nil:
		_, err = r.resolver.LookupIP(ctx, "ip", session.name)
	default:
		return 0, nil
	}
	return time.Since(startTime), err
}

// measureWorkload returns the sorted times of the runs.
func (r workloadRunner) measureWorkload(b *testing.B, workload string) (times []time.Duration) {
	for range *benchRunCount {
		elapsed, err := r.runWorkload(b.Context(), workload)
		if err != nil {
			b.Errorf("%s, %s: %v", r.name, workload, err)
		}
		times = append(times, elapsed)
		time.Sleep(time.Second)
	}
	slices.Sort(times)
	return times
}

func listBenchLinks() map[string]network.Link {
	const queue = 150 * time.Millisecond
	return map[string]network.Link{
		"fixed":     {Delay: 25 * time.Millisecond, Down: 50 * network.Mbit, Up: 20 * network.Mbit, Queue: queue},
		"dsl":       {Delay: 18 * time.Millisecond, Down: 11 * network.Mbit, Up: 0.9 * network.Mbit, Queue: 2 * queue, Loss: 0.001},
		"3g":        {Delay: 70 * time.Millisecond, Jitter: 25 * time.Millisecond, Down: 4 * network.Mbit, Up: 1.5 * network.Mbit, Queue: 3 * queue, Loss: 0.005},
		"satellite": {Delay: 290 * time.Millisecond, Down: 22 * network.Mbit, Up: 3 * network.Mbit, Queue: 3 * queue, Loss: 0.002},
	}
}

// BenchmarkConnectors times each workload through each connector, from an origin 100 ms beyond the exit. It prints the
// median in seconds for the reference, and for the others the median and the worst run over that. Run it with -benchtime 1x.
func BenchmarkConnectors(b *testing.B) {
	s := startBenchService(b, 48*time.Millisecond)
	content := s.serveContent(b)
	for linkName := range strings.SplitSeq(*benchLinks, ",") {
		link, isKnown := listBenchLinks()[linkName]
		if !isKnown {
			b.Fatalf("link %q is not one of %v", linkName, slices.Sorted(maps.Keys(listBenchLinks())))
		}
		b.Run(linkName, func(b *testing.B) {
			var runners []workloadRunner
			for name := range strings.SplitSeq(*benchConnectors, ",") {
				runners = append(runners, workloadRunner{s.startConnector(b, name, linkName+"-"+name, link), s, content})
			}
			time.Sleep(15 * time.Second) // The clients move from the standby to relays.
			for workload := range strings.SplitSeq(*benchWorkloads, ",") {
				fmt.Printf("%-9s %-10s%s\n", linkName, workload, compareConnectors(b, runners, workload))
			}
		})
	}
}

// compareConnectors runs them at the same time, so that the host's load affects all alike.
func compareConnectors(b *testing.B, runners []workloadRunner, workload string) (row string) {
	times := make([][]time.Duration, len(runners))
	var running sync.WaitGroup
	for index, runner := range runners {
		running.Go(func() { times[index] = runner.measureWorkload(b, workload) })
	}
	running.Wait()
	reference := times[0][*benchRunCount/2].Seconds()
	row = fmt.Sprintf(" %s %.2f s", runners[0].name, reference)
	for index, runner := range runners[1:] {
		if sorted := times[index+1]; sorted[0] > 0 {
			row += fmt.Sprintf(", %s %.2f (%.2f)", runner.name, sorted[*benchRunCount/2].Seconds()/reference, sorted[*benchRunCount-1].Seconds()/reference)
		}
	}
	return row
}

// BenchmarkSlowReaders counts the readers that an origin with nginx's send timeout cuts within 150 s.
func BenchmarkSlowReaders(b *testing.B) {
	const sendTimeout, duration = time.Minute, 150 * time.Second
	s := startBenchService(b, 48*time.Millisecond)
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
