package http2server

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"golang.org/x/net/http2"
)

// describeRequests passes input to a connection in chunks, and returns what its handler saw.
func describeRequests(input []byte, chunkSize int) (requests []string) {
	options := getTestOptions()
	options.MaxBufferedSize = 1 << 30 // When the writer runs must not matter.
	c := New(scriptedConn{}, options, func(request Request, _ *Stream) Canceler {
		requests = append(requests, fmt.Sprintf("%v %q", request.Fields, request.Body))
		return nil
	})
	defer c.finish()
	for chunk := range slices.Chunk(append([]byte(http2.ClientPreface), input...), chunkSize) {
		c.receive(chunk)
		clear(chunk) // The reader reuses its buffer.
	}
	return requests
}

func encodeSplitRequests() []byte {
	var frames bytes.Buffer
	framer := http2.NewFramer(&frames, nil)
	for id := uint32(1); id < 6; id += 2 {
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: []byte(postHeaders[:1]), PadLength: 3})
		_ = framer.WriteContinuation(id, false, nil)
		_ = framer.WriteContinuation(id, true, []byte(postHeaders[1:]))
		_ = framer.WriteData(id, false, []byte("ab"))
		_ = framer.WritePing(false, [8]byte{})
		_ = framer.WriteData(id, true, []byte("cd"))
	}
	return frames.Bytes()
}

func TestEveryDivisionOfTheInputGivesTheRequests(t *testing.T) {
	input := encodeSplitRequests()
	for chunkSize := 1; chunkSize < 2*len(input); chunkSize++ {
		if requests := describeRequests(input, chunkSize); len(requests) != 3 || requests[2][len(requests[2])-6:] != `"abcd"` {
			t.Fatalf("chunks of %d bytes gave %q, expected three requests with the body abcd", chunkSize, requests)
		}
	}
}

func FuzzDivisionOfInput(f *testing.F) {
	f.Add(encodeSplitRequests(), uint8(4))
	f.Fuzz(func(t *testing.T, input []byte, chunkSize uint8) {
		if actual, expected := describeRequests(input, int(chunkSize)+1), describeRequests(input, 1<<20); !slices.Equal(actual, expected) {
			t.Errorf("chunks gave %q, expected %q", actual, expected)
		}
	})
}

func TestOversizedOrInterruptedInputEndsTheConnection(t *testing.T) {
	startBlock := func(p *rawPeer) {
		_ = p.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte(postHeaders)})
	}
	for expected, write := range map[string]func(p *rawPeer){
		"GOAWAY FRAME_SIZE_ERROR, closed": func(p *rawPeer) { _ = p.WriteRawFrame(0xff, 0, 0, make([]byte, maxFrameSize+1)) },
		"GOAWAY PROTOCOL_ERROR, closed": func(p *rawPeer) {
			startBlock(p)
			_ = p.WritePing(false, [8]byte{})
		},
		"GOAWAY ENHANCE_YOUR_CALM, closed": func(p *rawPeer) {
			startBlock(p)
			for range (getTestOptions().MaxHeaderSize+maxFrameSize)/frameHeaderSize + 1 {
				_ = p.WriteContinuation(1, false, nil)
			}
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := startRawPeer(t, true, holdForOneSecond)
			write(p)
			p.expectEvents(t, lingerTimeout, expected)
		})
	}
}

func TestShutdownFinishesOnlyTheExistingStreams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startRawPeer(t, true, func(request Request, stream *Stream) Canceler {
			stream.connection.Shutdown()
			return respondAfter(5*lingerTimeout, nil)(request, stream)
		})
		p.openStream(1, true)
		p.openStream(3, true)
		p.expectEvents(t, 6*lingerTimeout, "GOAWAY NO_ERROR, 3 REFUSED_STREAM, 1 END, closed")
	})
}
