package client

import (
	"io"
	"sync"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/splice/tuning"
)

// readerLevel tells the exit how fast the caller of Read and WriteTo takes bytes.
type readerLevel struct {
	// isOverridden is set by SetReaderLevel.
	isOverridden atomic.Bool
	// mutex guards meter, which is nil before the first read.
	mutex sync.Mutex
	meter *tuning.ReaderMeter
}

// SetReaderLevel is for the proxy and the TUN device, which measure the application behind their
// own buffers. Other programs need not call it: until they do, Read and WriteTo measure the level.
func (c *Conn) SetReaderLevel(level int) {
	c.level.isOverridden.Store(true)
	c.stream.SetReaderLevel(level)
}

func (c *Conn) recordRead(size int) {
	if c.level.isOverridden.Load() {
		return
	}
	c.level.mutex.Lock()
	defer c.level.mutex.Unlock()
	if c.level.meter == nil {
		c.level.meter = tuning.NewReaderMeter(nil, c.stream.SetReaderLevel)
	}
	c.level.meter.RecordDelivery(time.Now(), size)
}

// meteredWriter counts what output takes as reads of conn.
type meteredWriter struct {
	conn   *Conn
	output io.Writer
}

func (w meteredWriter) Write(data []byte) (int, error) {
	size, err := w.output.Write(data)
	w.conn.recordRead(size)
	return size, err
}
