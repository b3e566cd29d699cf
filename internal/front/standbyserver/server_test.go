package standbyserver

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/front/budget"
	"pathfrost.org/pathfrost/internal/signaling/frontcheck"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
	"pathfrost.org/pathfrost/internal/transport/forward"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func requireDelays(t *testing.T, delays []time.Duration, count int, maxDelay time.Duration) {
	t.Helper()
	if len(delays) != count || slices.Max(delays) > maxDelay {
		t.Fatalf("%d packets have arrived within %v, expected %d within %v", len(delays), slices.Max(append(delays, 0)), count, maxDelay)
	}
}

func TestFirstDatagramsAndTheDirectoryTakeOneRoundTrip(t *testing.T) {
	runWithFront(t, func(t *testing.T, f *testFront) {
		client := f.openClient(standby.Request{AvoidedBridges: []string{"a"}})
		sendPackets(client, 1, 1100, 0)
		sendPackets(client, 1, 400, 0)
		time.Sleep(time.Second)
		requireDelays(t, client.getDelays(), 2, clientRoundTrip+10*time.Millisecond)
		client.mutex.Lock()
		defer client.mutex.Unlock()
		if client.directory != "directory" || len(f.bridgeB.channels) != 1 {
			t.Errorf("the client has the directory %q and bridge b has %d channels, expected one of each", client.directory, len(f.bridgeB.channels))
		}
	})
}

// Polls expire at random times, and the first packets wait longer while one is being replaced.
// So each case starts the audio at a known phase of the polls.
func TestIdleCarrierIsCheapAndNoDatagramWaitsARoundTrip(t *testing.T) {
	const minHoldDuration = 9 * time.Second
	for name, testCase := range map[string]struct {
		heldCount int
		maxDelay  time.Duration
	}{
		"two polls held":    {2, clientRoundTrip + 10*time.Millisecond},
		"one being renewed": {1, clientRoundTrip + clientRoundTrip/2},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFront(t, func(t *testing.T, f *testFront) {
				var heldCount, freshCount atomic.Int64
				client, owner := f.openEstablished(func(c *testClient) {
					c.proxy = func(ctx context.Context, body []byte, pass postFunc) ([]byte, error) {
						heldCount.Add(1)
						defer heldCount.Add(-1)
						freshCount.Add(1)
						endFreshness := sync.OnceFunc(func() { freshCount.Add(-1) })
						defer endFreshness()
						defer time.AfterFunc(minHoldDuration-time.Second, endFreshness).Stop()
						return pass(ctx, body)
					}
				})
				client.requireError(5*time.Minute, nil)
				if count := client.requestCount.Load(); count > 70 {
					t.Errorf("an idle carrier has sent %d requests in 5 minutes", count)
				}
				require.WaitUntil(t, time.Hour, "no held poll is about to expire", func() bool {
					return heldCount.Load() == int64(testCase.heldCount) && freshCount.Load() == int64(testCase.heldCount)
				})
				client.requestCount.Store(0)
				sendPackets(owner, 500, 200, 20*time.Millisecond)
				time.Sleep(time.Second)
				delays := client.getDelays()
				requireDelays(t, delays, 500, testCase.maxDelay)
				requireDelays(t, delays[100:], 400, clientRoundTrip*3/4)
				if count := client.requestCount.Load(); count > 200 {
					t.Errorf("10 s of audio have taken %d requests", count)
				}
			})
		})
	}
}

