package http2server

import (
	"bytes"
	"encoding/binary"
	"strconv"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// maxPooledSize keeps the buffer of one large batch from being charged to every later user of outputPool.
// It holds a full response of the standby.
const maxPooledSize = 20 << 10

// zeroTableSizeUpdate is HPACK's dynamic table size update to 0.
const zeroTableSizeUpdate = 0x20

var outputPool = sync.Pool{New: func() any { return new([]byte) }}

// headerEncoder adds nothing to the peer's table, so connections share it. A table for
// responses would cost each connection more memory than it saves in traffic.
type headerEncoder struct {
	block   bytes.Buffer
	encoder *hpack.Encoder
}

var encoderPool = sync.Pool{New: func() any {
	e := &headerEncoder{}
	e.encoder = hpack.NewEncoder(&e.block)
	e.encoder.SetMaxDynamicTableSizeLimit(0)
	_ = e.encoder.WriteField(hpack.HeaderField{}) // This drops the announcement of the limit. Writes to a buffer cannot fail.
	return e
}}

func encodeWords(words ...uint32) []byte {
	encoded := make([]byte, 0, 8)
	for _, word := range words {
		encoded = binary.BigEndian.AppendUint32(encoded, word)
	}
	return encoded
}

// The methods below need the mutex.

func (c *Connection) getOutputSize() int {
	if c.output == nil {
		return 0
	}
	return len(*c.output)
}

func (c *Connection) queueFrame(frameType http2.FrameType, flags http2.Flags, streamID uint32, payload []byte) {
	if c.phase == phaseAborted {
		return
	}
	if c.output == nil {
		c.output = outputPool.Get().(*[]byte)
	}
	output := append(binary.BigEndian.AppendUint32(*c.output, uint32(len(payload))<<8|uint32(frameType)), byte(flags))
	*c.output = append(binary.BigEndian.AppendUint32(output, streamID), payload...)
}

func (c *Connection) queueReset(streamID uint32, code http2.ErrCode) {
	c.queueFrame(http2.FrameRSTStream, 0, streamID, encodeWords(uint32(code)))
}

// queueSettings sends the settings of net/http in its order, so that a scanner sees no rare server.
func (c *Connection) queueSettings() {
	var payload []byte
	for _, setting := range [...]http2.Setting{
		{ID: http2.SettingMaxFrameSize, Val: maxFrameSize},
		{ID: http2.SettingMaxConcurrentStreams, Val: uint32(c.options.MaxStreams)},
		{ID: http2.SettingMaxHeaderListSize, Val: uint32(c.options.MaxHeaderSize)},
		{ID: http2.SettingHeaderTableSize, Val: initialHeaderTableSize},
		{ID: http2.SettingInitialWindowSize, Val: streamWindowSize},
	} {
		payload = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(payload, uint16(setting.ID)), setting.Val)
	}
	c.queueFrame(http2.FrameSettings, 0, 0, payload)
	c.queueFrame(http2.FrameWindowUpdate, 0, 0, encodeWords(uint32(c.options.ReceiveWindowSize-initialWindowSize)))
}

func (c *Connection) queueHeader(streamID uint32, header *Header) {
	e := encoderPool.Get().(*headerEncoder)
	defer encoderPool.Put(e)
	e.block.Reset()
	if c.needsTableSizeUpdate {
		c.needsTableSizeUpdate = false
		e.block.WriteByte(zeroTableSizeUpdate)
	}
	_ = e.encoder.WriteField(hpack.HeaderField{Name: ":status", Value: strconv.Itoa(header.Status)})
	for _, field := range header.Fields {
		_ = e.encoder.WriteField(field)
	}
	frameType := http2.FrameHeaders
	for ; e.block.Len() > maxFrameSize; frameType = http2.FrameContinuation {
		c.queueFrame(frameType, 0, streamID, e.block.Next(maxFrameSize))
	}
	c.queueFrame(frameType, http2.FlagHeadersEndHeaders, streamID, e.block.Bytes())
}

// unlockAndFlush releases the mutex and has the queued frames sent.
func (c *Connection) unlockAndFlush() {
	if c.getOutputSize()+c.copiedSize > c.options.MaxBufferedSize {
		c.abortLocked()
	}
	if c.output != nil && !c.isWriting {
		c.isWriting = true
		if c.socket == nil || !c.writeOutput(false) {
			go c.writeBlockedOutput()
		}
	}
	if isBusy := len(c.streams) > c.partialCount; isBusy != c.isBusy && c.options.OnBusyChange != nil {
		c.isBusy = isBusy
		c.options.OnBusyChange(isBusy)
	}
	if c.phase == phaseDraining && len(c.streams) == 0 && !c.isWriting {
		c.startLingering()
	}
	// The slices of an incomplete request have spare capacity, and so has output.
	heldSize := len(c.streams)*streamCost + c.partialSize*2 + c.copiedSize + 2*c.keptSize + c.inputSize + c.getOutputSize()*3/2 + c.batchSize
	change := heldSize/chargeUnit*chargeUnit - c.chargedSize
	c.chargedSize += change
	c.mutex.Unlock()
	c.options.ChargeMemory(int64(change))
}

func (c *Connection) writeBlockedOutput() {
	c.mutex.Lock()
	defer c.unlockAndFlush()
	c.writeOutput(true)
}

// writeOutput releases the mutex around each write. It returns false if it would have to wait for the peer but may not.
func (c *Connection) writeOutput(mayBlock bool) (isDone bool) {
	for c.phase != phaseAborted && (c.output != nil || c.hasBacklog()) {
		if !mayBlock && c.hasBacklog() {
			return false
		}
		var err error
		if c.hasBacklog() {
			c.waitForBacklog()
		} else {
			err = c.writeBatch()
		}
		if err != nil {
			c.abortLocked()
		}
		c.resumeBlockedStreams()
	}
	c.isWriting, c.batchSize, c.output = false, 0, nil
	return true
}

func (c *Connection) hasBacklog() bool { return c.socket != nil && c.socket.HasBacklog() }

func (c *Connection) waitForBacklog() {
	c.mutex.Unlock()
	defer c.mutex.Lock()
	defer time.AfterFunc(c.options.WriteTimeout, c.Abort).Stop()
	c.socket.WaitForBacklog()
}

// writeBatch blocks only without a socket.
func (c *Connection) writeBatch() error {
	batch := c.output
	c.output, c.batchSize = nil, cap(*batch)
	if c.socket == nil {
		_ = c.conn.SetWriteDeadline(time.Now().Add(c.options.WriteTimeout)) // The write reports a closed socket.
	}
	c.mutex.Unlock()
	defer c.mutex.Lock()
	_, err := c.conn.Write(*batch)
	if *batch = (*batch)[:0]; cap(*batch) <= maxPooledSize {
		outputPool.Put(batch)
	}
	return err
}
