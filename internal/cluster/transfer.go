package cluster

import (
	"crypto/tls"
	"time"
)

const (
	// minTransferRate is the least mean rate of a request and its reply, in bytes per second. It bounds
	// how long a peer can prolong a transfer, by maxMessageSize in each direction.
	minTransferRate = 4 << 10
	// transferWriteSize is the payload of one TLS record, and so the smallest step in which a reader sees progress.
	transferWriteSize = 16 << 10
)

// GetTransferTime returns how long size bytes may take on the slowest link that nodes accept.
func GetTransferTime(size int) time.Duration {
	return time.Duration(size) * time.Second / minTransferRate
}

// transfer is a link that carries one request and its reply. Its deadline follows its progress:
// every minTransferRate bytes add a second. It is not safe for concurrent use.
type transfer struct {
	conn     *tls.Conn
	deadline time.Time
}

func startTransfer(conn *tls.Conn) *transfer {
	t := &transfer{conn: conn, deadline: time.Now().Add(getHandshakeTimeout(conn))}
	t.addProgress(transferWriteSize)
	return t
}

func (t *transfer) addProgress(byteCount int) {
	t.deadline = t.deadline.Add(GetTransferTime(byteCount))
	_ = t.conn.SetDeadline(t.deadline) // The next Read or Write reports a closed link.
}

func (t *transfer) Read(buffer []byte) (int, error) {
	count, err := t.conn.Read(buffer)
	t.addProgress(count)
	return count, err
}

func (t *transfer) Write(data []byte) (writtenCount int, err error) {
	for writtenCount < len(data) && err == nil {
		var count int
		count, err = t.conn.Write(data[writtenCount:min(len(data), writtenCount+transferWriteSize)])
		writtenCount += count
		t.addProgress(count)
	}
	return writtenCount, err
}
