package session

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/test/testutil/fulltier"
)

// TestSimulationDetectsMutations compiles the package with one mechanism removed,
// and requires the simulation to report the corresponding violation.
func TestSimulationDetectsMutations(t *testing.T) {
	fulltier.Require(t)
	mutations := []struct{ name, file, original, replacement, expected string }{
		{"no data retransmission", "acknowledge.go", "e.requeueData(frame.stream, frame.Offset, getSendEnd(&frame.Frame))", "", "P1|P2"},
		{"no control retransmission", "acknowledge.go", "e.controlFrames.Push(frame.Frame)", "", "stalled"},
		{
			"no data deduplication", "stream_receive.go", "	end := frame.GetEnd()\n",
			"	frame.Offset = max(frame.Offset, stream.received.Prefix)\n	end := frame.GetEnd()\n", "P1",
		},
		{"no open deduplication", "stream_admission.go", "e.usedStreamIDs.Add(id, id+1)", "", "P1"},
		{"release before acknowledgement", "stream_send.go", "		e.recordDataFrame(path, stream, &frame, false)\n", "		stream.acknowledged.Add(0, stream.sentOffset)\n", "P3"},
		{"acknowledgement without storage", "receive.go", "isStored = false", "isStored = true", "P3"},
		{"clean EOF after a failure", "stream_receive.go", "case s.isFullyReceived():", "case s.isFullyReceived() || s.err != nil:", "P2"},
	}
	for _, mutation := range mutations {
		t.Run(mutation.name, func(t *testing.T) {
			t.Parallel()
			overlayPath := writeOverlay(t, mutation.file, mutation.original, mutation.replacement)
			output, err := exec.Command("go", "test", "-vet=off", "-timeout", "5m", "-overlay", overlayPath, "-run", "^TestSimulatedFaults$", ".").CombinedOutput()
			for expected := range strings.SplitSeq(mutation.expected, "|") {
				if err != nil && strings.Contains(string(output), "violation with") && strings.Contains(string(output), expected) {
					return
				}
			}
			t.Fatalf("expected a violation containing %q, got error %v and output:\n%s", mutation.expected, err, output)
		})
	}
}

// writeOverlay returns the path of a build overlay that replaces original in file.
func writeOverlay(t *testing.T, file, original, replacement string) string {
	source, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	if count := strings.Count(string(source), original); count != 1 {
		t.Fatalf("%s contains %q %d times, expected once", file, original, count)
	}
	mutatedPath, overlayPath := filepath.Join(t.TempDir(), file), filepath.Join(t.TempDir(), "overlay.json")
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {file: mutatedPath}})
	if err != nil {
		t.Fatal(err)
	}
	for path, content := range map[string]string{mutatedPath: strings.Replace(string(source), original, replacement, 1), overlayPath: string(overlay)} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return overlayPath
}
