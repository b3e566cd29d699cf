package main

import "testing"

const (
	leadingSections = "\x00asm\x01\x00\x00\x00" + "\x05\x03\x01\x00\x01"
	customSection   = "\x00\x02\x01x"
	// splitModule has "cd" at offset 5, then "ab" at offset 1.
	splitModule = leadingSections + "\x0b\x0f\x02" + "\x00\x41\x05\x0b\x02cd" + "\x00\x41\x01\x0b\x02ab" + customSection
)

func TestMergedSegmentInitializesTheSameMemory(t *testing.T) {
	const expected = leadingSections + "\x0b\x0d\x01" + "\x00\x41\x00\x0b\x07\x00ab\x00\x00cd" + customSection
	if merged, err := mergeDataSegments([]byte(splitModule)); err != nil || string(merged) != expected {
		t.Errorf("merged = %q, %v; expected %q", merged, err, expected)
	}
	for length := range len(splitModule) - len(customSection) {
		if _, err := mergeDataSegments([]byte(splitModule[:length])); err == nil {
			t.Errorf("no error for the first %d bytes", length)
		}
	}
}

func FuzzMergingIsIdempotent(f *testing.F) {
	f.Add([]byte(splitModule))
	f.Fuzz(func(t *testing.T, module []byte) {
		merged, err := mergeDataSegments(module)
		if err != nil {
			return
		}
		if again, err := mergeDataSegments(merged); err != nil || string(again) != string(merged) {
			t.Errorf("merging again changed the module, or failed: %v", err)
		}
	})
}
