package broker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/broker/admission"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/brokerlink"
	"pathfrost.org/pathfrost/internal/signaling/insession"
	"pathfrost.org/pathfrost/internal/signaling/token"
	"pathfrost.org/pathfrost/internal/transport/control"
	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/test/testutil/knownbug"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// testOwner has the real links of a bridge, over pipes.
type testOwner struct {
	brokerlink.Pool
	cluster *testCluster
	// lastNode is the index of the node that got the last request.
	lastNode atomic.Int32
	// isSilent, by node, discards what that node sends.
	isSilent []atomic.Bool
}

type silenceableConn struct {
	net.Conn
	isSilent *atomic.Bool
}

func (c silenceableConn) Write(data []byte) (int, error) {
	if c.isSilent.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (c *testCluster) startOwner() *testOwner {
	bridge := &testOwner{cluster: c, isSilent: make([]atomic.Bool, len(c.nodes))}
	for index, node := range c.nodes {
		near, far := net.Pipe()
		context.AfterFunc(node.ctx, func() { _ = far.Close() })
		c.workers.Go(func() {
			brokerlink.Serve(node.ctx, silenceableConn{far, &bridge.isSilent[index]}, func(ctx context.Context, origin brokerlink.Origin, body []byte) (int, []byte) {
				bridge.lastNode.Store(int32(index))
				status, reply := node.handleSessionRequest(ctx, origin, body)
				if node.ctx.Err() != nil {
					_ = far.Close() // A killed process sends nothing more.
				}
				return status, reply
			})
		})
		c.workers.Go(func() {
			bridge.UseLink(c.ctx, c.delayLink(near), func() { _ = near.Close() }, func() brokerlink.Location { return brokerlink.Location{Cell: c.getNode(index).member.View().Self.Cell} })
		})
	}
	time.Sleep(settleDuration)
	return bridge
}

// delayedConn reads through a buffer, as a socket does.
type delayedConn struct {
	net.Conn
	reader net.Conn
}

func (c delayedConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func (c delayedConn) Close() error { return errors.Join(c.Conn.Close(), c.reader.Close()) }

func (c *testCluster) delayLink(conn net.Conn) net.Conn { return delayedConn{conn, c.delayReads(conn)} }

// testSession passes control messages between a client and a testOwner.
type testSession struct {
	insession.Transport
	server *insession.Server
	// carriedBytes is all that the bridge has seen.
	carriedBytes chan []byte
}

func (s *testSession) SendControl(encoded []byte) error {
	s.recordBytes(encoded)
	message, err := control.Parse(encoded)
	s.server.HandleMessage(message)
	return err
}

func (s *testSession) recordBytes(encoded []byte) {
	s.carriedBytes <- append(<-s.carriedBytes, encoded...)
}

func (*testSession) Stats() session.Stats { return session.Stats{} }

func (*testSession) Err() error { return nil }

// openSession returns a session whose matches came from address, or from an unknown source if that is zero.
func (b *testOwner) openSession(address netip.Addr) *testSession {
	keys, s := b.cluster.getNode(0).getKeys(), &testSession{carriedBytes: make(chan []byte, 1)}
	s.carriedBytes <- nil
	origin := brokerlink.Origin{Session: b.cluster.drawUint64(), Source: keys.sealSourceTag(keys.hashAddress(address), unknownCountry, time.Now())}
	forward := func(ctx context.Context, body []byte) ([]byte, error) { return b.Forward(ctx, origin, body) }
	s.server = insession.NewServer(b.cluster.ctx, forward, func(message control.Message) bool {
		s.recordBytes(control.Marshal(message))
		s.HandleMessage(s, message)
		return true
	})
	s.HandleMessage(s, control.BrokerAccess{})
	return s
}

// connectClient returns a client at address that signals only through s.
func (b *testOwner) connectClient(s *testSession, address netip.Addr) *testClient {
	client := b.cluster.newClient(nat.Open, anyNode)
	client.Client, client.transport.address = signaling.NewClient(&s.Transport, b.cluster.deployment.NewStore()), address
	return client
}

func (b *testOwner) newClient(address netip.Addr) *testClient {
	return b.connectClient(b.openSession(address), address)
}

func TestOfferInASessionIsMatchedAndHidesTheAddress(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
		relays, bridge, direct := c.startRelays(1, relayOptions{class: nat.Open, capacity: 4}), c.startOwner(), c.newClient(nat.Open, anyNode)
		address := direct.transport.address
		carrier := bridge.openSession(address)
		client := bridge.connectClient(carrier, address)
		if tag, expected := c.requireSourceTag(client, relays), c.requireSourceTag(direct, relays); tag != expected {
			c.t.Errorf("the match has the source tag %x, expected %x of the session's prefix", tag, expected)
		}
		if candidate := relays[0].listOffers()[0].Descriptor.Candidates[0]; candidate.Address.Addr() != address {
			c.t.Errorf("the relay got the candidate %v, expected the client's address", candidate)
		}
		require.NoError(c.t, client.RefreshDirectory(c.ctx))
		if carried := <-carrier.carriedBytes; bytes.Contains(carried, address.AsSlice()) || bytes.Contains(carried, []byte(address.String())) {
			c.t.Error("the bridge saw the client's address")
		}
	})
}

