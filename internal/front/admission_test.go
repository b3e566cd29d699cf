package front

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/netutil/cputime"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/transport"
	"pathfrost.org/pathfrost/test/testutil/faketime"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// startDelayedFront starts a front with no allowances, whose scheduling delay is the returned value.
func (s *testSite) startDelayedFront(t *testing.T, adjustments ...func(*Front)) *atomic.Int64 {
	delay := new(atomic.Int64)
	stop := s.startFront(t, append(adjustments, func(front *Front) {
		front.handler.admission.getDelay = func() time.Duration { return time.Duration(delay.Load()) }
		for class := range workClassCount {
			front.handler.admission.allowances[class] = rate.NewLimiter(0, 0)
		}
	})...)
	t.Cleanup(func() { stop() })
	return delay
}

// postEnvelope reports whether a broker got a request of requestType.
func postEnvelope(t *testing.T, sender *transport.Transport, path string, requestType signaling.RequestType) (isForwarded bool) {
	t.Helper()
	body, _, err := signaling.SealToBroker(signaling.TypeOffer, [32]byte{9}, nil, nil)
	require.NoError(t, err)
	body[1] = byte(requestType)
	_, err = sender.Post(t.Context(), signaling.Request{Path: path, Body: body, Validate: func(reply []byte) error {
		isForwarded = strings.HasPrefix(string(reply), "broker ")
		return nil
	}})
	require.NoError(t, err)
	return isForwarded
}

func TestOverloadShedsOffersFirstAndPollsLast(t *testing.T) {
	site := newTestSite(t)
	delay := site.startDelayedFront(t)
	sender := transport.NewClient(directory.NewStore(site.GetLink(), nil, nil), transport.Options{})
	defer sender.Close()
	for _, step := range []struct {
		delay time.Duration
		// expected is for an offer, a registration, a poll, and a poll on the client route.
		expected [4]bool
	}{
		{0, [4]bool{true, true, true, true}},
		{100 * time.Millisecond, [4]bool{false, true, true, false}},
		{500 * time.Millisecond, [4]bool{false, false, true, false}},
		{4 * time.Second, [4]bool{}},
		{0, [4]bool{true, true, true, true}},
	} {
		delay.Store(int64(step.delay))
		actual := [4]bool{
			postEnvelope(t, sender, signaling.ClientPath, signaling.TypeOffer),
			postEnvelope(t, sender, signaling.RelayPath, signaling.TypeRegistration),
			postEnvelope(t, sender, signaling.RelayPath, signaling.TypePoll),
			postEnvelope(t, sender, signaling.ClientPath, signaling.TypePoll),
		}
		if actual != step.expected {
			t.Errorf("delay %v: forwarded %v, expected %v", step.delay, actual, step.expected)
		}
	}
}

func TestOverloadRefusesHandshakesAndGivesConnectedClientAHint(t *testing.T) {
	site := newTestSite(t)
	delay := site.startDelayedFront(t)
	store := directory.NewStore(site.GetLink(), nil, nil)
	sender := transport.NewClient(store, transport.Options{})
	defer sender.Close()
	require.NoError(t, sender.Preconnect(t.Context(), time.Time{}))
	delay.Store(int64(100 * time.Millisecond))

	descriptor := nat.Descriptor{Ufrag: "abcdefgh", Password: strings.Repeat("p", 22), Fingerprint: [32]byte{1}}
	_, err := signaling.NewClient(sender, store).SendOffer(t.Context(), signaling.Offer{ID: signaling.NewOfferID(), Descriptor: descriptor})
	if refusal, isRefused := errors.AsType[*signaling.RefusedError](err); !isRefused || refusal.Reason != signaling.ReasonOverloaded || refusal.RetryAfter < minHintBound/2 {
		t.Errorf("got %v, expected an overload refusal with a hint", err)
	}
	dialer := tls.Dialer{Config: site.client.Transport.(*http.Transport).TLSClientConfig}
	if conn, err := dialer.DialContext(t.Context(), "tcp", site.settings.Listen); err == nil {
		_ = conn.Close()
		t.Error("a TLS handshake succeeded in overload")
	}
	delay.Store(0)
	conn, err := dialer.DialContext(t.Context(), "tcp", site.settings.Listen)
	require.NoError(t, err)
	_ = conn.Close()
}

func TestClientsCannotTakeRelaysRequestSlots(t *testing.T) {
	site := newTestSite(t)
	site.settings.MaxRequests = clientRequestDivisor
	var front *Front
	defer site.startFront(t, func(listening *Front) { front = listening })()
	sender := transport.NewClient(directory.NewStore(site.GetLink(), nil, nil), transport.Options{})
	defer sender.Close()
	go func() {
		_, _ = sender.Post(context.Background(), signaling.Request{Path: signaling.ClientPath, Body: []byte("hold")})
	}()
	for front.handler.clientRequests.count.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	if postEnvelope(t, sender, signaling.ClientPath, signaling.TypeOffer) || !postEnvelope(t, sender, signaling.RelayPath, signaling.TypePoll) {
		t.Error("expected the offer to be refused and the poll to be forwarded")
	}
}

