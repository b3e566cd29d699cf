package bridge

import (
	"crypto/rand"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"pathfrost.org/pathfrost/internal/bridge/channelheader"
	"pathfrost.org/pathfrost/internal/signaling/token"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
	"pathfrost.org/pathfrost/internal/transport/forward"
	"pathfrost.org/pathfrost/internal/transport/path"
	"pathfrost.org/pathfrost/internal/transport/session"
)

const (
	// These bound what all fronts together can open, per second and at once, if one of them is seized.
	// standbySessionBurst covers a full bridge's share of the users of a lost third of the bridges.
	standbyAttachRate, standbyAttachBurst   = 2000, 20_000
	standbySessionRate, standbySessionBurst = 200, 4000
	maxStandbyChannels                      = 100_000
	// maxStandbyPaths lets a session move between fronts, and keeps it from taking many shares of their budgets.
	maxStandbyPaths = 2
)

// standbyIngress takes the channels of fronts. Only this node can own them, as with those of other bridges.
type standbyIngress struct {
	router                        *channelRouter
	attachLimiter, sessionLimiter *rate.Limiter
	channelCount                  atomic.Int64
}

// newStandbyHandler returns the function that serves an authenticated front's link.
func (r *channelRouter) newStandbyHandler() func(net.Conn) {
	ingress := &standbyIngress{router: r, attachLimiter: rate.NewLimiter(standbyAttachRate, standbyAttachBurst), sessionLimiter: rate.NewLimiter(standbySessionRate, standbySessionBurst)}
	return forward.New(forward.Options{
		Loop: r.loop, AcceptChannel: ingress.acceptChannel, TakesSessions: r.localOwner.prefersSessions, CountDrop: r.metrics.forwardDrops.Inc,
		Replaced: r.replaced.Done(), StatusInterval: standby.HeartbeatInterval,
		// A front takes late heartbeats for this node's failure, and each message of a new session would wait twice for all carriers.
		HasPriority: true,
	}).ServeLink
}

func (i *standbyIngress) acceptChannel(channel *forward.Channel, encodedHeader []byte) forward.Receiver {
	isNewSession, source, err := standby.ParseChannelHeader(encodedHeader)
	if err != nil {
		return nil
	}
	limiter := i.attachLimiter
	if isNewSession {
		limiter = i.sessionLimiter
	}
	if i.channelCount.Load() >= maxStandbyChannels || !limiter.Allow() {
		i.router.metrics.countRefusal(refusalOverloaded)
		channel.Close(path.MarshalClose(0, path.StatusOverloaded))
		return nil
	}
	i.router.metrics.countRoute(routeStandby)
	i.channelCount.Add(1)
	accepted := &standbyChannel{isNewSession: isNewSession, release: sync.OnceFunc(func() { i.channelCount.Add(-1) })}
	// The random ID counts the channel as a match of its own, which no broker hears of.
	header := channelheader.Header{IsStandby: true, Match: token.Match{Source: token.MakeFrontTag(source)}}
	rand.Read(header.Match.ID[:])
	accepted.channelRoute = channelRoute{router: i.router, header: header, output: standbyOutput{channel, accepted.release}, isForwarded: true}
	return accepted
}

// standbyChannel is channel 0 of a standby carrier.
type standbyChannel struct {
	receivedChannel
	isNewSession bool
	release      func()
}

// ReceiveDatagrams drops the hellos of a carrier that the front has admitted for an existing session.
func (c *standbyChannel) ReceiveDatagrams(datagrams [][]byte) {
	datagrams = slices.DeleteFunc(datagrams, func(datagram []byte) bool {
		header, _ := path.ParseHeader(datagram)
		return header.Kind == path.KindHello && !c.isNewSession
	})
	if slices.ContainsFunc(datagrams, isCloseSignal) {
		defer c.HandleClose(nil)
	}
	if len(datagrams) > 0 {
		c.receivedChannel.ReceiveDatagrams(datagrams)
	}
}

func (c *standbyChannel) HandleClose(reason []byte) {
	c.release()
	c.receivedChannel.HandleClose(reason)
}

// standbyOutput implements channelOutput.
type standbyOutput struct {
	*forward.Channel
	release func()
}

func (o standbyOutput) Close(closeSignal []byte) {
	o.release()
	o.Channel.Close(closeSignal)
}

// standbyPaths are a session's paths through fronts. The zero value has none.
type standbyPaths struct {
	// mutex guards the fields below.
	mutex sync.Mutex
	// channels holds the newest. Some may have ended since the last was added.
	channels []*ownedChannel
	// isEstablished is set by the session's first relay path, which shows that the brokers have admitted it.
	isEstablished bool
}

// recordPath takes each channel that has become a path of the session, and tells the fronts once the session is established.
func (p *standbyPaths) recordPath(added *ownedChannel) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var uninformed []*ownedChannel
	if added.isStandby {
		p.channels = slices.DeleteFunc(p.channels, func(other *ownedChannel) bool { return other.hasEnded.Load() })
		if p.channels = append(p.channels, added); len(p.channels) > maxStandbyPaths {
			go p.channels[0].Fail(path.ErrChannelClosed) // The caller holds the lock of another channel.
			p.channels = slices.Delete(p.channels, 0, 1)
		}
		uninformed = []*ownedChannel{added}
	} else if !p.isEstablished {
		p.isEstablished, uninformed = true, p.channels
	}
	if p.isEstablished {
		for _, channel := range uninformed {
			carrier.WriteHopSignal(channel.channelOutput, carrier.SignalEstablished)
		}
	}
}

func getPathTraits(header channelheader.Header) session.PathTraits {
	return session.PathTraits{IsFallback: header.IsStandby, IsReliable: header.IsStandby || header.Match.IsTCP}
}
