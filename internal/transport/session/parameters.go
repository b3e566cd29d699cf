package session

import "time"

// Protocol constants. Both endpoints must agree on them.
const (
	// ResumeWindow is the time for which a session survives without a path.
	ResumeWindow = 60 * time.Second
	// InitialWindow is the flow control credit of a new stream in each
	// direction. It covers four round trips of a carrier's slow start.
	InitialWindow = 64 << 10
	// MaxControlMessageSize is the largest argument of Session.SendControl.
	MaxControlMessageSize = 64 << 10
	// MaxDestinationLength allows a 255-byte name and a port, with slack.
	MaxDestinationLength = 512

	// helloSize makes the first frame fill a packet: a censor may pass small
	// packets and drop large ones.
	helloSize = 1200
	// maxFrameSize is the plaintext of one TLS record.
	maxFrameSize = 16 << 10
	// maxFieldValue keeps sums of frame fields from overflowing.
	maxFieldValue = 1<<62 - 1
	// maxGapCount bounds the reassembly gaps of a session, and separately the
	// gaps between stream IDs. A sender stays below it by maxRecordCount.
	maxGapCount = 4 * maxRecordCount
	// maxRecordCount bounds the unacknowledged frames of a session for new
	// data, and of a path for everything else.
	maxRecordCount = 4096
	// maxQueuedControlFrames bounds the resets and window updates that a peer
	// can cause without acknowledging them.
	maxQueuedControlFrames = 16384
)

// Path health. journal/session-failure-detection.md has the measurements.
const (
	// initialRTT applies until a path's first acknowledgement.
	initialRTT = 500 * time.Millisecond
	// lateSlack absorbs scheduling delay and the peer's delayed acknowledgement.
	lateSlack = 60 * time.Millisecond
	// maxLateMargin bounds how far earlier gaps on a lossy path can postpone
	// reinjection, and therefore bounds the stall.
	maxLateMargin = 450 * time.Millisecond
	// minProgressDivisor tolerates the halved rate of SCTP after one loss, but not
	// its much lower rate after a timeout.
	minProgressDivisor = 3
	// overdueFactor times its expected delay passes before a frame is reinjected
	// from a path that is slow but not silent. With 1, loss recovery alone caused 10% duplicates.
	overdueFactor = 1.5
	// A saturated session copies at most reinjectionShare of its acknowledged bytes
	// from paths that are not late, while it has lateCreditShare of its credit limit.
	reinjectionShare = 0.03
	lateCreditShare  = 0.1
	// A spare gets copies of a steady flow until it has carried warmUpRoundTrips of that flow.
	warmUpRoundTrips = 3
	// carrierTimeoutMargin above the RTT exceeds a fast retransmit, and is below
	// the least retransmission timeout of native and browser carriers.
	carrierTimeoutMargin = 200 * time.Millisecond
	// A suspect path can start a rendezvous, which costs a relay slot, so its
	// margin is larger than that for reinjection.
	minSuspectMargin = 300 * time.Millisecond
	maxSuspectMargin = 1200 * time.Millisecond
	// suspectPathTimeout outlasts SCTP timeouts of 1, 2 and 4 s in a row.
	suspectPathTimeout = 8 * time.Second
	// recoveryGrace applies after all paths were silent. The cause was probably
	// the client's own link, and its other carriers are still backing off.
	recoveryGrace = 4 * time.Second
	// acknowledgementTimeout closes a path that acknowledges nothing, even if
	// it is the only one or still delivers frames.
	acknowledgementTimeout = 25 * time.Second
	// flushTimeout bounds the wait for a final frame to reach the peer.
	flushTimeout = time.Second

	// A silent path is probed after streamingProbeInterval if it was receiving
	// a steady flow, after activeProbeInterval if the session was active, and
	// then at doubling intervals up to idleProbeInterval. One probe costs about
	// 430 bytes on the wire.
	streamingProbeInterval = 150 * time.Millisecond
	activeProbeInterval    = time.Second
	idleProbeInterval      = 10 * time.Second
)

// Scheduling. journal/session-scheduler.md has the measurements.
const (
	// A write fills whole packets of its carrier. packetSize is the data in one
	// SCTP packet. writeOverhead is the carrier's type byte, TLS's 22 bytes, a
	// data frame's usual header and an acknowledgement.
	packetSize    = 1160
	writeOverhead = 1 + 22 + 16
	// frameDuration sizes frames on faster paths. A TLS record is unreadable
	// until it is complete, so a longer one would look like silence.
	frameDuration = 40 * time.Millisecond
	// The acknowledgement delay is a third of the RTT, within these bounds.
	minAcknowledgementDelay = 2 * time.Millisecond
	maxAcknowledgementDelay = 60 * time.Millisecond
	// acknowledgementBytes of unacknowledged input end the delay.
	acknowledgementBytes = 32 << 10
	// pacingBurst of data may leave at once, which bounds the rate of timer events.
	pacingBurst = 10 * time.Millisecond
	// maxOutputBytes bounds the frames that wait for a blocked connection.
	maxOutputBytes = 256 << 10

	// A stream is sparse while it has sent less than sparseBytes in about the
	// last second, and interactive if it also has at most interactiveBytes to send.
	sparseBytes      = 16 << 10
	interactiveBytes = 2400
	// interactiveAllowance is how far interactive frames may exceed a path's cap.
	interactiveAllowance = 16 << 10
	// interactiveFrameCount consecutive interactive frames, each interactivePause
	// after the last, distinguish a conversation from a handshake and a request.
	interactiveFrameCount = 6
	interactivePause      = 10 * time.Millisecond
	// interactiveHold covers the pauses in a conversation.
	interactiveHold = 30 * time.Second
	// Duplication is limited to twice a chat of 20 messages a second.
	duplicationRate  = 4 << 10
	duplicationBurst = 8 << 10
	// maxSparseRun sparse frames are followed by a bulk frame, against starvation.
	maxSparseRun = 4

	// backlogDuration of unsent data is buffered, so that the scheduler can tell
	// whether a path with a long RTT would finish before the others.
	backlogDuration = 500 * time.Millisecond
	// A sender reports a backlog that lasts bulkDelay. The report holds for bulkHold.
	bulkDelay = 200 * time.Millisecond
	bulkHold  = 1500 * time.Millisecond
)

// Streams.
const (
	// windowDuration of the reader's rate is granted as credit. It keeps the
	// other paths busy while one path's data is reinjected.
	windowDuration = 3 * time.Second
	// minWriteRoom is the free buffer space that wakes a blocked writer.
	minWriteRoom = 16 << 10
	// sweepInterval is the period for returning unused credit and for lingerTimeout.
	sweepInterval = 5 * time.Second
	// lingerTimeout bounds the wait of a closed stream for the peer's FIN.
	lingerTimeout = 60 * time.Second
	// lateReadTimeout bounds how long a complete stream waits for its reader after
	// its session has ended. It matches common server timeouts for a blocked peer.
	lateReadTimeout = 5 * time.Minute
	// maxControlBacklog bounds the unacknowledged control messages.
	maxControlBacklog = 1 << 20
)
