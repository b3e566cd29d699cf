package brokerlink

import (
	"testing"

	"pathfrost.org/pathfrost/internal/signaling/token"
)

func FuzzParseOrigin(f *testing.F) {
	sample := Origin{Session: 1 << 63, Source: token.SourceTag{17: 1}}
	if parsed, err := parseOrigin(sample.marshal() + "ff"); err != nil || parsed != sample {
		f.Fatalf("%+v became %+v with error %v", sample, parsed, err)
	}
	if _, err := parseOrigin(sample.marshal()[2:]); err == nil {
		f.Fatal("a truncated origin was accepted")
	}
	f.Add(sample.marshal())
	f.Fuzz(func(t *testing.T, text string) {
		if origin, err := parseOrigin(text); err == nil {
			if again, err := parseOrigin(origin.marshal()); err != nil || again != origin {
				t.Errorf("%+v became %+v with error %v", origin, again, err)
			}
		}
	})
}
