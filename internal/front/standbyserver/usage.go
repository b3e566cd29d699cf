package standbyserver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"pathfrost.org/pathfrost/internal/front/budget"
	"pathfrost.org/pathfrost/internal/netutil/atomicfile"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/netutil/statefile"
)

const (
	// usageFileName, in the state directory, has a line in usageFormat for each of Budget.ListUsages.
	usageFileName = "standby-usage.txt"
	usageFormat   = "%d-%02d %d\n"
	// saveInterval bounds the bytes that a crash forgets: 250 MB at the default rate.
	saveInterval = 5 * time.Second
)

func (s *Server) getUsagePath() string {
	return filepath.Join(s.options.StateDirectory, usageFileName)
}

func formatUsages(usages []budget.Usage) (content []byte) {
	for _, usage := range usages {
		content = fmt.Appendf(content, usageFormat, usage.Month/12, usage.Month%12+1, usage.ByteCount)
	}
	return content
}

func parseUsages(content []byte) (usages []budget.Usage, _ error) {
	for line := range strings.Lines(string(content)) {
		var year, month int
		var byteCount int64
		if _, err := fmt.Sscanf(line, usageFormat, &year, &month, &byteCount); err != nil || byteCount < 0 || len(usages) > budget.MaxOtherUsageCount {
			break
		}
		usages = append(usages, budget.Usage{Month: 12*year + month - 1, ByteCount: byteCount})
	}
	if len(usages) == 0 || !bytes.Equal(formatUsages(usages), content) {
		return nil, fmt.Errorf("expected 1 to %d lines with a month and a byte count, such as 2027-01 5000", 1+budget.MaxOtherUsageCount)
	}
	return usages, nil
}

// loadUsages counts an unreadable file as all but the reserve, so that neither the operator nor the users lose everything.
func (s *Server) loadUsages() (usages []budget.Usage) {
	if s.options.StateDirectory == "" {
		return nil
	}
	content, err := os.ReadFile(s.getUsagePath())
	if err == nil {
		usages, err = parseUsages(content)
	}
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		return usages
	}
	s.options.Logger.Error("the standby's usage is unknown, so only its reserve is left this month; to reset it, stop the front and delete the file", "path", s.getUsagePath(), "error", err)
	volume := s.options.getLimits().MonthlyBytes
	return []budget.Usage{{Month: budget.GetMonth(time.Now()), ByteCount: volume - volume/100*budget.ReservePercent}}
}

func (s *Server) listUsages() []budget.Usage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.budget.ListUsages()
}

// saveUsages writes each change until ctx ends, and then once more.
func (s *Server) saveUsages(ctx context.Context, saved []budget.Usage) {
	var saver statefile.Saver
	defer saver.Flush()
	for isRunning, hasFailed := s.options.StateDirectory != "", false; isRunning; {
		isRunning = backoff.Sleep(ctx, saveInterval) == nil
		usages := s.listUsages()
		if slices.Equal(usages, saved) {
			continue
		}
		err := saver.Save(func() error { return atomicfile.WriteState(s.getUsagePath(), formatUsages(usages)) })
		if err == nil {
			saved = usages
		} else if errors.Is(err, statefile.ErrPending) {
			continue
		} else if !hasFailed {
			s.options.Logger.Error("cannot save the standby's usage, so a restart would forget it", "error", err)
		}
		hasFailed = err != nil
	}
}