func TestProxyThatCutsRepeatsAndReordersLosesNoDatagram(t *testing.T) {
	runWithFront(t, func(t *testing.T, f *testFront) {
		var mutex sync.Mutex
		random, errCut := rand.New(rand.NewPCG(1, 0)), errors.New("status 502")
		client, _ := f.openEstablished(func(c *testClient) {
			c.proxy = func(ctx context.Context, body []byte, pass postFunc) ([]byte, error) {
				mutex.Lock()
				fault, delay := random.IntN(30), time.Duration(random.IntN(50))*time.Millisecond
				mutex.Unlock()
				time.Sleep(delay)
				switch fault {
				case 0:
					return nil, errCut
				case 1:
					go func() { _, _ = pass(f.ctx, body) }()
					return nil, errCut
				case 2:
					_, _ = pass(ctx, body)
					return nil, errCut
				case 3:
					go func() { _, _ = pass(f.ctx, body) }()
				}
				return pass(ctx, body)
			}
		})
		sendPackets(client, 2000, 200, 20*time.Millisecond)
		client.requireError(time.Minute, nil)
		// A request whose response was empty passes its datagrams again.
		if count := len(client.getDelays()); count < 2000 || count > 2200 {
			t.Errorf("%d of 2000 packets have returned", count)
		}
	})
}

