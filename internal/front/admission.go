package front

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// Whatever the delay, each core admits this much of each workClass. The burst
	// covers a collector cycle, and the rate keeps a front on a busy host serving.
	minAdmissionsPerSecond = 50
	admissionBurst         = 250
	// A new offer's hint is minHintBound plus the time that the refused offers before it take
	// to return at retriesPerSecond for each core, up to the longest hint that clients follow.
	minHintBound     = 2 * time.Second
	maxHintBound     = 30 * time.Second
	retriesPerSecond = 400
	// relayHintBound is long because a refused relay that returned early would
	// cost more than its 20 s poll.
	relayHintBound = 10 * time.Second
)

// workClass is what the front can tell about a request without opening it.
type workClass int

const (
	// classOffer includes all else that a client sends.
	classOffer workClass = iota
	classHandshake
	classSite
	classRegistration
	// classResume is an offer with a valid pass.
	classResume
	// classKnownHandshake has a valid pass, or comes from a known relay or a trusted proxy.
	classKnownHandshake
	classPoll
	// classStandbySession opens a standby carrier for a new session, and classStandbyAttach for an existing one.
	classStandbySession
	classStandbyAttach
	workClassCount
)

func (c workClass) String() string {
	return [workClassCount]string{"offer", "handshake", "site", "registration", "resume", "known_handshake", "poll", "standby_session", "standby_attach"}[c]
}

// getMaxDelay returns the scheduling delay beyond which the class is refused.
// Polls go last, because they carry the answers to offers already admitted.
func (c workClass) getMaxDelay() time.Duration {
	switch c {
	case classPoll:
		return 3 * time.Second
	case classResume, classKnownHandshake:
		return time.Second
	case classRegistration:
		return 200 * time.Millisecond
	case classStandbyAttach:
		return 100 * time.Millisecond
	case classStandbySession:
		return 20 * time.Millisecond
	default:
		return 30 * time.Millisecond
	}
}

// admission refuses work while the process is short of CPU time. A limit on
// requests cannot do that: a held poll costs no CPU time, and an overloaded
// process queues its work in the scheduler, before any handler counts it.
type admission struct {
	getDelay      func() time.Duration
	allowances    [workClassCount]*rate.Limiter
	refusals      [workClassCount]prometheus.Counter
	retryInterval time.Duration
	// acceptAllowance is that of sheddingListener.
	acceptAllowance *rate.Limiter

	// mutex guards offerHints.
	mutex      sync.Mutex
	offerHints signaling.HintSchedule
}

func newAllowance() *rate.Limiter {
	coreCount := runtime.GOMAXPROCS(0)
	return rate.NewLimiter(rate.Limit(minAdmissionsPerSecond*coreCount), admissionBurst*coreCount)
}

func newAdmission(getDelay func() time.Duration, registry *prometheus.Registry) *admission {
	refusals := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "pathfrost_front_refusals_total", Help: "Requests and TLS handshakes refused in overload, by class.",
	}, []string{"class"})
	coreCount := runtime.GOMAXPROCS(0)
	a := &admission{getDelay: getDelay, acceptAllowance: newAllowance(), retryInterval: time.Second / time.Duration(retriesPerSecond*coreCount)}
	for class := range workClassCount {
		a.allowances[class] = newAllowance()
		a.refusals[class] = refusals.WithLabelValues(class.String())
	}
	registry.MustRegister(refusals, prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "pathfrost_front_scheduling_delay_seconds", Help: "How long runnable work waits for a core, less what is tolerated of a busy host.",
	}, func() float64 { return a.getDelay().Seconds() }))
	return a
}

func (a *admission) hasCPUTime(class workClass) bool {
	return a.getDelay() <= class.getMaxDelay() || a.allowances[class].Allow()
}

// recordRefusal counts a refusal and returns its retry hint.
func (a *admission) recordRefusal(class workClass) time.Duration {
	a.refusals[class].Inc()
	switch class {
	case classOffer:
		a.mutex.Lock()
		defer a.mutex.Unlock()
		return a.offerHints.AddRefusal(time.Now(), signaling.HintRange{Min: minHintBound, Max: maxHintBound}, a.retryInterval, rand.Float64())
	case classResume:
		return signaling.HintRange{Min: minHintBound, Max: minHintBound}.GetRetryHint(0, rand.Float64())
	default:
		return signaling.HintRange{Min: relayHintBound, Max: relayHintBound}.GetRetryHint(0, rand.Float64())
	}
}
