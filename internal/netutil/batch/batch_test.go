package batch

import (
	"bytes"
	"net"
	"slices"
	"testing"
)

type recordingConn struct {
	net.Conn
	writes [][]byte
}

func (c *recordingConn) Write(data []byte) (int, error) {
	c.writes = append(c.writes, bytes.Clone(data))
	return len(data), nil
}

func TestBatchJoinsWritesInOrder(t *testing.T) {
	socket := &recordingConn{}
	conn := &Conn{Conn: socket}
	var expected []byte
	writeBytes := func(sizes ...int) {
		for _, size := range sizes {
			data := bytes.Repeat([]byte{byte(len(expected))}, size)
			expected = append(expected, data...)
			_, _ = conn.Write(data)
		}
	}
	writeBytes(1)
	conn.BeginBatch()
	conn.BeginBatch()
	writeBytes(2, 3)
	_ = conn.EndBatch()
	writeBytes(4, bufferSize+1, bufferSize, 6)
	_ = conn.EndBatch()
	var sizes []int
	for _, data := range socket.writes {
		sizes = append(sizes, len(data))
	}
	if !slices.Equal(sizes, []int{1, 9, bufferSize + 1, bufferSize, 6}) || !bytes.Equal(slices.Concat(socket.writes...), expected) || conn.pending != nil {
		t.Errorf("write sizes are %v", sizes)
	}
}
