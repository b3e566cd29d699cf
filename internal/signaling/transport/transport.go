// Package transport carries sealed signaling messages to the brokers through
// the directory's fronts, for native clients and relays.
//
// It presents a browser's TLS fingerprint, reuses one connection per front, and
// tries the fronts in turn, starting with the last one that worked. It trusts no
// front: only a reply that the caller's validate function accepts is a success.
package transport

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/cluster/resolver"
	"pathfrost.org/pathfrost/internal/netutil/atomicfile"
	"pathfrost.org/pathfrost/internal/netutil/sockopt"
	"pathfrost.org/pathfrost/internal/netutil/statefile"
	"pathfrost.org/pathfrost/internal/netutil/tcpinfo"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/systemproxy"
)

const (
	// clientReplyTimeout ends a client's request to one front.
	clientReplyTimeout = 12 * time.Second
	// relayReplyTimeout is the 20 s of a long poll plus slack. A relay's request
	// is never hedged, since silence is what a healthy poll looks like.
	relayReplyTimeout = 28 * time.Second
	// failureLogInterval keeps a long outage from filling the log.
	failureLogInterval = 5 * time.Minute
	// stateFileName holds the front that last worked.
	stateFileName = statefile.LastFrontName
)

// Options configures a Transport. The zero value is valid.
type Options struct {
	// StateDirectory is where the front and the addresses that last worked are
	// remembered across restarts. Empty keeps them in memory only.
	StateDirectory string
	// Logger gets a debug line for each failed front, and a warning if all fail. Nil discards.
	Logger *slog.Logger
	// OnResult, if set, is told of each valid reply and each failure of a front,
	// by its URL in the directory. signaling.Client.CountFrontResult fits.
	OnResult func(frontURL string, isSuccess bool)
	// TakePass, if set, returns a pass for one handshake with a front that is
	// refusing handshakes. signaling.Client.TakeHandshakePass fits.
	TakePass func() (pass signaling.Pass, hasPass bool)
	// DialContext opens every socket: to fronts, proxies, DNS over HTTPS servers and,
	// unless Resolver is set, the system's name servers. Nil means a net.Dialer.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// Resolver, if set, is the system's resolver.
	Resolver *net.Resolver
	// FindProxy returns the proxy to try if a server cannot be reached directly, or
	// nil. Nil follows the environment and the system's settings.
	FindProxy func(server *url.URL) (*url.URL, error)
	// MapAddress, if set, translates each address before it is dialed, as NAT64 requires.
	MapAddress func(ctx context.Context, address netip.Addr) netip.Addr
	// GetOtherRoundTrip, if set, returns the round trip to any other server, or 0. It serves until a front has answered a SYN.
	GetOtherRoundTrip func() time.Duration
	// IsThrottled, if set, reports whether the uplink is too narrow for several handshakes at once.
	IsThrottled func() bool
	// AllowPrivate accepts DNS answers in private ranges, for closed networks.
	AllowPrivate bool
	// IsReadOnly reads StateDirectory and writes nothing to it.
	IsReadOnly bool
	// GuardSave, if set, runs each write to StateDirectory.
	GuardSave statefile.Guard

	// usesFallbackServers is for a client outside a closed network. A relay's network does not censor names.
	usesFallbackServers bool
	// keepsFrontOrder turns the random order of many fronts off in tests.
	keepsFrontOrder bool
	// lookupHost replaces Resolver in tests.
	lookupHost func(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// route is what identifies a front for one role.
type route struct {
	// baseURL is dialed, and its host must be in the certificate.
	baseURL string
	// host is the Host header; empty means the host of baseURL.
	host string
	// serverName and isBehindCDN are those of directory.Front.
	serverName  string
	isBehindCDN bool
}

func getClientRoute(entry directory.Front) route {
	return route{entry.URL, entry.Host, entry.ServerName, entry.IsBehindCDN}
}

func (r route) String() string { return r.baseURL + " " + r.host }

// getName returns the front's name as a censor sees it.
func (r route) getName() string {
	if parsed, err := url.Parse(r.baseURL); err == nil && parsed.Host != "" {
		return parsed.Host
	}
	return r.baseURL
}

// Transport implements signaling.Transport. It is safe for concurrent use.
type Transport struct {
	saver, helloSaver statefile.Saver
	hellos            helloSelector
	store             *directory.Store
	options           Options
	getRoute          func(directory.Front) route
	hedgeDelay        time.Duration
	replyTimeout      time.Duration
	lifetime          context.Context
	endLifetime       context.CancelFunc
	resolver          *resolver.Resolver
	// canDialNames means that DialContext is the application's, and resolves names itself.
	canDialNames bool
	// regionDraw and orderSeed are random.
	orderSeed      maphash.Seed
	regionDraw     uint32
	failureLogs    rate.Sometimes
	roundTrip      roundTripEstimate
	silenceLimiter *rate.Limiter
	// readCounters is tcpinfo.ReadCounters.
	readCounters func(net.Conn) (tcpinfo.Counters, bool)
	// standbyFront is the last one that a standby has selected.
	standbyFront atomic.Pointer[standbyFront]
	standbyWatch standbyWatch
	// smallSegmentEndTime, unless nil, is until when dials lower the MSS.
	smallSegmentEndTime atomic.Pointer[time.Time]
	// stallTime, unless nil, is the last time at which a new connection was found silent.
	stallTime atomic.Pointer[time.Time]
	// moveCount counts the calls of startMove.
	moveCount                               atomic.Uint64
	isFindingFront, isSurplusCheckScheduled atomic.Bool
	// isLaunching is set until a client gets its first valid reply.
	isLaunching atomic.Bool
	// fallback and nearestFront are nil for a client.
	fallback     *signaling.DirectoryFallback
	nearestFront *signaling.NearestFrontFinder

	// mutex guards the fields below.
	mutex sync.Mutex
	// fronts is in order of preference, and was built from knownDirectory.
	fronts         []*front
	knownDirectory *directory.Directory
	lastSuccess    string
	// refusingFront is tried second, until any front replies.
	refusingFront *front
	// lateFront replied to a probe after refusingFront did, is a relay's nearest, or is from drawLinkFront. It is tried first, until it replies again or fails.
	lateFront *front
}

// NewClient returns a client's transport: it dials Front.URL and sends
// Front.Host as the Host header.
func NewClient(store *directory.Store, options Options) *Transport {
	options.usesFallbackServers = !options.AllowPrivate
	t := newTransport(store, options, getClientRoute)
	t.hedgeDelay, t.replyTimeout = signaling.ClientHedgeDelay, clientReplyTimeout
	t.isLaunching.Store(true)
	return t
}

// NewRelay returns a native relay's transport: it posts to Front.RelayURL and
// lets a front hold each request for a long poll.
func NewRelay(store *directory.Store, options Options) *Transport {
	t := newTransport(store, options, func(f directory.Front) route { return route{baseURL: f.RelayURL} })
	t.hedgeDelay, t.replyTimeout = math.MaxInt64/2, relayReplyTimeout
	t.fallback = signaling.NewDirectoryFallback(store, t.postToClientRoute)
	t.nearestFront = signaling.NewNearestFrontFinder(store, t.dialForMeasurement, t.moveToFront)
	return t
}

func newTransport(store *directory.Store, options Options, getRoute func(directory.Front) route) *Transport {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if options.OnResult == nil {
		options.OnResult = func(string, bool) {}
	}
	if options.TakePass == nil {
		options.TakePass = func() (signaling.Pass, bool) { return signaling.Pass{}, false }
	}
	if options.GetOtherRoundTrip == nil {
		options.GetOtherRoundTrip = func() time.Duration { return 0 }
	}
	if options.IsThrottled == nil {
		options.IsThrottled = func() bool { return false }
	}
	if options.MapAddress == nil {
		options.MapAddress = func(_ context.Context, address netip.Addr) netip.Addr { return address }
	}
	if options.FindProxy == nil {
		options.FindProxy = readProxySettings(systemproxy.GetURL())
	}
	t := &Transport{
		orderSeed: maphash.MakeSeed(), regionDraw: rand.Uint32(), readCounters: tcpinfo.ReadCounters, silenceLimiter: rate.NewLimiter(rate.Every(silenceInterval), silenceBurst),
		store: store, options: options, getRoute: getRoute, canDialNames: options.DialContext != nil && options.Resolver == nil,
		failureLogs: rate.Sometimes{Interval: failureLogInterval}, saver: statefile.Saver{Guard: options.GuardSave}, helloSaver: statefile.Saver{Guard: options.GuardSave},
	}
	if options.DialContext == nil {
		t.options.DialContext = (&net.Dialer{KeepAliveConfig: getBrowserKeepAlive(), Resolver: options.Resolver, ControlContext: sockopt.ApplyContext}).DialContext
	}
	t.lifetime, t.endLifetime = context.WithCancel(context.Background())
	system := getSystemResolver(options)
	resolverConfig := resolver.Config{
		Store: store, StateDirectory: options.StateDirectory, IsReadOnly: options.IsReadOnly, AllowPrivate: options.AllowPrivate,
		LookupHost: system.LookupNetIP, LookupText: system.LookupTXT, ConnectDoH: t.connectDoH, Lifetime: t.lifetime, Logger: options.Logger,
		GuardSave: options.GuardSave,
	}
	if options.lookupHost != nil {
		resolverConfig.LookupHost = options.lookupHost
	}
	if options.usesFallbackServers {
		resolverConfig.DialFallback = t.dialNameServer
	}
	t.resolver = resolver.New(resolverConfig)
	if options.StateDirectory != "" {
		// The file is a hint: without it the directory's order applies.
		saved, _ := os.ReadFile(filepath.Join(options.StateDirectory, stateFileName))
		t.lastSuccess = string(saved)
		t.loadHello()
	}
	return t
}

// Post implements signaling.Transport. A front whose reply has another status than 200, or is
// rejected by request.Validate, has failed, and the next is tried. The brokers may get the same
// body more than once. Validate runs on the calling goroutine and may keep the reply.
//
// The error is signaling.ErrSuspectFront if Validate returned that. Any other is an *Error,
// which wraps the context's error if that ended first.
func (t *Transport) Post(ctx context.Context, request signaling.Request) (signaling.PostResult, error) {
	if t.nearestFront != nil {
		t.nearestFront.PrepareRequest(ctx, t.lifetime)
	}
	if request.IsUrgent {
		t.extendStandbyWatch()
	}
	sent := &message{Request: request}
	err := t.runExchange(ctx, t.getFronts(), sent)
	if errors.Is(context.Cause(ctx), signaling.ErrOvertaken) {
		go t.findWorkingFront()
	}
	if t.fallback != nil && !errors.Is(ctx.Err(), context.Canceled) {
		t.fallback.HandleResult(t.lifetime, err)
	}
	return signaling.PostResult{CopyCount: int(sent.copyCount.Load())}, err
}

// findWorkingFront completes the failover that another transport's reply has ended. A session that
// loses its relays then starts with a front that works, and the brokers learn which are blocked.
func (t *Transport) findWorkingFront() {
	if t.isFindingFront.CompareAndSwap(false, true) {
		defer t.isFindingFront.Store(false)
		_ = t.Preconnect(t.lifetime, time.Time{}) // It logs and counts each failure.
	}
}

// postToClientRoute sends one request to entry as a client would, on a connection of its own.
func (t *Transport) postToClientRoute(ctx context.Context, entry directory.Front, body []byte, validate func(reply []byte) error) error {
	target := &front{route: getClientRoute(entry), transport: t}
	defer target.closeConnections()
	return t.runExchange(ctx, []*front{target}, &message{Request: signaling.Request{Path: signaling.ClientPath, Body: body, Validate: validate}})
}

// Preconnect returns once some front has a connection, so that the next Post
// takes one round trip. It sends no request. resumeDeadline is that of signaling.Request.
func (t *Transport) Preconnect(ctx context.Context, resumeDeadline time.Time) error {
	return t.runExchange(ctx, t.getFronts(), &message{Request: signaling.Request{ResumeDeadline: resumeDeadline}, isPreconnect: true})
}

// PreconnectUrgently is Preconnect for a stalled user. It also checks an existing connection, and leaves a silent front.
func (t *Transport) PreconnectUrgently(ctx context.Context, resumeDeadline time.Time) error {
	t.extendStandbyWatch()
	return t.runExchange(ctx, t.getFronts(), &message{Request: signaling.Request{ResumeDeadline: resumeDeadline, IsUrgent: true}, isPreconnect: true})
}

// ResetConnections closes every connection; requests in progress are sent again
// on new ones. Call it when they are probably dead.
func (t *Transport) ResetConnections() {
	t.resolver.Reset()
	t.roundTrip.lateAnswer.Store(nil)
	for _, front := range t.getFronts() {
		front.closeConnections()
	}
}

// CloseIPv6Connections is ResetConnections for those that have lost their route.
func (t *Transport) CloseIPv6Connections() {
	for _, front := range t.getFronts() {
		front.mutex.Lock()
		for _, conn := range front.connections {
			if local, isTCP := conn.socket.LocalAddr().(*net.TCPAddr); isTCP && local.IP.To4() == nil {
				conn.close()
			}
		}
		front.mutex.Unlock()
	}
}

// CancelDials ends the dials in progress, which otherwise outlive their requests. A request that still waits for one fails at that front.
func (t *Transport) CancelDials() {
	t.standbyWatch.stop()
	for _, front := range t.getFronts() {
		front.cancelDial()
	}
}

// HandleNetworkChange is ResetConnections that also forgets which ClientHello the last network let through.
func (t *Transport) HandleNetworkChange() {
	t.smallSegmentEndTime.Store(nil)
	if t.hellos.reset() {
		t.saveHint(&t.helloSaver, statefile.LastHelloName, string(chromium))
	}
	t.ResetConnections()
}

// Close closes every connection and fails all requests.
func (t *Transport) Close() error {
	t.endLifetime()
	t.ResetConnections()
	t.saver.Flush()
	t.helloSaver.Flush()
	t.resolver.FlushState()
	return nil
}

// CurrentFront returns the name of the front that the next request tries first.
func (t *Transport) CurrentFront() string {
	if fronts := t.getFronts(); len(fronts) > 0 {
		return fronts[0].route.getName()
	}
	return ""
}

// HasConnection reports whether a request could be sent without a dial.
func (t *Transport) HasConnection() bool {
	return slices.ContainsFunc(t.getFronts(), (*front).hasConnection)
}

// GetRoundTrip returns the last round trip that was measured to a front, or 0.
func (t *Transport) GetRoundTrip() time.Duration { return t.roundTrip.getDuration() }

// GetResolver returns the resolver of the fronts' names, for use with STUN servers too.
func (t *Transport) GetResolver() *resolver.Resolver { return t.resolver }

// recordAddressResult tells the resolver what a request's result says about the address of conn.
// Only a sealed reply proves that it leads to a broker.
func (t *Transport) recordAddressResult(conn *connection, reply []byte, err *FrontError) {
	if err == nil {
		conn.replyTime.Store(new(time.Now()))
		t.isLaunching.Store(false)
		if signaling.IsSealedReply(reply) {
			t.resolver.Confirm(conn.host, conn.address)
			t.resolver.SetServiceFailure(conn.host, false)
			t.resolver.ClearFailures()
		}
		return
	}
	if conn.replyTime.Load() == nil {
		t.resolver.SetServiceFailure(conn.host, true)
	}
	// The right server sends a refusal, 429 or a 5xx status when it, or a broker, is overloaded.
	status, _ := errors.AsType[StatusError](err)
	isOverloaded := status.isTemporary() || signaling.IsRefusalReply(reply)
	if conn.replyTime.Load() == nil && !isOverloaded && conn.address.IsValid() && conn.source != resolver.SourceLiteral {
		t.resolver.Demote(conn.host, conn.address)
		conn.retire()
	}
}

// getFrontNumber returns the value of FrontError.Number.
func (t *Transport) getFrontNumber(target *front) int {
	return 1 + slices.IndexFunc(t.store.Current().Fronts, func(entry directory.Front) bool { return t.getRoute(entry) == target.route })
}

func (t *Transport) logFailure(failure *Error) {
	t.failureLogs.Do(func() { t.options.Logger.Warn("cannot reach a broker through any front", "tried", failure.Error()) })
}

// getFronts returns the current directory's fronts in order of preference.
func (t *Transport) getFronts() []*front {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if current := t.store.Current(); current != t.knownDirectory {
		t.adoptDirectory(current)
	}
	fronts := slices.Clone(t.fronts)
	if index := slices.IndexFunc(fronts, func(f *front) bool { return f != fronts[0] && f.isBackup() }); index > 1 {
		moveFront(fronts, index, 1)
	}
	if index := slices.Index(fronts, t.refusingFront); index > 1 {
		moveFront(fronts, index, 1)
	}
	if index := slices.Index(fronts, t.lateFront); index > 0 {
		moveFront(fronts, index, 0)
	}
	return fronts
}

// moveFront moves fronts[index] to the lower newIndex.
func moveFront(fronts []*front, index, newIndex int) {
	moved := fronts[index]
	copy(fronts[newIndex+1:], fronts[newIndex:index])
	fronts[newIndex] = moved
}

func (t *Transport) setLateFront(target *front) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lateFront = target
}

func (t *Transport) isRefusingFront(target *front) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.refusingFront == target
}