func TestFrontThatStopsRespondingIsLeft(t *testing.T) {
	runWithFront(t, func(t *testing.T, f *testFront) {
		var isPaused, isKilled atomic.Bool
		addFaults := func(c *testClient) {
			c.proxy = func(ctx context.Context, body []byte, pass postFunc) ([]byte, error) {
				reply, err := pass(ctx, body)
				if isKilled.Load() {
					return nil, io.EOF
				} else if isPaused.Load() {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				return reply, err
			}
		}
		busy, _ := f.openEstablished(addFaults)
		idle, _ := f.openEstablished(addFaults)
		time.Sleep(time.Second)
		isPaused.Store(true)
		sendPackets(busy, 1, 200, 0)
		busy.requireError(2*time.Second, nil)
		busy.requireError(time.Second, standby.ErrFrontFailed)
		idle.requireError(16*time.Second, standby.ErrFrontFailed)
		isKilled.Store(true)
		f.openClient(standby.Request{}, addFaults).requireError(3*time.Second, standby.ErrFrontFailed)
	})
}

func TestSilentBridgeIsReportedUntilItResumes(t *testing.T) {
	runWithFront(t, func(t *testing.T, f *testFront) {
		changes := make(chan struct{}, 10)
		client := f.openClient(standby.Request{Owner: "a", OnChange: func() { changes <- struct{}{} }})
		sendPackets(client, 1, 200, time.Second)
		for _, isFrozen := range []bool{true, false} {
			f.bridgeA.isFrozen.Store(isFrozen)
			startTime := time.Now()
			<-changes
			if delay := time.Since(startTime); client.IsBridgeSilent() != isFrozen || delay > minSilence+clientRoundTrip/2+50*time.Millisecond {
				t.Fatalf("IsBridgeSilent is %v after %v, expected %v", client.IsBridgeSilent(), delay, isFrozen)
			}
			time.Sleep(reconnectInterval)
			for range 10 {
				f.openClient(standby.Request{AvoidedBridges: []string{"b"}})
			}
			client.requireError(10*time.Second, nil)
		}
		f.openClient(standby.Request{AvoidedBridges: []string{"b"}}).requireError(time.Second, nil)
		if count := len(f.bridgeB.channels); count != 10 {
			t.Errorf("bridge b has %d new sessions, expected the 10 that were opened while bridge a was silent", count)
		}
	})
}

func TestClientOfASilentBridgeSpacesItsRequests(t *testing.T) {
	runWithFront(t, func(t *testing.T, f *testFront) {
		client, _ := f.openEstablished()
		f.bridgeA.isFrozen.Store(true)
		sendPackets(client, 50, 100, 100*time.Millisecond)
		client.requestCount.Store(0)
		sendPackets(client, 100, 100, 100*time.Millisecond)
		if count := client.requestCount.Load(); count > 12 {
			t.Errorf("100 packets in 10 s took %d requests, expected at most 12", count)
		}
	})
}

func TestDistantOrSlowBridgeIsNotSilent(t *testing.T) {
	runWithFront(t, func(t *testing.T, f *testFront) {
		var changeCount atomic.Int64
		client := f.openClient(standby.Request{Owner: "a", OnChange: func() { changeCount.Add(1) }})
		sendPackets(client, 1, 200, time.Second)
		// The first gap is TCP's repair of a loss, at a round trip of 250 ms.
		for _, gap := range []int64{500, 700, 0, 1000, 1500} {
			f.bridgeA.writeDelay.Store(gap * int64(time.Millisecond))
			time.Sleep(5 * time.Second)
		}
		if count := changeCount.Load(); count != 0 {
			t.Errorf("the bridge's silence has changed %d times", count)
		}
	}, func(_ *Options, f *testFront) { f.bridgeA.handshakeDuration.Store(int64(500 * time.Millisecond)) })
}

func TestOnlyABridgeThatTakesNoNewLinkIsUnreachable(t *testing.T) {
	runWithFront(t, func(t *testing.T, f *testFront) {
		client, _ := f.openEstablished()
		time.Sleep(time.Second)
		f.bridgeA.closeLinks()
		client.requireError(time.Second, standby.ErrCarrierLost)

		client, _ = f.openEstablished()
		time.Sleep(time.Second)
		f.bridgeA.isKilled.Store(true)
		f.bridgeA.closeLinks()
		client.requireError(clientRoundTrip/2+50*time.Millisecond, standby.ErrBridgeUnreachable)
		f.openClient(standby.Request{Owner: "a"}).requireError(time.Second, standby.ErrBridgeUnreachable)
		f.openClient(standby.Request{Owner: "unlisted"}).requireError(time.Second, standby.ErrBridgeUnreachable)
	})
}

func TestBridgeWithoutAStandbyIsNotReportedAsUnreachable(t *testing.T) {
	runWithFront(t, func(t *testing.T, f *testFront) {
		f.openClient(standby.Request{Owner: "a"}).requireRefusal(time.Second)
		f.openClient(standby.Request{AvoidedBridges: []string{"b"}}).requireError(time.Second, nil)
	}, func(_ *Options, f *testFront) { f.bridgeA.lacksStandby.Store(true) })
}

func TestFrontThatHearsNoBridgeBlamesNone(t *testing.T) {
	runWithFront(t, func(t *testing.T, f *testFront) {
		client, _ := f.openEstablished()
		time.Sleep(time.Second)
		f.bridgeA.isFrozen.Store(true)
		time.Sleep(90 * time.Millisecond)
		f.bridgeB.isFrozen.Store(true)
		client.requireRefusal(isolationTimeout + time.Second)
		if client.IsBridgeSilent() {
			t.Error("the bridge was reported as silent")
		}
		f.openClient(standby.Request{}).requireRefusal(time.Second)
	})
}

func TestFrontWhoseBridgesAreAllSlowKeepsItsCarriersThroughALoss(t *testing.T) {
	const roundTrip = 4 * time.Second
	runWithFront(t, func(_ *testing.T, f *testFront) {
		client, _ := f.openEstablished()
		f.bridgeA.isFrozen.Store(true)
		f.bridgeB.isFrozen.Store(true)
		client.requireError(3*roundTrip, nil)
		client.requireRefusal(roundTrip + time.Second)
	}, func(options *Options, _ *testFront) {
		options.GetLinkRoundTrip = func(net.Conn) time.Duration { return roundTrip }
	})
}

func TestCarrierWithoutProofOrRequestsEnds(t *testing.T) {
	runWithFront(t, func(t *testing.T, f *testFront) {
		var isGone atomic.Bool
		f.openEstablished(func(c *testClient) {
			c.proxy = func(ctx context.Context, body []byte, pass postFunc) ([]byte, error) {
				if isGone.Swap(true) {
					return nil, io.EOF
				}
				return pass(ctx, body)
			}
		})
		f.openClient(standby.Request{Owner: "a"}).requireError(proofTimeout+time.Second, standby.ErrCarrierLost)
		time.Sleep(standby.MaxHoldDuration + idleTimeout)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if len(f.carriers) != 0 || f.openCount != 0 || f.queuedSize != 0 {
			t.Errorf("%d carriers, %d open ones and %d bytes are left", len(f.carriers), f.openCount, f.queuedSize)
		}
	})
}

func TestLastDatagramsOfEachEndArrive(t *testing.T) {
	runWithFront(t, func(t *testing.T, f *testFront) {
		client, owner := f.openEstablished()
		sendPackets(client, 1, 200, time.Second)
		owner.Close(newPacket(50)[0])
		client.requireError(time.Second, io.EOF)
		if size := client.getReceivedBytes(); size != 250 {
			t.Errorf("the client has received %d bytes, expected a packet and the close signal", size)
		}

		client, _ = f.openEstablished()
		time.Sleep(time.Second)
		usedBytes := f.GetStatus().UsedBytes
		sendPackets(client, 3, 1000, 0)
		require.NoError(t, client.Close())
		time.Sleep(time.Second)
		if status := f.GetStatus(); status.CarrierCount != 0 || status.UsedBytes < usedBytes+3000 {
			t.Errorf("after Close the front has %+v, expected no carrier and 3,000 more bytes than %d", status, usedBytes)
		}
	})
}

func TestRequestWithoutTheLinkIsNotRecognized(t *testing.T) {
	runWithFront(t, func(t *testing.T, f *testFront) {
		for _, body := range [][]byte{nil, []byte("name=value"), standby.RequestMessage{Opening: &standby.Opening{}}.Marshal(), standby.RequestMessage{}.Marshal()} {
			if _, err := f.HandleRequest(t.Context(), body, netip.IPv6Loopback()); !errors.Is(err, ErrNotStandby) {
				t.Errorf("body %q has error %v, expected %v", body, err, ErrNotStandby)
			}
		}
	})
}

func TestMassLossBeyondTheRateKeepsChatsFast(t *testing.T) {
	const maxMbit, duration = 8, 10 * time.Second
	runWithFront(t, func(t *testing.T, f *testFront) {
		var downloads []*testClient
		var owners []*forward.Channel
		for range 40 {
			client, owner := f.openEstablished()
			downloads, owners = append(downloads, client), append(owners, owner)
		}
		// The chat opens last, so that none of its held requests expires just before a message.
		chat, chatOwner := f.openEstablished()
		for _, owner := range owners {
			go sendPackets(owner, 1000, 1100, duration/1000)
		}
		time.Sleep(duration / 2)
		newcomer := f.openClient(standby.Request{})
		sendPackets(chatOwner, 10, 300, duration/20)
		newcomer.requireRefusal(0)
		requireDelays(t, chat.getDelays(), 10, clientRoundTrip/2+10*time.Millisecond)
		budgetBytes := maxMbit * bytesPerMegabit * duration.Seconds()
		if used := float64(f.GetStatus().UsedBytes); used > 1.2*budgetBytes {
			t.Errorf("%.0f bytes have passed, expected about %.0f", used, budgetBytes)
		}
		for _, client := range downloads {
			if share := float64(client.getReceivedBytes()) / (budgetBytes / 40); share < 0.6 || client.Err() != nil {
				t.Errorf("a download has %.2f of its share, and error %v", share, client.Err())
			}
		}
	}, func(options *Options, _ *testFront) { options.MaxMbit = maxMbit })
}

func TestSpentVolumeClosesTheStandbyAcrossARestart(t *testing.T) {
	stateDirectory := t.TempDir()
	setVolume := func(options *Options, _ *testFront) {
		options.MonthlyGB, options.StateDirectory = 0.001, stateDirectory
	}
	runWithFront(t, func(t *testing.T, f *testFront) {
		client, owner := f.openEstablished()
		sendPackets(owner, 800, 1100, 10*time.Millisecond)
		f.openClient(standby.Request{}).requireRefusal(time.Second)
		client.requireError(0, nil)
		sendPackets(owner, 2000, 1100, 10*time.Millisecond)
		client.requireRefusal(0)
		f.stop()

		restarted := newTestFront(t, setVolume)
		restarted.openClient(standby.Request{Owner: "a"}).requireRefusal(time.Second)
		restarted.stop()
		require.NoError(t, os.WriteFile(filepath.Join(stateDirectory, usageFileName), []byte("2000-01 12"), 0o600))
		if state := newTestFront(t, setVolume).GetStatus().State; state != frontcheck.StandbyReserve {
			t.Errorf("with a truncated file the state is %q, expected %q", state, frontcheck.StandbyReserve)
		}
	}, setVolume)
}

func TestShortBudgetEndsOnlyTheCarriersOfSessionsWithARelay(t *testing.T) {
	runWithFront(t, func(t *testing.T, f *testFront) {
		withRelay := standby.Request{Owner: "b", HasRelay: func() bool { return true }}
		precaution := f.openClient(withRelay)
		sendPackets(precaution, 1, 200, 0)
		precaution.requireError(time.Minute, nil)
		needed, owner := f.openEstablished()
		sendPackets(owner, 700, 1100, 10*time.Millisecond)
		needed.requireError(standby.MaxHoldDuration, nil)
		for _, client := range []*testClient{precaution, f.openClient(withRelay)} {
			client.requireRefusal(time.Second)
			if refused, _ := errors.AsType[*standby.RefusedError](client.Err()); !refused.IsOnlyWithRelay {
				t.Errorf("%v applies without a relay too", refused)
			}
		}
		f.openClient(standby.Request{Owner: "b", HasRelay: func() bool { return false }}).requireError(time.Second, nil)
	}, func(options *Options, _ *testFront) { options.MonthlyGB = 0.001 })
}

func TestShortVolumeAsksTheBusierPrecautionsForASpare(t *testing.T) {
	runWithFront(t, func(t *testing.T, f *testFront) {
		precaution := f.openClient(standby.Request{Owner: "b", HasRelay: func() bool { return true }})
		sendPackets(precaution, 1, 40, time.Second)
		if precaution.NeedsSpare(1e9) {
			t.Error("a front with its whole volume asks for a spare")
		}
		_, owner := f.openEstablished()
		sendPackets(owner, 16_000, 1100, 5*time.Millisecond) // This is over a quarter of the least burst of volume.
		sendPackets(precaution, 1, 40, time.Second)
		if !precaution.NeedsSpare(30_000) || precaution.NeedsSpare(100) || precaution.Err() != nil {
			t.Errorf("a video and a chat need a spare: %t and %t, with error %v; expected only the video, and no error", precaution.NeedsSpare(30_000), precaution.NeedsSpare(100), precaution.Err())
		}
	}, func(options *Options, _ *testFront) { options.MonthlyGB = 1 })
}

func TestFrontShortOfCPUSpacesBusyCarriersAndRefusesOnlyNewcomers(t *testing.T) {
	// Each request takes CPU time, and the front is short of it beyond maxRequestRate.
	const maxRequestRate, carrierCount = 100, 20
	runWithFront(t, func(t *testing.T, f *testFront) {
		var busy []*testClient
		for range carrierCount {
			client, _ := f.openEstablished()
			busy = append(busy, client)
			go sendPackets(client, 1500, 100, 20*time.Millisecond)
		}
		chat, chatOwner := f.openEstablished()
		time.Sleep(5 * time.Second)
		for _, client := range busy {
			client.requestCount.Store(0)
		}
		sendPackets(chatOwner, 5, 300, 2*time.Second)
		requireDelays(t, chat.getDelays(), 5, clientRoundTrip/2+10*time.Millisecond)
		requestCount := int64(0)
		for _, client := range busy {
			requestCount += client.requestCount.Load()
		}
		if rate := requestCount / 10; rate > maxRequestRate*5/4 || rate < maxRequestRate/2 {
			t.Errorf("busy carriers send %d requests a second, expected about %d", rate, maxRequestRate)
		}
		f.openClient(standby.Request{}).requireRefusal(time.Second)
		f.openClient(standby.Request{Owner: "b", HasRelay: func() bool { return true }}).requireError(time.Second, nil)
		f.openClient(standby.Request{Owner: "b"}).requireError(time.Second, nil)
		time.Sleep(20 * time.Second)
		for _, client := range busy {
			requireDelays(t, client.getDelays(), 1500, clientRoundTrip+2*standby.MaxSpacing)
		}
		f.openClient(standby.Request{}).requireError(time.Second, nil)
	}, func(options *Options, f *testFront) {
		options.GetSchedulingDelay = func() time.Duration {
			return time.Duration(float64(maxSchedulingDelay) * f.throttle.requestRate / maxRequestRate)
		}
	})
}

func TestLongestSpacingDoesNotDelayAChat(t *testing.T) {
	runWithFront(t, func(t *testing.T, f *testFront) {
		chat, _ := f.openEstablished()
		time.Sleep(15 * time.Second)
		for range 3 {
			sendPackets(chat, 3, 300, 100*time.Millisecond) // These are a message, its copy and a probe.
			time.Sleep(5 * time.Second)
		}
		requireDelays(t, chat.getDelays(), 9, clientRoundTrip+clientRoundTrip/4)
		f.openClient(standby.Request{}).requireRefusal(time.Second)
	}, func(options *Options, _ *testFront) {
		options.GetSchedulingDelay, options.FreeRequestRate = func() time.Duration { return time.Second }, -1
	})
}

func TestDelayFromAnotherCauseDoesNotSlowAQuietStandby(t *testing.T) {
	var quiet throttle
	for range 1000 {
		quiet.requestCount = 4
		if quiet.observeTick(time.Second, 250); quiet.spacing != 0 {
			t.Fatalf("at 200 requests a second the spacing is %v", quiet.spacing)
		}
	}
}

func TestPrecautionAtADirectFrontSendsOnlyItsProbes(t *testing.T) {
	runWithFront(t, func(t *testing.T, f *testFront) {
		client := f.openClient(standby.Request{Owner: "a", HasRelay: func() bool { return true }})
		sendPackets(client, 2, 40, 30*time.Second)
		client.requestCount.Store(0)
		sendPackets(client, 20, 40, 30*time.Second)
		if count := client.requestCount.Load(); count != 20 || client.Err() != nil {
			t.Errorf("20 probes have taken %d requests, and the carrier has error %v", count, client.Err())
		}
		client.requireError(5*standby.LongHoldDuration, nil)
	}, func(options *Options, _ *testFront) { options.AcceptsPings = true })
}

func TestDataButNoIdleProbeIsFollowedByATailProbe(t *testing.T) {
	runWithFront(t, func(t *testing.T, f *testFront) {
		client, owner := f.openEstablished()
		sendPackets(client, 3, 40, 30*time.Second)
		if count := f.tailProbeCount.Load(); count != 0 {
			t.Errorf("an idle carrier got %d tail probes, expected 0", count)
		}
		sendPackets(owner, 125, 1000, 20*time.Millisecond)
		if count := f.tailProbeCount.Load(); count != 3 {
			t.Errorf("2.5 s of data got %d tail probes, expected 3", count)
		}
	}, func(options *Options, _ *testFront) { options.AcceptsPings = true })
}

func TestStandbyOutlastsItsBrokers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isDown atomic.Bool
		f := newTestFront(t, func(options *Options, _ *testFront) {
			fetchGrant := options.FetchGrant
			options.FetchGrant = func(ctx context.Context, body []byte) ([]byte, error) {
				if isDown.Load() {
					return nil, io.EOF
				}
				return fetchGrant(ctx, body)
			}
		})
		isDown.Store(true)
		time.Sleep(2 * versionTimeout)
		client := f.openClient(standby.Request{})
		sendPackets(client, 1, 200, time.Second)
		requireDelays(t, client.getDelays(), 1, time.Second)
	})
}

