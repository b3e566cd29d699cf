package signaling

import "pathfrost.org/pathfrost/internal/signaling/smallhpke"

func encapsulateKey(brokerKey [32]byte) ([]byte, Sender, error) {
	return smallhpke.NewSender(brokerKey, HPKEInfo)
}
