package queue

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/front/upstream"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/queuestatus"
	"pathfrost.org/pathfrost/internal/transport/carrier/carriertest"
	"pathfrost.org/pathfrost/test/testutil/faketime"
)

const (
	// The model's brokers give admissionRate slots a second to their earliest waiters.
	admissionRate = 4
	horizonCount  = 8 * admissionRate
)

var errReachedBroker = errors.New("the offer has reached a broker")

// modelCluster is brokers with a full pool, behind several fronts.
type modelCluster struct {
	fronts []*Queue
	key    signaling.QueueKey

	mutex sync.Mutex
	// waiters is sorted by listedTime.
	waiters        []*modelClient
	reports        map[uint64]uint32
	isDown         bool
	idleSlotCount  int
	idleGroups     signaling.GroupSet
	forgedFrontSet map[int]bool
}

type modelClient struct {
	*signaling.Client
	cluster    *modelCluster
	address    netip.Addr
	frontIndex int
	offerCount int
	// listedTime is the arrival time that the brokers believe.
	arrivalTime, listedTime, admissionTime time.Time
	firstRefusal                           signaling.Refusal
}

func startCluster(t *testing.T, frontCount int) *modelCluster {
	c := &modelCluster{key: signaling.QueueKey{1}, reports: map[uint64]uint32{}, forgedFrontSet: map[int]bool{}}
	for index := range frontCount {
		front := New()
		front.random = rand.New(rand.NewPCG(1, uint64(index)))
		c.fronts = append(c.fronts, front)
		go front.Run(t.Context(), c)
	}
	go func() {
		for ticks := time.Tick(time.Second / admissionRate); t.Context().Err() == nil; {
			select {
			case <-ticks:
				c.admitWaiter()
			case <-t.Context().Done():
			}
		}
	}()
	return c
}

func (c *modelCluster) admitWaiter() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.waiters) == 0 {
		c.idleSlotCount++
		return
	}
	c.waiters[0].admissionTime, c.waiters = time.Now(), c.waiters[1:]
}

func (c *modelCluster) listWaiter(client *modelClient, listedTime time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(c.waiters, listedTime, func(other *modelClient, target time.Time) int { return other.listedTime.Compare(target) })
	client.listedTime, c.waiters = listedTime, slices.Insert(c.waiters, index, client)
}

// Send implements Sender.
func (c *modelCluster) Send(_ context.Context, request upstream.Request) (*upstream.Response, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isDown {
		return nil, upstream.ErrUnavailable
	}
	report, _ := queuestatus.ParseReport(request.Body)
	c.reports[report.FrontID] = report.DeferredCount
	status := queuestatus.Status{Key: c.key, WaiterCount: uint32(len(c.waiters)), HorizonCount: horizonCount, AdmissionRate: admissionRate, HintRate: admissionRate, IdleGroups: c.idleGroups}
	if len(c.waiters) > horizonCount {
		status.HorizonAge = time.Since(c.waiters[horizonCount].listedTime)
	}
	for _, count := range c.reports {
		status.DeferredCount += count
	}
	return &upstream.Response{StatusCode: http.StatusOK, Body: status.Marshal()}, nil
}

// plainSender saves the key exchange, since no offer is opened.
type plainSender struct{}

func (plainSender) Seal(_, plaintext []byte) ([]byte, error)    { return plaintext, nil }
func (plainSender) Export(_ string, length int) ([]byte, error) { return make([]byte, length), nil }

func (c *modelCluster) newClient(index int) *modelClient {
	client := &modelClient{cluster: c, address: netip.AddrFrom4([4]byte{11, byte(index >> 8), byte(index), 1}), frontIndex: index, arrivalTime: time.Now()}
	client.Client = signaling.NewClient(client, directory.NewStore(&directory.Link{Bootstrap: &directory.Directory{}}, nil, nil))
	client.SetEncapsulator(func([32]byte) ([]byte, signaling.Sender, error) { return make([]byte, 32), plainSender{}, nil })
	return client
}