func TestFurtherSessionsGetNoFurtherBudget(t *testing.T) {
	const disclosureBurst, sessionCount = 5, 12
	for name, isSourceKnown := range map[string]bool{"one prefix": true, "unknown source": false} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{nodeCount: 1, editConfig: func(c *Config) { c.DisclosureBurst, c.PrefixRequestRate = disclosureBurst, 1 }}, func(c *testCluster) {
				relay, bridge, address := c.startRelay(relayOptions{class: nat.Open, capacity: 4}), c.startOwner(), c.newAddress()
				newClient := func() *testClient {
					if isSourceKnown {
						return bridge.newClient(address)
					}
					return bridge.connectClient(bridge.openSession(netip.Addr{}), c.newAddress())
				}
				for range sessionCount {
					relay.release(newClient().requireMatch(signaling.KindNew).Match)
				}
				relay.release(bridge.newClient(c.newAddress()).requireMatch(signaling.KindNew).Match)
				if count := c.readMetric(0, "confined_offers_total"); count != sessionCount-disclosureBurst {
					c.t.Errorf("%v offers were confined, expected %d", count, sessionCount-disclosureBurst)
				}
				relay.stop()
				time.Sleep(admission.PrefixBurstSeconds * time.Second)
				for range admission.PrefixBurstSeconds {
					newClient().requireRefusal(signaling.KindNew, signaling.ReasonNoRelay)
				}
				newClient().requireRefusal(signaling.KindNew, signaling.ReasonRateLimited)
			})
		})
	}
}

func TestDisclosureBudgetFollowsTheCarryingSessionWithoutTickets(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		relay := c.startRelay(relayOptions{class: nat.Open, capacity: 4})
		client := c.startOwner().newClient(c.newAddress())
		for range admission.SessionDisclosureBurst + 2 {
			relay.release(client.requireMatch(signaling.KindNew).Match)
			time.Sleep(signaling.SessionRequestInterval)
		}
		if count := c.readMetric(0, "confined_offers_total"); count != 2 {
			c.t.Errorf("%v offers were confined, expected 2", count)
		}
	})
}

func TestFloodInASessionIsRefusedAtOnceWithAHint(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		bridge := c.startOwner()
		client, startTime := bridge.newClient(c.newAddress()), time.Now()
		for range signaling.SessionRequestBurst {
			client.requireRefusal(signaling.KindNew, signaling.ReasonNoRelay)
		}
		refusal := client.requireRefusal(signaling.KindNew, signaling.ReasonRateLimited)
		if count := c.readMetric(0, "session_requests_total"); count != signaling.SessionRequestBurst || refusal.RetryAfter < time.Second || time.Since(startTime) > 0 {
			c.t.Errorf("the broker got %v requests, and the hint %v came after %v", count, refusal.RetryAfter, time.Since(startTime))
		}
		bridge.newClient(c.newAddress()).requireRefusal(signaling.KindNew, signaling.ReasonNoRelay)
	})
}

func TestAnsweredOfferInASessionSurvivesItsBroker(t *testing.T) {
	for name, injectFault := range map[string]func(*testOwner, int){
		"crash": func(b *testOwner, index int) { b.cluster.getNode(index).kill() },
		"pause": func(b *testOwner, index int) { b.isSilent[index].Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
				const answerDelay = 200 * time.Millisecond
				relay, bridge := c.startRelay(relayOptions{class: nat.Open, capacity: 1, node: anyNode, answerDelay: answerDelay}), c.startOwner()
				client, startTime := bridge.newClient(c.newAddress()), time.Now()
				time.AfterFunc(answerDelay/2, func() { injectFault(bridge, int(bridge.lastNode.Load())) })
				answer, err := client.obtainAnswer(client.makeOffer(signaling.KindNew))
				require.NoError(c.t, err)
				if offers := relay.listOffers(); len(offers) != 1 || offers[0].Match != answer.Match || time.Since(startTime) > signaling.SearchTimeout {
					c.t.Errorf("the relay got %d offers, and the answer came after %v", len(offers), time.Since(startTime))
				}
			})
		})
	}
}