func FuzzParseUsage(f *testing.F) {
	f.Add([]byte("2027-01 5000\n"))
	f.Add([]byte("2022-03 0\n2027-01 5000\n"))
	f.Fuzz(func(t *testing.T, content []byte) {
		isNegative := func(usage budget.Usage) bool { return usage.ByteCount < 0 }
		if usages, err := parseUsages(content); err == nil && (slices.ContainsFunc(usages, isNegative) || string(formatUsages(usages)) != string(content)) {
			t.Fatalf("%q was parsed as %+v", content, usages)
		}
	})
}

func TestRefusedNewcomerStaysAwayAsLongAsItsOffer(t *testing.T) {
	const delay = 8 * time.Minute
	runWithFront(t, func(t *testing.T, f *testFront) {
		for owner, isLong := range map[string]bool{"": true, "a": false} {
			client := f.openClient(standby.Request{Owner: owner})
			client.requireRefusal(time.Second)
			if refused, _ := errors.AsType[*standby.RefusedError](client.Err()); (refused.RetryAfter == delay) != isLong {
				t.Errorf("with owner %q the hint is %v, expected %v only for a new session", owner, refused.RetryAfter, delay)
			}
		}
	}, func(options *Options, _ *testFront) {
		options.HasCapacity, options.GetNewcomerDelay = func(bool) bool { return false }, func() time.Duration { return delay }
	})
}

