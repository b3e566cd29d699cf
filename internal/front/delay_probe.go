package front

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/cputime"
)

const (
	// delayProbeInterval is the pause between measurements of the scheduling delay.
	// While that is under idleDelay, each costs wake-ups of its own, and idleProbeInterval applies.
	delayProbeInterval           = 10 * time.Millisecond
	idleDelay, idleProbeInterval = 2 * time.Millisecond, 50 * time.Millisecond
	// delayDecayPercent of the previous delay is the least that the next counts as.
	// One short measurement would otherwise admit all that waits in socket buffers.
	delayDecayPercent = 90
	// A front that uses little of its cores is late because of its host, and refusals would free nothing. Up to
	// lowUtilization it ignores maxTolerance of the delay, and from highUtilization none. A front that has only a
	// small quota of CPU time therefore sheds that much later.
	lowUtilization, highUtilization = 0.3, 0.6
	maxTolerance                    = 250 * time.Millisecond
	utilizationInterval             = 100 * time.Millisecond
)

// delayProbe measures how long a runnable goroutine waits for a core.
type delayProbe struct {
	startTime time.Time
	lastDelay atomic.Int64
	// dueTime, since startTime, is when the measurement in progress ends on an idle core.
	dueTime atomic.Int64
	// tolerance is the part of the delay that does not count.
	tolerance atomic.Int64
	// startCPUTime is the process's CPU time at the start of the measurement in progress. lastWorkTime is what it
	// has used during the last one, and decays as lastDelay does.
	startCPUTime, lastWorkTime atomic.Int64
}

// getDelay includes the measurement in progress, which overload delays too.
func (p *delayProbe) getDelay() time.Duration {
	delay := max(time.Duration(p.lastDelay.Load()), time.Since(p.startTime)-time.Duration(p.dueTime.Load()))
	return max(delay-p.readTolerance(), 0)
}

// getWorkTime bounds the part of getDelay that is due to the front's own work, and not to a pause.
func (p *delayProbe) getWorkTime() time.Duration {
	return max(time.Duration(p.lastWorkTime.Load()), cputime.Read()-time.Duration(p.startCPUTime.Load()))
}

func (p *delayProbe) readTolerance() time.Duration { return time.Duration(p.tolerance.Load()) }

// isBusy reports whether the front is above lowUtilization, or halfway to refusing offers.
func (p *delayProbe) isBusy() bool {
	return p.readTolerance() < maxTolerance || p.getDelay() > classOffer.getMaxDelay()/2
}

// measureDelays includes the wait in the server's event loop, which a saturated loop keeps out of the run queue.
func (p *delayProbe) measureDelays(ctx context.Context, waitForTurn func(timeout time.Duration)) {
	for sampleTime, cpuTime := time.Now(), cputime.Read(); ctx.Err() == nil; {
		if elapsed := time.Since(sampleTime); elapsed >= utilizationInterval {
			previousCPUTime := cpuTime
			sampleTime, cpuTime = time.Now(), cputime.Read()
			p.tolerance.Store(int64(getTolerance(float64(cpuTime-previousCPUTime) / float64(elapsed) / float64(runtime.GOMAXPROCS(0)))))
		}
		interval := delayProbeInterval
		if time.Duration(p.lastDelay.Load()) < idleDelay {
			interval = idleProbeInterval
		}
		dueTime := time.Since(p.startTime) + interval
		p.dueTime.Store(int64(dueTime))
		p.startCPUTime.Store(int64(cputime.Read()))
		time.Sleep(interval)
		// A timer's goroutine runs ahead of the queue; after Gosched it is at the end.
		runtime.Gosched()
		waitForTurn(2 * classPoll.getMaxDelay())
		p.lastDelay.Store(max(int64(time.Since(p.startTime)-dueTime), p.lastDelay.Load()*delayDecayPercent/100))
		p.lastWorkTime.Store(max(int64(cputime.Read())-p.startCPUTime.Load(), p.lastWorkTime.Load()*delayDecayPercent/100))
	}
}

// getTolerance takes the share of GOMAXPROCS cores that the process uses.
func getTolerance(utilization float64) time.Duration {
	return time.Duration(min(max((highUtilization-utilization)/(highUtilization-lowUtilization), 0), 1) * float64(maxTolerance))
}
