//nolint:staticcheck // http.ClientConn, which replaces http2.ClientConn, cannot send a PING.
package brokerlink

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/cell"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/feedback"
	"pathfrost.org/pathfrost/internal/signaling/insession"
)

const (
	redialDelay  = time.Second
	pingInterval = 500 * time.Millisecond
	// A link ends once a PING has taken minPingTimeout and pingRoundTripCount round trips. The client of
	// a paused broker then repeats its offer while a relay's answer is still reposted.
	minPingTimeout     = 1500 * time.Millisecond
	pingRoundTripCount = 4
)

// errDeclined is the result of a request that a starting or stopping broker has not acted on.
var errDeclined = errors.New("the broker takes no requests")

// Pool is a bridge's end of its links to all brokers. The zero value has no link. It is safe for concurrent use.
type Pool struct {
	// mutex guards links, which has those whose broker has answered its last PING.
	mutex sync.Mutex
	links []*link
}

// Location is that of a broker, as seen from the other end of its link.
type Location struct {
	Cell cell.Number
	// IsNear means that both ends are in one region.
	IsNear bool
}

type link struct {
	*http2.ClientConn
	// roundTrip is that of the last PING, in nanoseconds.
	roundTrip atomic.Int64
	// location is the result of locate at the last PING.
	location atomic.Pointer[Location]
	locate   func() Location
}

// Run keeps a link to each broker of the manifest until ctx ends.
func (p *Pool) Run(ctx context.Context, member *cluster.Member) {
	feedback.MaintainBrokerLinks(ctx, member, Protocol, redialDelay, func(ctx context.Context, conn *cluster.Conn) {
		p.UseLink(ctx, conn, func() { _ = conn.NetConn().Close() }, func() Location {
			view := member.View()
			broker, _ := view.FindNode(conn.Peer.Name)
			return Location{broker.Cell, broker.Region == view.Self.Region}
		})
	})
}

// UseLink sends requests over conn until it fails, its broker is silent or ctx ends. closeSocket must not block.
func (p *Pool) UseLink(ctx context.Context, conn net.Conn, closeSocket func(), locate func() Location) {
	defer closeSocket()
	client, err := (&http2.Transport{MaxHeaderListSize: maxHeaderSize}).NewClientConn(conn)
	if err != nil {
		return
	}
	added := &link{ClientConn: client, locate: locate}
	if added.sendPing(ctx, silenceTimeout) != nil {
		return
	}
	p.mutex.Lock()
	p.links = append(p.links, added)
	p.mutex.Unlock()
	for backoff.Sleep(ctx, pingInterval) == nil && added.sendPing(ctx, added.getPingTimeout()) == nil {
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.links = slices.DeleteFunc(p.links, func(other *link) bool { return other == added })
}

func (l *link) getPingTimeout() time.Duration {
	return max(minPingTimeout, pingRoundTripCount*time.Duration(l.roundTrip.Load()))
}

func (l *link) sendPing(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer backoff.StartTimeout(timeout, cancel)()
	l.location.Store(new(l.locate()))
	startTime := time.Now()
	err := l.Ping(ctx)
	l.roundTrip.Store(int64(time.Since(startTime)))
	return err
}

// Forward is an insession.ForwardFunc for the session that origin describes. It never repeats a request
// that a broker may have acted on: only the client may, since only it knows how many copies exist.
func (p *Pool) Forward(ctx context.Context, origin Origin, body []byte) ([]byte, error) {
	failure := insession.ErrUnreachable
	for _, candidate := range p.sortLinks(origin) {
		if !candidate.ReserveNewRequest() {
			if !candidate.State().Closed {
				failure = insession.ErrOverloaded
			}
		} else if reply, err := candidate.postRequest(ctx, origin, body); !errors.Is(err, errDeclined) {
			return reply, err
		}
	}
	return nil, failure
}

// sortLinks returns the links in random order, but those to the cell of origin first.
func (p *Pool) sortLinks(origin Origin) []*link {
	p.mutex.Lock()
	links := slices.Clone(p.links)
	p.mutex.Unlock()
	rand.Shuffle(len(links), func(i, j int) { links[i], links[j] = links[j], links[i] })
	var cells cell.Candidates
	for _, candidate := range links {
		location := candidate.location.Load()
		cells.Add(location.Cell, location.IsNear)
	}
	selected, selectedCount := cells.Select(origin.getCellKey()), 0
	for index, candidate := range links {
		if candidate.location.Load().Cell == selected {
			links[selectedCount], links[index] = candidate, links[selectedCount]
			selectedCount++
		}
	}
	return links
}

// postRequest uses the reservation of ReserveNewRequest.
func (l *link) postRequest(ctx context.Context, origin Origin, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, signaling.SearchTimeout+l.getPingTimeout())
	defer cancel()
	// The URL is constant and valid. Its host is not dialed.
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "https://broker.invalid"+signaling.ClientPath, bytes.NewReader(body))
	request.Header.Set(originHeader, origin.marshal())
	response, err := l.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		return io.ReadAll(http.MaxBytesReader(nil, response.Body, signaling.MaxReplySize))
	case http.StatusServiceUnavailable:
		return nil, errDeclined
	}
	return nil, fmt.Errorf("the broker replied with status %d", response.StatusCode)
}