// Post implements signaling.Transport.
func (m *modelClient) Post(_ context.Context, request signaling.Request) (signaling.PostResult, error) {
	c, frontIndex := m.cluster, m.frontIndex%len(m.cluster.fronts)
	envelope, _ := signaling.ParseEnvelope(request.Body)
	reply := c.fronts[frontIndex].DeferOffer(&envelope, m.address)
	if c.forgedFrontSet[frontIndex] {
		reply = envelope.MakeDeferral(signaling.Refusal{Reason: signaling.ReasonOverloaded, RetryAfter: time.Hour, ExpectedWait: time.Hour}, new(signaling.QueueKey).IssueTicket(time.Now()))
	}
	if reply != nil {
		err := request.Validate(reply)
		if errors.Is(err, signaling.ErrSuspectFront) {
			m.frontIndex++
		}
		return signaling.PostResult{CopyCount: 1}, err
	}
	if m.listedTime.IsZero() {
		ticket, found := c.key.FindTicket(&envelope, time.Now())
		if !found {
			ticket.ArrivalTime = time.Now()
		}
		c.listWaiter(m, ticket.ArrivalTime)
	}
	return signaling.PostResult{}, errReachedBroker
}

// sendOffer returns the front's refusal, or nil if a broker got the offer.
func (m *modelClient) sendOffer(ctx context.Context, kind signaling.Kind) *signaling.RefusedError {
	m.offerCount++
	_, err := m.SendOffer(ctx, signaling.Offer{Kind: kind, Descriptor: carriertest.NewDescriptor()})
	refusal, _ := errors.AsType[*signaling.RefusedError](err)
	return refusal
}

func (m *modelClient) waitForBroker(ctx context.Context) {
	for refusal := m.sendOffer(ctx, signaling.KindNew); refusal != nil; refusal = m.sendOffer(ctx, signaling.KindNew) {
		if m.offerCount == 1 {
			m.firstRefusal = signaling.Refusal(*refusal)
		}
		time.Sleep(refusal.RetryAfter)
	}
}

// addOldClients lists clients that fronts never defer.
func (c *modelCluster) addOldClients(count int) {
	for range count {
		c.listWaiter(&modelClient{}, time.Now())
	}
	time.Sleep(2 * statusInterval)
}

func TestSurgeIsServedInOrderWithFewOffersAndNoIdleSlot(t *testing.T) {
	const clientCount, arrivalInterval = 3000, 20 * time.Millisecond
	// Clients of one bucket tie, and a front's status is up to statusInterval old.
	const maxInversion = 2 * time.Second
	for name, shares := range map[string]struct{ leaving, old float64 }{"all stay": {}, "a third leave": {leaving: 0.33}, "half are old": {old: 0.5}} {
		t.Run(name, func(t *testing.T) {
			faketime.RunTest(t, func(t *testing.T) {
				cluster, random := startCluster(t, 3), rand.New(rand.NewPCG(1, 2))
				var running sync.WaitGroup
				var clients []*modelClient
				for index := range clientCount {
					time.Sleep(arrivalInterval)
					switch client, draw := cluster.newClient(index), random.Float64(); {
					case draw < shares.leaving:
						_ = client.sendOffer(t.Context(), signaling.KindNew)
					case draw < shares.old:
						cluster.listWaiter(client, time.Now())
					default:
						clients = append(clients, client)
						running.Go(func() { client.waitForBroker(t.Context()) })
					}
				}
				running.Wait()
				cluster.mutex.Lock()
				idleSlotCount := cluster.idleSlotCount
				cluster.mutex.Unlock()
				time.Sleep(time.Hour)
				cluster.mutex.Lock()
				defer cluster.mutex.Unlock()
				offerCount, overtakingCount, earlierIndex, earlierAdmission := 0, 0, 0, time.Time{}
				for _, client := range clients {
					for ; client.arrivalTime.Sub(clients[earlierIndex].arrivalTime) > maxInversion; earlierIndex++ {
						if admission := clients[earlierIndex].admissionTime; admission.After(earlierAdmission) {
							earlierAdmission = admission
						}
					}
					if client.admissionTime.Before(earlierAdmission) {
						overtakingCount++
					}
					offerCount += client.offerCount
				}
				last := clients[len(clients)-1]
				waitRatio, offersPerClient := last.firstRefusal.ExpectedWait.Seconds()/last.admissionTime.Sub(last.arrivalTime).Seconds(), float64(offerCount)/float64(len(clients))
				t.Logf("%.1f offers for each client in up to %v; the last was told %.2f times its wait", offersPerClient, last.admissionTime.Sub(last.arrivalTime), waitRatio)
				if overtakingCount > 0 || idleSlotCount > 0 || offersPerClient > 7 || waitRatio < 0.9 || waitRatio*(1-shares.leaving) > 1.1 {
					t.Errorf("%d clients overtook an earlier one and %d slots were idle; expected none, at most 7 offers and the true wait", overtakingCount, idleSlotCount)
				}
			})
		})
	}
}

