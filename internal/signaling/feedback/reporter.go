package feedback

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/signaling"
)

// Reporter is a bridge's end. It keeps a link to every broker in the manifest.
// Reports are advisory: those that a broker misses are dropped. It is safe for
// concurrent use.
type Reporter struct {
	member  *cluster.Member
	getLoad func() Load

	// mutex guards links and the fields of each.
	mutex sync.Mutex
	links map[*link]struct{}
}

// link is the state of one connected broker.
type link struct {
	pendingMatches []signaling.MatchID
	scarcity       Scarcity
}

// NewReporter returns a Reporter that calls getLoad, concurrently, for each report.
func NewReporter(member *cluster.Member, getLoad func() Load) *Reporter {
	return &Reporter{member: member, getLoad: getLoad, links: map[*link]struct{}{}}
}

// ConfirmMatch reports that a match has carried full-size session traffic. Call
// it once per match, on the node that verified the match token.
func (r *Reporter) ConfirmMatch(match signaling.MatchID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for link := range r.links {
		if len(link.pendingMatches) < maxMatchesPerReport {
			link.pendingMatches = append(link.pendingMatches, match)
		}
	}
}

// GetScarcity returns the highest scarcity that a connected broker reports. It
// changes at most every ReportInterval, and is zero without a broker.
func (r *Reporter) GetScarcity() (scarcity Scarcity) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for link := range r.links {
		for class := range scarcity {
			scarcity[class] = max(scarcity[class], link.scarcity[class])
		}
	}
	return scarcity
}

// Run reports until ctx ends.
func (r *Reporter) Run(ctx context.Context) {
	MaintainBrokerLinks(ctx, r.member, Protocol, ReportInterval, r.sendReports)
}

func (r *Reporter) sendReports(ctx context.Context, conn *cluster.Conn) {
	state := &link{}
	r.mutex.Lock()
	r.links[state] = struct{}{}
	r.mutex.Unlock()
	defer func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.links, state)
	}()
	for {
		report := Report{Load: r.getLoad()}
		r.mutex.Lock()
		report.ConfirmedMatches, state.pendingMatches = state.pendingMatches, nil
		r.mutex.Unlock()
		if conn.SetDeadline(time.Now().Add(Timeout)) != nil {
			return
		}
		if _, err := conn.Write(report.marshal()); err != nil {
			return
		}
		var scarcity Scarcity
		if _, err := io.ReadFull(conn, scarcity[:]); err != nil {
			return
		}
		r.mutex.Lock()
		state.scarcity = scarcity
		r.mutex.Unlock()
		if !waitFor(ctx, ReportInterval) {
			return
		}
	}
}

// MaintainBrokerLinks keeps one link open to every other broker in the manifest
// and passes it to handler. It dials again redialDelay after a failure, follows
// changes of the manifest, and returns when ctx ends and all handlers have.
func MaintainBrokerLinks(ctx context.Context, member *cluster.Member, protocol string, redialDelay time.Duration, handler cluster.Handler) {
	var workers sync.WaitGroup
	defer workers.Wait()
	cancelByName := map[string]context.CancelFunc{}
	for ctx.Err() == nil {
		changed := member.Changed()
		brokers := member.View().ListNodes(cluster.RoleBroker)
		for name, cancel := range cancelByName {
			if !slices.ContainsFunc(brokers, func(node cluster.Node) bool { return node.Name == name }) {
				cancel()
				delete(cancelByName, name)
			}
		}
		for _, node := range brokers {
			if node.Name != member.Name() && cancelByName[node.Name] == nil {
				linkContext, cancel := context.WithCancel(ctx)
				cancelByName[node.Name] = cancel
				workers.Go(func() { maintainLink(linkContext, member, node.Name, protocol, redialDelay, handler) })
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func maintainLink(ctx context.Context, member *cluster.Member, nodeName, protocol string, redialDelay time.Duration, handler cluster.Handler) {
	for {
		if conn, err := member.Dial(ctx, nodeName, protocol); err == nil {
			// Closing the socket first keeps TLS from writing an alert to a peer that does not read.
			closeSocket := func() { _ = conn.NetConn().Close() }
			stop := context.AfterFunc(ctx, closeSocket)
			handler(ctx, conn)
			stop()
			closeSocket()
			_ = conn.Close()
		}
		if !waitFor(ctx, redialDelay) {
			return
		}
	}
}

// waitFor returns false if ctx ends before duration has passed.
func waitFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
