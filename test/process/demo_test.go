//go:build unix

package process_test

import (
	"crypto/sha256"
	"fmt"
	"os/exec"
	"slices"
	"syscall"
	"testing"

	"pathfrost.org/pathfrost/internal/demo"
	"pathfrost.org/pathfrost/internal/process"
)

func TestDemoServesItsFileUnderChurnAndStopsEverything(t *testing.T) {
	t.Parallel()
	stateDirectory := t.TempDir()
	var group process.Group
	defer group.Stop(waitTimeout)
	child, err := group.Start(process.Entry{Name: "demo"},
		exec.Command(executable, "demo", "--socks", allocateAddress(t), "--relay-half-life", "5s", "--state-dir", stateDirectory), nil)
	requireNoError(t, err)
	listEntries := func(role string) []process.Entry {
		entries, _ := process.ReadTable(stateDirectory)
		return slices.DeleteFunc(entries, func(entry process.Entry) bool { return entry.Role != role })
	}
	waitUntil(t, "processes.json is written", func() bool { return len(listEntries("client")) == 1 })
	if len(listEntries("broker")) != 3 || len(listEntries("bridge")) != 3 {
		t.Fatal("processes.json does not list 3 brokers and 3 bridges")
	}

	digest := sha256.New()
	download := newCurl(t, &process.Process{Entry: listEntries("client")[0]}, "--limit-rate", "4M", listEntries("origin")[0].URL)
	download.Stdout = digest
	result := runAsync(download.Run)
	killed := listEntries("relay")
	for _, relay := range killed {
		_ = syscall.Kill(relay.PID, syscall.SIGKILL)
	}
	requireNoError(t, receive(t, "the download", result))
	if _, expected := demo.NewOrigin(); fmt.Sprintf("%x", digest.Sum(nil)) != expected {
		t.Errorf("checksum %x, expected %s", digest.Sum(nil), expected)
	}
	if slices.ContainsFunc(listEntries("relay"), func(relay process.Entry) bool { return slices.Contains(killed, relay) }) {
		t.Error("processes.json still lists a killed relay")
	}

	entries, err := process.ReadTable(stateDirectory)
	requireNoError(t, err)
	child.Signal(syscall.SIGTERM)
	requireNoError(t, receive(t, "the demo's exit", runAsync(child.Wait)))
	for _, entry := range entries {
		if syscall.Kill(entry.PID, 0) == nil {
			t.Errorf("%s outlived the demo", entry.Name)
		}
	}
}
