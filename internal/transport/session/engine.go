package session

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// controlStreamID carries control messages. Client streams count from 1.
const controlStreamID = 0

// engine is one endpoint of the protocol as a deterministic state machine. Its
// driver sets now, calls any input methods, then calls advance, and then
// collects the paths' output and the events.
type engine struct {
	isClient  bool
	isMetered bool
	limits    Limits
	budget    *sessionBudget
	now       instant
	// deadline is the last result of advance.
	deadline instant
	// err is set when the session has ended.
	err error

	paths          []*pathState
	addedPathCount uint
	// lowestRTT is the least minRTT of the paths.
	lowestRTT time.Duration
	// reservedPath carries no bulk data while a stream is interactive.
	reservedPath *pathState
	// isConnected is true while a verified path is not suspect.
	isConnected         bool
	connectionChangedAt instant
	// isConfirmed is true while such a path is confirmed. The resume window counts
	// from confirmedAt, the last time that it was true.
	isConfirmed bool
	confirmedAt instant

	// streams holds the incomplete streams, except control.
	streams map[uint64]*streamState
	control *streamState
	// usedStreamIDs makes a late frame of a finished stream a duplicate.
	usedStreamIDs rangeSet
	// recentStreams holds the streams that received data last, for frameStreamAck.
	recentStreams [4]*streamState
	sweepAt       instant

	// Totals over streams.
	sendableBytes, backlogBytes, sendBufferBytes, windowGrowthBytes, gapCount int

	controlFrames                            queue[frame]
	retransmissions                          queue[record]
	interactiveQueue, sparseQueue, bulkQueue queue[*streamState]
	sendableAt, saturatedAt                  instant
	// scheduleAt is when a path's pacing or a postponed reinjection needs the scheduler.
	scheduleAt instant
	// reinjectionCredit is the bytes that a saturated session may copy from open paths.
	reinjectionCredit                          float64
	sparseRun                                  int
	duplicationMeter                           tokenBucket
	activeAt, backlogAt, bulkAt, bulkStartedAt instant
	sentInteractiveAt, interactiveAt           instant
	// interactiveStream is the stream that last set sentInteractiveAt.
	interactiveStream     *streamState
	isBulk, isInteractive bool

	counters Counters
	events   events
}

// events tells the driver what has changed since it last cleared them.
type events struct {
	// changedStreams may have become readable, writable, open or failed.
	changedStreams []*streamState
	closedPaths    []*pathState
	hasStateChange bool
}

func newEngine(config *Config) *engine {
	e := &engine{
		isClient: config.IsClient, isMetered: config.Metered,
		limits: config.Limits.withDefaults(), budget: &sessionBudget{node: config.Budget},
		streams:       make(map[uint64]*streamState),
		usedStreamIDs: rangeSet{prefix: controlStreamID + 1},
		sweepAt:       never, backlogAt: never, sendableAt: never, saturatedAt: longAgo,
		bulkAt: longAgo, sentInteractiveAt: longAgo, interactiveAt: longAgo,
		duplicationMeter: tokenBucket{tokens: duplicationBurst},
	}
	// The control stream is outside the budget, because it cannot be reset.
	e.control = newStreamState(controlStreamID, &sessionBudget{})
	e.control.isOpen = true
	return e
}

// advance runs the timers and the scheduler, and returns the next deadline.
func (e *engine) advance() instant {
	e.checkPause()
	if e.err == nil {
		e.checkPaths()
	}
	if e.err != nil {
		return never
	}
	if e.now >= e.sweepAt {
		e.sweepStreams()
	}
	if e.allowsStreamFrames() {
		e.schedule()
	} else {
		e.scheduleAt = never
	}
	if e.controlFrames.count > maxQueuedControlFrames {
		e.fail(newProtocolError("more than %d control frames wait for acknowledgements", maxQueuedControlFrames))
		return never
	}
	deadline := min(e.sweepAt, e.scheduleAt, e.updateTrafficClass(), e.getResumeDeadline())
	for _, path := range e.paths {
		deadline = min(deadline, e.sendDueFrames(path), e.getHealthDeadline(path))
	}
	e.deadline = deadline
	return deadline
}

// updateTrafficClass derives isBulk and isInteractive, and returns when they expire.
func (e *engine) updateTrafficClass() instant {
	isBulk, isInteractive := e.now < e.bulkAt+bulkHold, e.now < e.interactiveAt+interactiveHold
	if isBulk && !e.isBulk {
		e.bulkStartedAt = e.now
	}
	if isBulk != e.isBulk || isInteractive != e.isInteractive {
		e.isBulk, e.isInteractive, e.events.hasStateChange = isBulk, isInteractive, true
	}
	deadline := never
	if isBulk {
		deadline = e.bulkAt + bulkHold
	}
	if isInteractive {
		deadline = min(deadline, e.interactiveAt+interactiveHold)
	}
	return deadline
}

