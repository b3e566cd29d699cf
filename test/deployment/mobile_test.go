//go:build lab

package deployment_test

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/lab/process"
	"pathfrost.org/pathfrost/test/testutil/require"
)

const maxMobileMemoryBytes = 30_000_000

var mobileDelay = flag.Duration("mobile-delay", time.Millisecond, "one-way delay of the link with paused downloads")

// readMemoryBytes returns a field of /proc/PID/status.
func readMemoryBytes(t testing.TB, pid, field string) int {
	kibibytes, err := strconv.Atoi(regexp.MustCompile(field + `:\s+(\d+)`).FindStringSubmatch(readFile(t, "/proc/"+pid+"/status"))[1])
	require.NoError(t, err)
	return kibibytes << 10
}

// startMobileApplication returns once the application is connected.
func (s *service) startMobileApplication(t *testing.T, phone *host) (application *process.Process, pid string) {
	build := exec.Command("go", "build", "-o", phone.getPath("application"), "../../mobile/testdata/application")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	// A phone has eight cores, and no resolv.conf.
	application = phone.startScript(t, fmt.Sprintf("echo $$ > pid; mount --bind /dev/null /etc/resolv.conf; GOMAXPROCS=8 exec ./application %s %s", s.readLink(t), s.nameServer.GetAddress()))
	phone.waitForLog(t, "state connected")
	return application, strings.TrimSpace(readFile(t, phone.getPath("pid")))
}

func TestMobilePackageBoundsTheMemoryOfPausedDownloads(t *testing.T) {
	t.Parallel()
	const downloadCount, readSize, maxBytes = 60, 1_000_000, 35_000_000
	s := newService(t, 1, 1)
	s.startServers(t)
	relay, phone := s.addHomeHost(t, "relay"), s.addHomeHost(t, "phone")
	s.startRelay(t, relay, "--max-mbit 0")
	phone.SetLink(network.Link{Delay: *mobileDelay})
	_, pid := s.startMobileApplication(t, phone)
	content, peakBytes := make([]byte, 50*readSize), 0
	for range downloadCount {
		download, destination := phone.dialThroughTUN(t, s.origin)
		go func() { _, _ = destination.Write(content) }()
		_, err := io.CopyN(io.Discard, download, readSize)
		require.NoError(t, err)
		peakBytes = max(peakBytes, readMemoryBytes(t, pid, "RssAnon"))
	}
	t.Logf("peak memory: %.1f MB anonymous", float64(peakBytes)/1e6)
	if peakBytes > maxBytes {
		t.Errorf("%d bytes of memory, expected at most %d", peakBytes, maxBytes)
	}
}

func TestMobilePackageFitsTheIOSLimitWithManyBlockedTransfers(t *testing.T) {
	t.Parallel()
	const transferCount, maxBytes, socketBufferBytes = 512, 50 << 20, 16 << 10
	for _, direction := range []string{"download", "upload", "both"} {
		t.Run(direction, func(t *testing.T) {
			t.Parallel()
			s := newService(t, 1, 1)
			s.startServers(t)
			relay, phone := s.addHomeHost(t, "relay"), s.addHomeHost(t, "phone")
			s.startRelay(t, relay, "--max-mbit 0")
			_, pid := s.startMobileApplication(t, phone)
			content := make([]byte, 16<<20)
			peakBytes := 0
			for index := range transferCount {
				receiver, sender := phone.dialThroughTUN(t, s.origin)
				if direction == "upload" {
					receiver, sender = sender, receiver
				}
				require.NoError(t, errors.Join(receiver.SetReadBuffer(socketBufferBytes), sender.SetWriteBuffer(socketBufferBytes)))
				go func() { _, _ = sender.Write(content) }()
				if direction == "both" {
					require.NoError(t, errors.Join(sender.SetReadBuffer(socketBufferBytes), receiver.SetWriteBuffer(socketBufferBytes)))
					go func() { _, _ = receiver.Write(content) }()
				}
				_, err := receiver.Read(make([]byte, 1))
				require.NoError(t, err)
				if peakBytes = max(peakBytes, readMemoryBytes(t, pid, "RssAnon")); peakBytes > maxBytes {
					t.Fatalf("%d bytes of memory with %d blocked transfers, expected at most %d", peakBytes, index+1, maxBytes)
				} else if (index+1)%100 == 0 {
					t.Logf("%d transfers: %.1f MiB anonymous at the peak", index+1, float64(peakBytes)/(1<<20))
				}
			}
			if _, err := phone.DialContext(t.Context(), "tcp", netip.AddrPortFrom(s.origin.GetAddress(), 443).String()); !errors.Is(err, syscall.ECONNREFUSED) {
				t.Errorf("a connection beyond %d has error %v, expected a refusal", transferCount, err)
			}
		})
	}
}

func TestMobilePackageCarriesADownloadAcrossANetworkChange(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 1)
	s.startServers(t)
	relay, phone := s.addHomeHost(t, "relay"), s.addHomeHost(t, "phone")
	s.startRelay(t, relay, "")
	phone.SetLink(network.Link{Delay: 81 * time.Millisecond})
	listLeaks := phone.captureLeaks(t, s.front, s.probe, relay)
	application, pid := s.startMobileApplication(t, phone)
	expectText(t, phone.runScript(t, "curl -sS https://"+originName), originText)

	const partSize, partCount = 250_000, 40
	download, destination := phone.dialThroughTUN(t, s.origin)
	go func() { _, _ = destination.Write(make([]byte, 2*partSize*partCount)) }()
	peakBytes := 0
	for index := range partCount {
		_, err := io.CopyN(io.Discard, download, partSize)
		require.NoError(t, err)
		peakBytes = max(peakBytes, readMemoryBytes(t, pid, "RssAnon"))
		if index == partCount/2 {
			require.NoError(t, phone.ChangeAddress())
			application.Signal(syscall.SIGHUP)
		}
	}
	// Pages of the program's file can be dropped at any time, and phones do not count them.
	t.Logf("peak memory: %.1f MB anonymous, %.1f MB with the program's file", float64(peakBytes)/1e6, float64(readMemoryBytes(t, pid, "VmHWM"))/1e6)
	if peakBytes > maxMobileMemoryBytes {
		t.Errorf("%d bytes of memory, expected at most %d", peakBytes, maxMobileMemoryBytes)
	}
	idle, _ := phone.dialThroughTUN(t, s.origin)
	application.Signal(syscall.SIGTERM)
	require.NoError(t, application.Wait())
	expectReset(t, "after Stop", idle)
	if log, leaks := phone.readLog(t), listLeaks(); !strings.HasSuffix(log, "state closed\n") || len(leaks) > 0 {
		t.Errorf("expected a last event and no leak; log:\n%s\nleaks: %q", log, leaks)
	}
}
