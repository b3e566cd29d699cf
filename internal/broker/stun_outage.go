package broker

import (
	"slices"
	"sync/atomic"

	"pathfrost.org/pathfrost/internal/nat"
)

// minOutageAnswerCount answers in a row without STUN are rare while its servers work.
const minOutageAnswerCount = 2

// stunOutage infers from relays' answers whether STUN is down for everyone. A client that has never had
// a UDP reply cannot tell that from a block of its UDP, under which it would only waste slots.
// The zero value knows of no outage. It is safe for concurrent use.
type stunOutage struct{ answerCount atomic.Int64 }

// recordAnswer takes the first post of each answer.
func (o *stunOutage) recordAnswer(answer nat.Descriptor) {
	if len(answer.LocalPorts) > 0 {
		o.answerCount.Add(1)
	} else if slices.ContainsFunc(answer.Candidates, func(c nat.Candidate) bool { return c.Type != nat.CandidateHost }) {
		o.answerCount.Store(0)
	}
}

func (o *stunOutage) isActive() bool { return o.answerCount.Load() >= minOutageAnswerCount }