func (e *engine) addPath(options PathOptions) (*pathState, error) {
	if e.err != nil {
		return nil, e.err
	}
	if len(e.paths) >= e.limits.MaxPaths {
		return nil, fmt.Errorf("%w (%d)", ErrTooManyPaths, e.limits.MaxPaths)
	}
	path := &pathState{
		group: options.Group, mask: 1 << (e.addedPathCount % 64), estimator: newEstimator(),
		addedAt: e.now, receivedAt: e.now, acknowledgedAt: e.now,
		dataReceivedAt: longAgo, dataInterval: activeProbeInterval, acknowledgeAt: never, retireAt: never,
	}
	e.paths = append(e.paths, path)
	e.addedPathCount++
	hello := frame{kind: frameHello, length: helloSize}
	if e.isMetered {
		hello.flags = flagMetered
	}
	e.sendRecord(path, hello, nil)
	e.sendStreamAcks(path)
	e.events.hasStateChange = true
	return path, nil
}

// closePath removes path and queues its unacknowledged frames for other paths.
func (e *engine) closePath(path *pathState, cause error) {
	if path.err != nil {
		return
	}
	path.err = cause
	e.paths = slices.DeleteFunc(e.paths, func(other *pathState) bool { return other == path })
	for path.reinjectedCount < path.records.count {
		e.reinjectOldest(path)
	}
	path.records = queue[record]{}
	e.events.closedPaths = append(e.events.closedPaths, path)
	e.events.hasStateChange = true
}

// retirePath moves traffic off path, and tells the peer to do the same.
func (e *engine) retirePath(path *pathState) {
	if path.err == nil && !path.isRetiring {
		e.sendRecord(path, frame{kind: frameRetire}, nil)
		path.isRetiring, e.events.hasStateChange = true, true
	}
}

// fail ends the session. cause must match ErrBroken.
func (e *engine) fail(cause error) {
	if e.err != nil {
		return
	}
	e.err = cause
	for _, stream := range e.getSortedStreams() {
		e.failStream(stream, cause)
	}
	e.failStream(e.control, cause)
	for len(e.paths) > 0 {
		path := e.paths[0]
		if !errors.Is(cause, ErrPeerClosed) {
			e.sendFrame(path, &frame{kind: frameClose}, nil)
		}
		e.closePath(path, cause)
	}
	e.controlFrames, e.retransmissions = queue[frame]{}, queue[record]{}
	e.events.hasStateChange = true
}

// getSortedStreams returns the streams in ID order, which keeps the engine deterministic.
func (e *engine) getSortedStreams() []*streamState {
	streams := make([]*streamState, 0, len(e.streams))
	for _, stream := range e.streams {
		streams = append(streams, stream)
	}
	slices.SortFunc(streams, func(a, b *streamState) int { return int(int64(a.id - b.id)) })
	return streams
}

func (e *engine) getStats() Stats {
	stats := Stats{
		StreamCount: len(e.streams), NeedsPath: e.err == nil, IdleDuration: e.now - e.activeAt,
		Bulk: e.isBulk, Interactive: e.isInteractive, BufferedBytes: e.budget.usedBytes, Counters: e.counters,
	}
	if e.isBulk {
		stats.BulkDuration = max(e.bulkAt-e.bulkStartedAt, 0)
	}
	if !e.isConnected && e.err == nil {
		stats.ResumeTimeLeft = max(e.getResumeDeadline()-e.now, 1)
	}
	for _, path := range e.paths {
		entry := PathStats{
			Path: path.handle, Group: path.group, Age: e.now - path.addedAt,
			Verified: path.isVerified, Suspect: path.isSuspect, Retiring: path.isRetiring,
			SendRate: path.sendMeter.getRate(e.now), ReceiveRate: path.receiveMeter.getRate(e.now),
			GapShare:  min(path.gapMeter.getRate(e.now)/1e6, 1),
			BytesSent: path.sentPosition, BytesReceived: path.receivedPosition, BytesInFlight: path.bytesInFlight,
		}
		if path.isVerified {
			entry.RTT, entry.MinRTT = path.smoothedRTT, path.getMinRTT()
		}
		if path.isSuspect {
			entry.SuspectDuration = e.now - path.suspectAt
		}
		stats.NeedsPath = stats.NeedsPath && (path.isSuspect || path.isRetiring)
		stats.SendRate += entry.SendRate
		stats.ReceiveRate += entry.ReceiveRate
		stats.Paths = append(stats.Paths, entry)
	}
	return stats
}
