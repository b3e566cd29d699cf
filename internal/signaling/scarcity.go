package signaling

import "pathfrost.org/pathfrost/internal/nat"

const (
	// scarcityMarker starts the claim of a directory request that asks for a Scarcity, and the payload
	// of its reply. It differs from the first byte of a directory, which starts the reply to any other request.
	scarcityMarker = 0xff
	// completeFlag follows the flags of the relay classes.
	completeFlag = 0x80
)

// Scarcity says for which relays new or resuming sessions wait. It is not authenticated: a front
// that forges it can cost a client its spares, which that front could also refuse to replace.
type Scarcity struct {
	// IsScarce is indexed by relay class.
	IsScarce [nat.ClassCount]bool
	// IsComplete is false if the broker does not reach every other broker.
	IsComplete bool
}

// IsScarcityRequest reports whether the envelope came from Client.FetchScarcity.
func (e *Envelope) IsScarcityRequest() bool {
	return e.IsDirectoryRequest() && len(e.Claim) > 0 && e.Claim[0] == scarcityMarker
}

// MakeScarcityReply returns the reply to a request for which IsScarcityRequest is true.
func (e *Envelope) MakeScarcityReply(scarcity Scarcity, signedDirectory []byte) []byte {
	var flags uint8
	if scarcity.IsComplete {
		flags = completeFlag
	}
	for class, isScarce := range scarcity.IsScarce {
		if isScarce {
			flags |= 1 << class
		}
	}
	return append(e.MakeWrongKeyReply([]byte{scarcityMarker, flags}), signedDirectory...)
}

// cutScarcity splits the payload of the reply to a directory request.
func cutScarcity(payload []byte) (scarcity Scarcity, signedDirectory []byte) {
	if len(payload) < 2 || payload[0] != scarcityMarker {
		return Scarcity{}, payload
	}
	scarcity.IsComplete = payload[1]&completeFlag != 0
	for class := range scarcity.IsScarce {
		scarcity.IsScarce[class] = payload[1]&(1<<class) != 0
	}
	return scarcity, payload[2:]
}
