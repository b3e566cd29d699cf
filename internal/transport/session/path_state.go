package session

import "time"

// record describes a frame that a path has not yet acknowledged. The payload
// stays in the stream's send buffer.
type record struct {
	frame
	// stream is set for frameData.
	stream *streamState
	// pathMask has the bits of the paths that have carried this data.
	pathMask uint64
	// endPosition is the path's byte count after this frame.
	endPosition uint64
	size        int
	sentAt      instant
	// overdueAt is when the frame is reinjected although the path is not silent.
	overdueAt instant

	// The state of the path when the frame was sent, for the estimator.
	deliveredBytes uint64
	deliveredAt    instant
	// sendInterval is the time in which the bytes ahead and this frame were sent.
	sendInterval            time.Duration
	bytesAhead              int
	filledCap, wasSaturated bool
}

// pathTier orders paths by preference. New data uses only the best tier present.
type pathTier int

const (
	tierHealthy pathTier = iota
	tierUnverified
	tierRetiring
	tierLate
	tierSuspect
	tierUnusable
)

// pathState is the engine's state for one path.
type pathState struct {
	handle  *Path
	group   uint64
	addedAt instant
	// mask is this path's bit in record.pathMask. Bits repeat after 64 paths.
	mask uint64
	// err is set when the path is closed.
	err error

	// Sending.
	estimator
	output *outputBatch
	// sentPosition counts encoded bytes, and takenPosition those given to the connection.
	sentPosition, takenPosition uint64
	records                     queue[record]
	// reinjectedCount is the number of oldest records that have a copy elsewhere.
	reinjectedCount int
	// racedCount is the number of oldest records that scheduleRace has passed.
	racedCount     int
	bytesInFlight  int
	acknowledgedAt instant
	// progressAt is acknowledgedAt, or earlier if the path has fallen behind its rate.
	progressAt instant
	// deliveredAt is acknowledgedAt, or the end of a later idle period.
	deliveredAt instant
	// busyAt is the end of the last idle period.
	busyAt    instant
	sendMeter rateMeter
	// pacedUntil is when the new data sent so far has left at the pacing rate.
	pacedUntil instant

	// Receiving.
	parser           frameParser
	hasHello         bool
	receivedPosition uint64
	reportedPosition uint64
	acknowledgeAt    instant
	receivedAt       instant
	dataReceivedAt   instant
	// dataInterval is the smoothed time between arrivals of data.
	dataInterval time.Duration
	receiveMeter rateMeter
	// gapMeter counts the microseconds in which nothing arrived although data was due.
	gapMeter rateMeter

	// Health.
	isVerified, isLate, isSuspect, isRetiring bool
	suspectAt                                 instant
	// isConfirmed is true once both endpoints have verified the path. confirmPosition
	// is the end of the ping whose acknowledgement shows it.
	isConfirmed     bool
	confirmPosition uint64
	// retireAt is when a retiring path closes even if it has records.
	retireAt instant
}

func (p *pathState) isHealthy() bool { return p.isVerified && !p.isSuspect && !p.isRetiring }

func (p *pathState) getOutputSize() int { return int(p.sentPosition - p.takenPosition) }

// canAppend reports whether the path's queues have room for another frame.
func (p *pathState) canAppend() bool {
	return p.records.count < maxRecordCount && p.getOutputSize() < maxOutputBytes
}

// isOverdue reports whether the oldest record is behind its schedule.
func (p *pathState) isOverdue(now instant) bool {
	return p.records.count > 0 && now >= p.records.get(0).overdueAt
}

// isCongested reports whether the path is late, or its RTT has more than doubled.
func (p *pathState) isCongested(now instant) bool {
	limit := p.getDoubledRTT()
	return p.isLate || p.latestRTT > limit || (p.records.count > 0 && now-p.records.get(0).sentAt > limit)
}

// estimateDelay returns the time until a frame sent now would be acknowledged.
func (p *pathState) estimateDelay(now instant) time.Duration {
	delay := p.estimateRTT(p.bytesInFlight + packetSize)
	if p.records.count > 0 {
		delay = max(delay, now-p.records.get(0).sentAt)
	}
	return delay
}

// getReplyTime returns when the next acknowledgement is expected, if the previous
// one arrived at previousAt. The path must have a record.
func (p *pathState) getReplyTime(previousAt instant) instant {
	oldest := p.records.get(0)
	return max(previousAt, oldest.sentAt+p.getMinRTT()) + p.getTransmitTime(oldest.size)
}

// measureGap records the time before size bytes arrived, if it was more than
// twice what they need at the path's average rate.
func (p *pathState) measureGap(now instant, size int) {
	gap := min(now-p.receivedAt, time.Second)
	if gap.Seconds()*p.receiveMeter.getRate(now) > 2*float64(max(size, packetSize)) {
		p.gapMeter.add(now, int(gap.Microseconds()))
	}
}

// appendFrame encodes f. The payload of a data frame is read from stream.
func (p *pathState) appendFrame(f *frame, stream *streamState) (size int) {
	if p.output == nil {
		p.output = batchPool.Get().(*outputBatch)
	}
	output := p.output
	output.startFrame(int(f.length), p.getPayloadSize())
	start := len(output.data)
	output.data = f.appendHeader(output.data)
	if f.kind == frameData {
		output.data = stream.sendBuffer.appendRange(output.data, f.offset, f.offset+f.length)
	} else {
		output.data = append(output.data, make([]byte, f.length)...)
	}
	size = len(output.data) - start
	p.sentPosition += uint64(size)
	return size
}

// takeOutput returns the encoded frames, or nil. The caller releases the batch.
func (p *pathState) takeOutput() *outputBatch {
	output := p.output
	p.output, p.takenPosition = nil, p.sentPosition
	return output
}
