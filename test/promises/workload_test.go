//go:build lab

package promises

import (
	"math"
	"math/rand/v2"
	"time"
)

// replyThenAbort is the kind of stream whose bytes must arrive although a reset follows them.
const replyThenAbort = "reply-then-abort"

func drawOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func drawDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(random.Int64N(int64(maximum-minimum)+1))
}

// drawSize is log-uniform, with extra weight near the documented frame and window sizes.
func drawSize(random *rand.Rand, maximum int) int {
	if random.IntN(5) == 0 {
		return max(0, min(maximum, drawOne(random, 0, 1100, 16384, 65536)+drawOne(random, -21, -1, 0, 0, 1)))
	}
	return int(math.Pow(float64(maximum), random.Float64()))
}

// drawStream returns a finite stream of at most maximumSize bytes each way.
func drawStream(random *rand.Rand, maximumSize int) streamPlan {
	plan := streamPlan{Protocol: drawOne(random, socks, socks, connect)}
	for _, end := range []*endpointPlan{&plan.Application, &plan.Destination} {
		*end = endpointPlan{ByteCount: drawSize(random, maximumSize), ChunkSize: drawOne(random, 100, 1400, 16384, 100000)}
	}
	first, second, side := &plan.Application, &plan.Destination, "application"
	if random.IntN(2) == 0 {
		first, second, side = second, first, "destination"
	}
	kind := drawOne(random, "duplex", "half-close", "close", "abort", "abort-while-receiving", "abort-after-eof", "abort-while-opening", replyThenAbort, "slow-reader", "pipelined", "http")
	plan.Kind = kind + "/" + side
	switch kind {
	case "half-close":
		second.WriteTrigger = afterEOF
	case "close":
		first.WriteTrigger, first.Ending = afterAllBytes, fullClose
		second.EndTrigger = drawOne(random, immediately, afterEOF)
	case "abort":
		first.Ending, first.EndDelay = abort, drawOne(random, 0, time.Millisecond, 300*time.Millisecond)
		second.EndTrigger = afterEOF
	case "abort-while-receiving":
		// The proxy reads and writes the socket when the reset arrives, and only one of the two calls reports it.
		first.Ending, first.EndDelay = abort, drawDuration(random, 0, time.Second)
		first.ReadInterval = drawOne(random, 0, 2*time.Second)
		second.ByteCount, second.ChunkSize, second.EndTrigger = 2*maximumSize, 16384, afterEOF
	case "abort-after-eof":
		first.WriteTrigger, first.Ending = afterEOF, abort
	case "abort-while-opening":
		plan.Kind, plan.Protocol = kind, drawOne(random, socksPipelined, connectPipelined)
		plan.Application.Ending, plan.Application.EndDelay = abort, drawDuration(random, 0, 100*time.Millisecond)
	case replyThenAbort:
		// A server that rejects an upload does this. The reply is one segment, so it precedes the reset.
		first.ByteCount, first.ChunkSize, first.WriteTrigger, first.Ending = 1+random.IntN(1000), 1000, afterFirstByte, abort
		second.ByteCount, second.EndTrigger = drawOne(random, 1, maximumSize), afterEOF
	case "slow-reader":
		first.ByteCount, first.WriteTrigger, first.Ending = maximumSize, afterAllBytes, drawOne(random, halfClose, fullClose)
		second.ReadInterval = time.Duration(int(3*time.Second) / (maximumSize>>14 + 1))
	case "pipelined":
		plan.Kind, plan.Protocol = kind, drawOne(random, socksPipelined, connectPipelined)
	case "http":
		plan.Kind, plan.Protocol = kind, plainHTTP
		plan.Application.EndTrigger = afterEOF
		plan.Destination.WriteTrigger, plan.Destination.Ending = afterAllBytes, drawOne(random, fullClose, fullClose, abort)
	}
	return plan
}

// planPacedEndpoint writes a chunk at each interval, the last at or after duration.
func planPacedEndpoint(chunkSize int, interval, duration time.Duration) endpointPlan {
	chunkCount := int((max(duration, 0)+interval-1)/interval) + 1
	return endpointPlan{ByteCount: chunkSize * chunkCount, ChunkSize: chunkSize, WriteInterval: interval}
}

// planLongStream returns a stream of the given kind that stays open for duration.
func planLongStream(kind string, duration time.Duration) streamPlan {
	plan := streamPlan{Kind: kind, Protocol: socks}
	audio := planPacedEndpoint(2000, 200*time.Millisecond, duration)
	// This exceeds the socket buffers and the initial window.
	bulk := endpointPlan{ByteCount: 1 << 20, ChunkSize: 32 << 10, Ending: fullClose}
	blocked := endpointPlan{IsReaderBlocked: true, EndTrigger: afterEOF}
	switch kind {
	case "chat":
		plan.Application = planPacedEndpoint(100, 250*time.Millisecond, duration)
		plan.Destination = plan.Application
	case "idle":
		plan.Application = planPacedEndpoint(100, max(duration, time.Second), duration)
		plan.Destination = plan.Application
	case "download":
		plan.Destination = audio
	case "upload":
		plan.Protocol, plan.Application = connect, audio
	case "http-download":
		plan.Protocol, plan.Application.EndTrigger, plan.Destination = plainHTTP, afterEOF, audio
		plan.Destination.WriteTrigger, plan.Destination.Ending = afterAllBytes, fullClose
	case "blocked-application":
		plan.Application, plan.Destination = blocked, bulk
	case "blocked-destination":
		plan.Application, plan.Destination = bulk, blocked
	}
	return plan
}

// planExchange returns one small request and its response.
func planExchange(kind string) streamPlan {
	return streamPlan{
		Kind: kind, Protocol: socks,
		Application: endpointPlan{ByteCount: 300, ChunkSize: 300},
		Destination: endpointPlan{ByteCount: 3000, ChunkSize: 3000, WriteTrigger: afterEOF},
	}
}
