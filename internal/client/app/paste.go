package app

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"os"
	"strings"

	"pathfrost.org/pathfrost/client"
	"pathfrost.org/pathfrost/internal/cluster/directory"
)

// maxPastedSize is many times the largest link.
const maxPastedSize = 64 << 10

// readTerminalLinks returns nil unless terminal is one that this process may read.
// Its goroutine may outlive ctx, because a read of a terminal cannot be interrupted.
func readTerminalLinks(ctx context.Context, terminal *os.File, logger *slog.Logger) <-chan string {
	if !isForegroundTerminal(terminal) {
		return nil
	}
	links := make(chan string)
	go readLinks(ctx, terminal, links, logger)
	return links
}

// readLinks sends each valid link in input. A link may span lines, as chat programs
// wrap it; an empty line ends an attempt.
func readLinks(ctx context.Context, input io.Reader, links chan<- string, logger *slog.Logger) {
	var pasted string
	for scanner := bufio.NewScanner(input); scanner.Scan(); {
		line := scanner.Text()
		if strings.Contains(line, "://") || len(pasted) > maxPastedSize {
			pasted = ""
		}
		pasted += line
		_, err := directory.ParseLink(pasted)
		switch {
		case err == nil:
			select {
			case links <- pasted:
			case <-ctx.Done():
				return
			}
			pasted = ""
		case pasted != "" && strings.TrimSpace(line) == "":
			logger.Warn("That is not a usable link.", "reason", err)
			pasted = ""
		case pasted != "" && pasted == line:
			logger.Info("Paste the rest of the link, or press Enter if that was all of it.")
		}
	}
}

func adoptLinks(ctx context.Context, links <-chan string, running *client.Client, logger *slog.Logger) {
	for {
		select {
		case <-ctx.Done():
			return
		case link := <-links:
			switch isNewer, err := running.SetLink(link); {
			case err != nil:
				logger.Warn("The link was not accepted.", "reason", err)
			case isNewer:
				logger.Info("Using the new link.")
			default:
				logger.Info("That link is no newer than what Pathfrost already has.")
			}
		}
	}
}
