package app

import (
	"log/slog"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster/directory"
)

func TestWrappedLinkIsJoinedAndOtherTextIsRefused(t *testing.T) {
	link := (&directory.Link{RootKey: make([]byte, 32), Bootstrap: &directory.Directory{Fronts: []directory.Front{{URL: "https://front"}}}}).String()
	input := "hello\n\n" + link[:30] + "\n" + link[:40] + "\n" + link[40:] + "\n"
	links := make(chan string, 4)
	var log strings.Builder
	readLinks(t.Context(), strings.NewReader(input), links, slog.New(slog.NewTextHandler(&log, nil)))
	if len(links) != 1 || <-links != link || !strings.Contains(log.String(), "must start with") {
		t.Fatalf("expected one link and one refusal; log:\n%s", &log)
	}
}