func TestNewSessionGetsItsPreferredBridge(t *testing.T) {
	runWithFront(t, func(t *testing.T, f *testFront) {
		for range 10 {
			f.openClient(standby.Request{PreferredBridge: "b"}).requireError(time.Second, nil)
		}
		if count := len(f.bridgeB.channels); count != 10 {
			t.Errorf("bridge b has %d channels, expected 10", count)
		}
		f.openClient(standby.Request{PreferredBridge: "unlisted"}).requireError(time.Second, nil)
	})
}

func TestUsersOfALostBridgeAreNotRefusedAsNewcomers(t *testing.T) {
	for name, loseBridge := range map[string]func(*testBridge){
		"frozen": func(b *testBridge) { b.isFrozen.Store(true) },
		"killed": func(b *testBridge) { b.isKilled.Store(true); b.closeLinks() },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFront(t, func(_ *testing.T, f *testFront) {
				displaced, _ := f.openEstablished()
				openNewSession := func() *testClient {
					return f.openClient(standby.Request{}, func(c *testClient) { c.source = displaced.source })
				}
				openNewSession().requireRefusal(time.Second)
				loseBridge(f.bridgeA)
				f.openClient(standby.Request{}).requireRefusal(time.Second)
				openNewSession().requireError(time.Second, nil)
				openNewSession().requireRefusal(time.Second)
			}, func(options *Options, _ *testFront) {
				options.HasCapacity = func(isNewcomer bool) bool { return !isNewcomer }
			})
		})
	}
}

