package carrier

import (
	"encoding/binary"
	"fmt"
)

const (
	// MaxBatchSize bounds a batch, which is one WebSocket message.
	MaxBatchSize = 32 << 10
	// BatchOverhead is the big-endian length before each datagram of a batch.
	BatchOverhead = 2
)

// AppendToBatch appends a datagram of 1 to MaxDatagramSize bytes to batch.
func AppendToBatch(batch, datagram []byte) []byte {
	return append(binary.BigEndian.AppendUint16(batch, uint16(len(datagram))), datagram...)
}

// ParseBatch appends the datagrams of a non-empty batch to datagrams. They alias batch.
func ParseBatch(datagrams [][]byte, batch []byte) ([][]byte, error) {
	for {
		if len(batch) < BatchOverhead {
			return nil, fmt.Errorf("%w: batch ends before a datagram's length", ErrProtocol)
		}
		size := int(binary.BigEndian.Uint16(batch))
		batch = batch[BatchOverhead:]
		if maxSize := min(MaxDatagramSize, len(batch)); size == 0 || size > maxSize {
			return nil, fmt.Errorf("%w: datagram has length %d, expected 1 to %d", ErrProtocol, size, maxSize)
		}
		datagrams, batch = append(datagrams, batch[:size:size]), batch[size:]
		if len(batch) == 0 {
			return datagrams, nil
		}
	}
}
