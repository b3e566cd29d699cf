package control

import "golang.org/x/crypto/cryptobyte"

// SpoolOffer tells the owner how much more the client will buffer for slow readers. A session starts with 0.
type SpoolOffer struct{ FreeMiB uint32 }

// SpoolRequest asks the client to raise a stream's limit by Size, although its reader has not caught up.
type SpoolRequest struct {
	Stream uint64
	Size   uint32
}

func (m SpoolOffer) addTo(builder *cryptobyte.Builder) {
	builder.AddUint8(typeSpoolOffer)
	builder.AddUint32(m.FreeMiB)
}

func (m SpoolRequest) addTo(builder *cryptobyte.Builder) {
	builder.AddUint8(typeSpoolRequest)
	builder.AddUint64(m.Stream)
	builder.AddUint32(m.Size)
}

func readSpoolOffer(input *cryptobyte.String) (offer SpoolOffer, isComplete bool) {
	isComplete = input.ReadUint32(&offer.FreeMiB)
	return offer, isComplete
}

func readSpoolRequest(input *cryptobyte.String) (request SpoolRequest, isComplete bool) {
	isComplete = input.ReadUint64(&request.Stream) && input.ReadUint32(&request.Size)
	return request, isComplete
}