func TestUserOfALostBridgeNeedsNoHeldStandbyForAReplacement(t *testing.T) {
	runWithFront(t, func(_ *testing.T, f *testFront) {
		displaced := standby.Request{AvoidedBridges: []string{"a"}}
		f.openClient(displaced).requireRefusal(time.Second)
		f.bridgeA.isFrozen.Store(true)
		for _, other := range []string{"b", "unlisted"} {
			f.openClient(standby.Request{AvoidedBridges: []string{other}}).requireRefusal(time.Second)
		}
		f.openClient(displaced).requireError(time.Second, nil)
	}, func(options *Options, _ *testFront) {
		options.HasCapacity = func(isNewcomer bool) bool { return !isNewcomer }
	})
}

func TestOverloadedBridgeTakesOnlyTheUsersOfALostOne(t *testing.T) {
	runWithFront(t, func(t *testing.T, f *testFront) {
		f.bridgeA.isFrozen.Store(true)
		f.bridgeB.isOverloaded.Store(true)
		time.Sleep(time.Second)
		f.openClient(standby.Request{}).requireRefusal(time.Second)
		f.openClient(standby.Request{AvoidedBridges: []string{"a"}}).requireError(time.Second, nil)
		if count := len(f.bridgeB.channels); count != 1 {
			t.Errorf("bridge b has %d channels, expected 1", count)
		}
	})
}