func TestBridgeSkipsAStoppingBrokerAndFailsAtOnceWithoutAny(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 2}, func(c *testCluster) {
		client := c.startOwner().newClient(c.newAddress())
		c.getNode(0).isDraining.Store(true)
		for range 20 {
			client.requireRefusal(signaling.KindNew, signaling.ReasonNoRelay)
		}
		c.getNode(1).kill()
		time.Sleep(settleDuration)
		call, startTime := client.NewOfferCall(client.makeOffer(signaling.KindNew)), time.Now()
		if _, err := call.Send(c.ctx); err == nil || call.IsOpen() || time.Since(startTime) > time.Second {
			c.t.Errorf("the offer ended with %v after %v, and IsOpen is %v", err, time.Since(startTime), call.IsOpen())
		}
	})
}

func TestCancelledOfferInASessionEndsItsSearch(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		relays := c.startRelays(2, relayOptions{class: nat.Open, capacity: 1, isSilent: true})
		client := c.startOwner().newClient(c.newAddress())
		ctx, cancel := context.WithTimeout(c.ctx, 100*time.Millisecond)
		defer cancel()
		if _, err := client.SendOffer(ctx, client.makeOffer(signaling.KindNew)); !errors.Is(err, context.DeadlineExceeded) {
			c.t.Fatalf("error is %v, expected the context's", err)
		}
		time.Sleep(signaling.SearchTimeout)
		if count := len(relays[0].listOffers()) + len(relays[1].listOffers()); count != 1 {
			c.t.Errorf("%d relays got the offer, expected 1", count)
		}
	})
}

func TestRelayCannotSignalThroughASession(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		relay := signaling.NewRelay(&c.startOwner().openSession(c.newAddress()).Transport, c.deployment.NewStore(), "")
		if err := relay.Register(c.ctx); err == nil || c.readMetric(0, "bad_requests_total") == 0 {
			c.t.Errorf("the registration ended with %v, expected a bad request", err)
		}
	})
}

func TestOnlyASessionWithBrokerAccessCarriesRequests(t *testing.T) {
	carrier := &testSession{}
	carrier.HandleMessage(carrier, control.Tickets{Tickets: [][]byte{token.NewKeys([32]byte{}).IssueTicket(token.Ticket{})}})
	expectCanPost := func(request signaling.Request, expected bool) {
		t.Helper()
		if carrier.CanPost(request) != expected {
			t.Fatalf("CanPost(%+v) is not %v", request, expected)
		}
	}
	expectCanPost(signaling.Request{}, false)
	carrier.HandleMessage(carrier, control.BrokerAccess{})
	expectCanPost(signaling.Request{}, true)
	expectCanPost(signaling.Request{ExcludesSession: true}, false)
	carrier.RemoveSession(carrier)
	expectCanPost(signaling.Request{}, false)
}

func TestRequestsOverDNSHaveBudgetsOfTheirOwn(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1, editConfig: func(settings *Config) { settings.PrefixRequestRate = 1 }}, func(c *testCluster) {
		node := c.getNode(0)
		const expectedOverDNS = admission.GatewayKeyCount * admission.PrefixBurstSeconds
		countAccepted := func(handle brokerlink.Handler) (count int) {
			for index := range 2 * expectedOverDNS {
				body, _ := signaling.NewDirectoryRequest(c.deployment.NewStore())
				if _, reply := handle(c.ctx, brokerlink.Origin{Session: uint64(index + 1)}, body); !signaling.IsRefusalReply(reply) {
					count++
				}
			}
			return count
		}
		if overDNS, inSessions := countAccepted(node.handleGatewayRequest), countAccepted(node.handleSessionRequest); overDNS != expectedOverDNS || inSessions != admission.PrefixBurstSeconds {
			t.Errorf("%d requests over DNS and then %d of unknown sessions were accepted, expected %d and %d", overDNS, inSessions, expectedOverDNS, admission.PrefixBurstSeconds)
		}
	})
}

func TestOffersOverLinksReachEveryCellInAPartition(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 2, getPlacement: groupIntoCells(1)}, func(c *testCluster) {
		relay, bridge := c.startRelay(relayOptions{class: nat.Open, capacity: 4}), c.startOwner()
		c.setCut(0, 1, true)
		time.Sleep(2 * linkTimeout)
		const clientCount = 32
		servedCount := 0
		for range clientCount {
			client := bridge.newClient(c.newAddress())
			for range 20 {
				client.issueTickets(1)
				if answer, err := client.send(signaling.KindResume); err == nil {
					relay.release(answer.Match)
					servedCount++
					break
				}
				time.Sleep(2 * time.Second)
			}
		}
		if servedCount == 0 {
			c.t.Fatal("no client was served, expected those of the relay's cell")
		}
		knownbug.ExpectFailure(c.t, "client-pinned-to-isolated-cell", func() error {
			if servedCount < clientCount {
				return fmt.Errorf("%d of %d clients got the idle relay in 20 offers", servedCount, clientCount)
			}
			return nil
		})
	})
}