// startMove puts first the front that moves have left untried for longest. The order of preference
// does not show which that is, because concurrent replies change it.
func (t *Transport) startMove(refusing *front) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.refusingFront, refusing.lastMoveNumber = refusing, t.moveCount.Add(1)
	if len(t.fronts) == 0 || t.lateFront != nil {
		return
	}
	next := slices.MinFunc(t.fronts, func(a, b *front) int { return cmp.Compare(a.lastMoveNumber, b.lastMoveNumber) })
	next.lastMoveNumber = refusing.lastMoveNumber
	t.removeFront(next)
	t.fronts = slices.Insert(t.fronts, 0, next)
}

// adoptDirectory takes the order of sortEntries, except that the last success stays first, and that the
// inherited fronts, which may have been seized, are last. Fronts that remain keep their connections.
func (t *Transport) adoptDirectory(current *directory.Directory) {
	previous, previousOrder := t.fronts, slices.Clone(t.fronts)
	t.fronts, t.knownDirectory = nil, current
	listedCount, successIndex := len(current.Fronts)-current.InheritedFrontCount, 0
	for entryIndex, entry := range slices.Concat(t.sortEntries(current.Fronts[:listedCount]), current.Fronts[listedCount:]) {
		if entryIndex == listedCount {
			successIndex = len(t.fronts)
		}
		route := t.getRoute(entry)
		hasRoute := func(f *front) bool { return f.route == route }
		if route.baseURL == "" || slices.ContainsFunc(t.fronts, hasRoute) {
			continue
		}
		next := &front{route: route, transport: t}
		if index := slices.IndexFunc(previous, hasRoute); index >= 0 {
			next = previous[index]
			previous = slices.Delete(previous, index, index+1)
		}
		index := len(t.fronts)
		if route.String() == t.lastSuccess {
			index = successIndex
		}
		t.fronts = slices.Insert(t.fronts, index, next)
	}
	for _, removed := range previous {
		removed.retireConnections()
	}
	if t.isLargeDeployment(listedCount) && !t.isLargeDeployment(len(previousOrder)) && t.lateFront == nil {
		t.lateFront = t.drawLinkFront(previousOrder)
	}
}