func TestFastDownloadMovesToAnIdleCarrierWithoutLoss(t *testing.T) {
	const packetSize, interval, packetCount = 1100, 4 * time.Millisecond, 750
	runWithFront(t, func(t *testing.T, f *testFront) {
		client := f.openClient(standby.Request{Owner: "a", HasRelay: func() bool { return true }})
		owner := <-f.bridgeA.channels
		carrier.WriteHopSignal(owner, carrier.SignalEstablished)
		client.requireError(5*time.Second, nil)
		client.SetReceiveRate(packetSize / interval.Seconds())
		time.Sleep(time.Second)
		go sendPackets(owner, packetCount, packetSize, interval)
		time.Sleep(clientRoundTrip * 3 / 2)
		if size := client.getReceivedBytes(); size <= 2*standby.MaxResponseBatchSize {
			t.Errorf("the first round trip has carried %d bytes, expected more than the %d of an idle carrier", size, 2*standby.MaxResponseBatchSize)
		}
		time.Sleep(5 * time.Second)
		requireDelays(t, client.getDelays(), packetCount, 2*clientRoundTrip)
	})
}

func TestSaturatedFrontRefusesToStartACarrierAndKeepsThoseInUse(t *testing.T) {
	var delay atomic.Int64
	runWithFront(t, func(t *testing.T, f *testFront) {
		var hasLostRelay [2]atomic.Bool
		var held [2]*testClient
		for index := range held {
			held[index] = f.openClient(standby.Request{Owner: "a", HasRelay: func() bool { return !hasLostRelay[index].Load() }})
			carrier.WriteHopSignal(<-f.bridgeA.channels, carrier.SignalEstablished)
		}
		delay.Store(int64(maxStartDelay))
		time.Sleep(3 * time.Second)
		hasLostRelay[0].Store(true)
		sendPackets(held[0], 1, 300, time.Second)

		delay.Store(int64(maxStartDelay + 1))
		sendPackets(held[1], 1, 40, time.Second)
		held[1].requireError(0, nil)
		hasLostRelay[1].Store(true)
		sendPackets(held[1], 1, 300, 0)
		held[1].requireRefusal(clientRoundTrip + 10*time.Millisecond)
		if refused, _ := errors.AsType[*standby.RefusedError](held[1].Err()); refused.RetryAfter < retrySpacingFactor*standby.MaxSpacing/2 {
			t.Errorf("the hint is %v, expected %d times the spacing, within a half", refused.RetryAfter, retrySpacingFactor)
		}
		sendPackets(held[0], 1, 300, time.Second)
		requireDelays(t, held[0].getDelays(), 2, time.Second)
	}, func(options *Options, _ *testFront) {
		options.GetSchedulingDelay, options.FreeRequestRate = func() time.Duration { return time.Duration(delay.Load()) }, -1
	})
}

func TestPausedFrontStartsAHeldCarrier(t *testing.T) {
	runWithFront(t, func(t *testing.T, f *testFront) {
		var hasLostRelay atomic.Bool
		client := f.openClient(standby.Request{Owner: "a", HasRelay: func() bool { return !hasLostRelay.Load() }})
		carrier.WriteHopSignal(<-f.bridgeA.channels, carrier.SignalEstablished)
		time.Sleep(3 * time.Second)
		hasLostRelay.Store(true)
		sendPackets(client, 1, 300, time.Second)
		client.requireError(0, nil)
		requireDelays(t, client.getDelays(), 1, time.Second)
	}, func(options *Options, _ *testFront) {
		options.GetSchedulingDelay, options.FreeRequestRate = func() time.Duration { return time.Second }, -1
		options.GetWorkTime = func() time.Duration { return maxStartDelay }
	})
}