func TestOnlyNewSessionsBeyondACurrentHorizonAreDeferred(t *testing.T) {
	faketime.RunTest(t, func(t *testing.T) {
		cluster := startCluster(t, 1)
		expectDeferral := func(name string, kind signaling.Kind, expected bool) {
			isDeferred, delay := cluster.newClient(0).sendOffer(t.Context(), kind) != nil, cluster.fronts[0].GetNewcomerDelay()
			if isDeferred != expected || kind == signaling.KindNew && (delay > 0) != expected {
				t.Errorf("%s: deferred is %v and the standby's delay %v, expected %v", name, isDeferred, delay, expected)
			}
		}
		cluster.addOldClients(horizonCount)
		expectDeferral("short queue", signaling.KindNew, false)
		cluster.addOldClients(10 * horizonCount)
		expectDeferral("long queue", signaling.KindNew, true)
		expectDeferral("resume", signaling.KindResume, false)
		expectDeferral("spare", signaling.KindSpare, false)
		cluster.mutex.Lock()
		cluster.isDown = true
		cluster.mutex.Unlock()
		time.Sleep(statusLifetime + time.Second)
		expectDeferral("old status", signaling.KindNew, false)
	})
}

func TestClientThatCanUseAnIdleGroupIsNotDeferred(t *testing.T) {
	faketime.RunTest(t, func(t *testing.T) {
		cluster := startCluster(t, 1)
		cluster.mutex.Lock()
		cluster.idleGroups.Add(signaling.GetRelayGroup(nat.Symmetric, nat.IPv4))
		cluster.mutex.Unlock()
		cluster.addOldClients(10 * horizonCount)
		for class, expected := range map[nat.Class]bool{nat.Open: false, nat.PortRestricted: true, nat.Unknown: true} {
			_, err := cluster.newClient(0).SendOffer(t.Context(), signaling.Offer{Kind: signaling.KindNew, Class: class, Descriptor: carriertest.NewDescriptor()})
			if _, isDeferred := errors.AsType[*signaling.RefusedError](err); isDeferred != expected {
				t.Errorf("a client of class %s is deferred: %t, expected %t", class, isDeferred, expected)
			}
		}
	})
}

func TestForgingFrontNeitherHoldsAClientNorTakesItsPosition(t *testing.T) {
	for firstIndex := range 2 {
		faketime.RunTest(t, func(t *testing.T) {
			cluster := startCluster(t, 2)
			cluster.forgedFrontSet[0] = true
			cluster.addOldClients(600 * horizonCount)
			client := cluster.newClient(firstIndex)
			client.waitForBroker(t.Context())
			maxDelay := signaling.GetMaxDeferral(0)
			if delay := client.listedTime.Sub(client.arrivalTime); delay > maxDelay || client.firstRefusal.RetryAfter > maxDelay || client.offerCount < 5 {
				t.Errorf("the client lost %v of its position in %d offers after a hint of %v, expected at most %v", delay, client.offerCount, client.firstRefusal.RetryAfter, maxDelay)
			}
		})
	}
}

func TestOnePrefixAddsLittleToTheQueueAndCountsExpire(t *testing.T) {
	faketime.RunTest(t, func(t *testing.T) {
		cluster := startCluster(t, 1)
		cluster.addOldClients(10 * horizonCount)
		for range 2 * maxPrefixCount {
			_ = cluster.newClient(7).sendOffer(t.Context(), signaling.KindNew)
		}
		count := cluster.fronts[0].CountDeferred()
		time.Sleep(signaling.MaxDeferral)
		if laterCount := cluster.fronts[0].CountDeferred(); count != maxPrefixCount || laterCount != 0 {
			t.Errorf("%d clients count, and later %d; expected %d and 0", count, laterCount, maxPrefixCount)
		}
	})
}

func TestClientThatIgnoresItsHintLengthensNobodysWait(t *testing.T) {
	faketime.RunTest(t, func(t *testing.T) {
		cluster := startCluster(t, 1)
		cluster.addOldClients(100 * horizonCount)
		client := cluster.newClient(0)
		for range 50 {
			_ = client.sendOffer(t.Context(), signaling.KindNew)
			time.Sleep(time.Second)
		}
		if count := cluster.fronts[0].CountDeferred(); count != 1 {
			t.Errorf("%d clients count, expected 1", count)
		}
	})
}