// removeFront takes target out of the order and reports whether it was there.
func (t *Transport) removeFront(target *front) bool {
	index := slices.Index(t.fronts, target)
	if index >= 0 {
		t.fronts = slices.Delete(t.fronts, index, index+1)
	}
	return index >= 0
}

// demoteFront moves target to the end of the order. Unless it hasFailed, it was only overtaken.
func (t *Transport) demoteFront(target *front, hasFailed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	target.hasFailed = target.hasFailed || hasFailed
	if t.lateFront == target {
		t.lateFront = nil
	}
	if t.removeFront(target) {
		t.fronts = append(t.fronts, target)
	}
}

// promoteFront moves target to the start of the order, and saves it if it
// delivered a valid reply.
func (t *Transport) promoteFront(target *front, hasReplied bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.removeFront(target) {
		return
	}
	t.fronts = slices.Insert(t.fronts, 0, target)
	if hasReplied {
		t.refusingFront, target.hasFailed = nil, false
		if t.lateFront == target {
			t.lateFront = nil
		}
	}
	if !hasReplied || t.lastSuccess == target.route.String() {
		t.saver.RetryFailed()
		return
	}
	t.lastSuccess = target.route.String()
	t.saveHint(&t.saver, stateFileName, t.lastSuccess)
}

// saveHint writes one file of the state directory, if the Transport may.
func (t *Transport) saveHint(saver *statefile.Saver, fileName, content string) {
	if t.options.StateDirectory == "" || t.options.IsReadOnly {
		return
	}
	if err := saver.Save(func() error {
		return atomicfile.WriteState(filepath.Join(t.options.StateDirectory, fileName), []byte(content))
	}); err != nil {
		t.options.Logger.Warn("cannot save what worked on this network", "file", fileName, "error", err)
	}
}
