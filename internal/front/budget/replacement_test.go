package budget

import (
	"testing"
	"time"
)

func TestAllReplacementsOfALargePrefixAreAdmittedAtOnce(t *testing.T) {
	const key, lostCount = 1, 1000
	limits := newLimits()
	limits.MaxFlows = 50_000
	s := newSimulation(t, limits, 0)
	for range lostCount / prefixAttachRate {
		s.addSenders(prefixAttachRate, key, 0, true)
		s.run(time.Second)
	}
	for _, lost := range s.senders {
		lost.GrantReplacement(s.now)
	}
	for index := range lostCount {
		flow, refusal := s.Admit(key, true, s.now)
		if flow == nil {
			t.Fatalf("replacement %d of %d was refused for %v", index+1, lostCount, refusal)
		}
		defer flow.Close()
	}
	if _, refusal := s.Admit(key, true, s.now); refusal != RefusalPrefix {
		t.Errorf("a further new session got refusal %v, expected %v", refusal, RefusalPrefix)
	}
}