func TestClientLosesKeepAliveWhenConnectionsRunShort(t *testing.T) {
	site := newTestSite(t)
	site.settings.MaxConnections = 1
	defer site.startFront(t)()
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: site.client.Transport.(*http.Transport).TLSClientConfig}}
	for _, path := range []string{signaling.RelayPath, signaling.ClientPath} {
		request, err := http.NewRequest(http.MethodPost, site.Spec.Fronts[0].URL+path, nil)
		require.NoError(t, err)
		request.Host = site.settings.BrokerHost
		response, err := client.Do(request)
		require.NoError(t, err)
		_, err = io.Copy(io.Discard, response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		if response.Close != (path == signaling.ClientPath) {
			t.Errorf("%s: Connection: close is %v", path, response.Close)
		}
	}
}

func TestLastingOverloadKeepsServingAndHintsFollowTheBacklog(t *testing.T) {
	// newAdmission scales its rates by GOMAXPROCS, which RunTest sets to 1.
	a := newAdmission(func() time.Duration { return time.Minute }, prometheus.NewRegistry())
	faketime.RunTest(t, func(t *testing.T) {
		var hint time.Duration
		for range 20 {
			if !a.hasCPUTime(classOffer) {
				t.Fatal("no offer was admitted after one second")
			}
			for a.hasCPUTime(classOffer) {
			}
			for range 3 * time.Second / a.retryInterval {
				hint = a.recordRefusal(classOffer)
			}
			time.Sleep(time.Second)
		}
		if hint < maxHintBound/2 || hint > maxHintBound {
			t.Errorf("hint after 20 s of overload is %v", hint)
		}
		if hint = a.recordRefusal(classResume); hint > minHintBound {
			t.Errorf("hint of a resume behind that backlog is %v", hint)
		}
		time.Sleep(time.Minute)
		if hint = a.recordRefusal(classPoll); hint < relayHintBound/2 {
			t.Errorf("hint of a poll is %v", hint)
		}
		if hint = a.recordRefusal(classOffer); hint > minHintBound+a.retryInterval {
			t.Errorf("hint at the start of the next overload is %v", hint)
		}
	})
}

// More runnable goroutines than cores must show as a delay. A slow host only adds to it.
func TestProbeDetectsRunQueue(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	probe := &delayProbe{startTime: time.Now()}
	goroutines.Go(func() { probe.measureDelays(ctx, func(time.Duration) {}) })
	for range 30 {
		goroutines.Go(func() {
			for ctx.Err() == nil {
			}
		})
	}
	for time.Duration(probe.lastDelay.Load()) <= classOffer.getMaxDelay() {
		if ctx.Err() != nil {
			t.Fatal("the probe measured no delay behind 30 runnable goroutines")
		}
		time.Sleep(time.Millisecond)
	}
}

func TestProbeCountsWorkButNoPause(t *testing.T) {
	const workTime = 100 * time.Millisecond
	faketime.RunTest(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		probe, turnCount := &delayProbe{startTime: time.Now()}, 0
		probe.measureDelays(ctx, func(time.Duration) {
			if turnCount++; turnCount == 1 {
				time.Sleep(time.Hour)
				return
			}
			if probe.getDelay() < time.Hour/2 || probe.getWorkTime() > time.Minute {
				t.Errorf("a pause of an hour gives a delay of %v and a work time of %v", probe.getDelay(), probe.getWorkTime())
			}
			for endTime := cputime.Read() + workTime; cputime.Read() < endTime; {
			}
			cancel()
		})
		if actual := time.Duration(probe.lastWorkTime.Load()); actual < workTime {
			t.Errorf("the work time is %v, expected at least %v", actual, workTime)
		}
	})
}

func TestDelayCountsInFullOnlyWhileTheFrontUsesItsCores(t *testing.T) {
	const hostDelay = 150 * time.Millisecond
	faketime.RunTest(t, func(t *testing.T) {
		probe := &delayProbe{startTime: time.Now()}
		probe.lastDelay.Store(int64(hostDelay))
		for utilization, expected := range map[float64]time.Duration{0.1: 0, lowUtilization: 0, highUtilization: hostDelay, 1: hostDelay} {
			if probe.tolerance.Store(int64(getTolerance(utilization))); probe.getDelay() != expected {
				t.Errorf("at a utilization of %g the delay is %v, expected %v", utilization, probe.getDelay(), expected)
			}
		}
		probe.tolerance.Store(int64(getTolerance(0)))
		if time.Sleep(time.Second); probe.getDelay() <= classRegistration.getMaxDelay() {
			t.Errorf("a front that has not run for 1 s has a delay of %v, expected it to shed", probe.getDelay())
		}
	})
}
