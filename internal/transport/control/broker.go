package control

import "golang.org/x/crypto/cryptobyte"

// BrokerAccess tells the client that the owner passes a BrokerRequest on. An owner that has not
// sent it may ignore them.
type BrokerAccess struct{}

// BrokerRequest is a client's signaling request, which the owner cannot open. The owner sends one
// BrokerReply for it, unless it is cancelled.
type BrokerRequest struct {
	// ID differs among the session's requests in progress.
	ID   uint32
	Body []byte
}

// BrokerCancel tells the owner that the client no longer waits for a reply.
type BrokerCancel struct{ ID uint32 }

// BrokerStatus says what became of a BrokerRequest. A value of a later release is a BrokerFailed.
type BrokerStatus uint8

const (
	// BrokerReplied means that Body is a signaling reply.
	BrokerReplied BrokerStatus = iota
	// BrokerUnreachable means that no broker has acted on the request.
	BrokerUnreachable
	// BrokerFailed means that a broker may have acted on the request, and gave no reply.
	BrokerFailed
)

// BrokerReply ends a BrokerRequest.
type BrokerReply struct {
	ID     uint32
	Status BrokerStatus
	Body   []byte
}

func (BrokerAccess) addTo(builder *cryptobyte.Builder) { builder.AddUint8(typeBrokerAccess) }

func (m BrokerRequest) addTo(builder *cryptobyte.Builder) {
	builder.AddUint8(typeBrokerRequest)
	builder.AddUint32(m.ID)
	builder.AddUint16LengthPrefixed(func(builder *cryptobyte.Builder) { builder.AddBytes(m.Body) })
}

func (m BrokerCancel) addTo(builder *cryptobyte.Builder) {
	builder.AddUint8(typeBrokerCancel)
	builder.AddUint32(m.ID)
}

func (m BrokerReply) addTo(builder *cryptobyte.Builder) {
	builder.AddUint8(typeBrokerReply)
	builder.AddUint32(m.ID)
	builder.AddUint8(uint8(m.Status))
	builder.AddUint16LengthPrefixed(func(builder *cryptobyte.Builder) { builder.AddBytes(m.Body) })
}

func readBrokerRequest(input *cryptobyte.String) (m BrokerRequest, isComplete bool) {
	isComplete = input.ReadUint32(&m.ID) && input.ReadUint16LengthPrefixed((*cryptobyte.String)(&m.Body))
	return m, isComplete
}

func readBrokerCancel(input *cryptobyte.String) (m BrokerCancel, isComplete bool) {
	isComplete = input.ReadUint32(&m.ID)
	return m, isComplete
}

func readBrokerReply(input *cryptobyte.String) (m BrokerReply, isComplete bool) {
	isComplete = input.ReadUint32(&m.ID) && input.ReadUint8((*uint8)(&m.Status)) && input.ReadUint16LengthPrefixed((*cryptobyte.String)(&m.Body))
	return m, isComplete
}
