package session

import (
	"bytes"
	"io"
	"testing"
	"time"
)

// gatedWriter blocks each write until isOpen is closed.
type gatedWriter struct {
	isOpen <-chan struct{}
	buffer bytes.Buffer
}

func (w *gatedWriter) Write(data []byte) (int, error) {
	<-w.isOpen
	return w.buffer.Write(data)
}

func TestStrictPoolBoundsBlockedTransfersAndStopsNone(t *testing.T) {
	const poolBytes, streamCount = 1 << 20, 100
	for _, direction := range []string{"download", "upload"} {
		t.Run(direction, func(t *testing.T) {
			pool := NewStrictBufferPool(poolBytes)
			runWithPair(t, Config{Pool: pool}, Config{}, func(t *testing.T, pair *sessionPair, _ *Path) {
				expected, results := generateBytes(3*InitialWindow), make(chan []byte)
				startTransfer := func(isOpen <-chan struct{}) {
					receiver, sender := pair.openStream(t)
					if direction == "upload" {
						receiver, sender = sender, receiver
					}
					go func() {
						_, _ = sender.Write(expected)
						_ = sender.CloseWrite()
					}()
					go func() {
						output := &gatedWriter{isOpen: isOpen}
						_, _ = io.Copy(output, receiver)
						results <- output.buffer.Bytes()
					}()
					time.Sleep(time.Second)
				}
				requireResult := func() {
					select {
					case received := <-results:
						if !bytes.Equal(received, expected) {
							t.Errorf("received %d bytes that differ from the expected %d", len(received), len(expected))
						}
					case <-time.After(time.Second):
						t.Fatal("no transfer completed within 1 s on a path without delay")
					}
				}
				areOpen, isOpen := make(chan struct{}), make(chan struct{})
				for range streamCount {
					startTransfer(areOpen)
				}
				pair.client.lock()
				usedBytes := pair.client.engine.budget.usedBytes
				pair.client.unlock()
				if limit := int64(poolBytes + streamCount*blockSize); usedBytes > limit {
					t.Errorf("the client holds %d bytes, expected at most %d", usedBytes, limit)
				}
				close(isOpen)
				startTransfer(isOpen)
				requireResult()
				close(areOpen)
				for range streamCount {
					requireResult()
				}
			})
			if usedBytes := pool.usedBytes.Load(); usedBytes != 0 {
				t.Errorf("%d bytes of the pool are in use after every transfer, expected 0", usedBytes)
			}
		})
	}
}
