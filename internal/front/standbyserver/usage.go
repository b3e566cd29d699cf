package standbyserver

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"pathfrost.org/pathfrost/internal/front/budget"
	"pathfrost.org/pathfrost/internal/netutil/atomicfile"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/netutil/statefile"
)

const (
	// usageFileName, in the state directory, has the month and its byte count in usageFormat.
	usageFileName = "standby-usage.txt"
	usageFormat   = "%d-%02d %d\n"
	// saveInterval bounds the bytes that a crash forgets: 250 MB at the default rate.
	saveInterval = 5 * time.Second
)

func (s *Server) getUsagePath() string {
	return filepath.Join(s.options.StateDirectory, usageFileName)
}

func formatUsage(usage budget.Usage) []byte {
	return fmt.Appendf(nil, usageFormat, usage.Month/12, usage.Month%12+1, usage.ByteCount)
}

func parseUsage(content []byte) (usage budget.Usage, _ error) {
	var year, month int
	_, err := fmt.Sscanf(string(content), usageFormat, &year, &month, &usage.ByteCount)
	usage.Month = 12*year + month - 1
	if err != nil || usage.ByteCount < 0 || string(formatUsage(usage)) != string(content) {
		return budget.Usage{}, errors.New("expected one line with a month and a byte count, such as 2027-01 5000")
	}
	return usage, nil
}

// loadUsage counts an unreadable file as all but the reserve, so that neither the operator nor the users lose everything.
func (s *Server) loadUsage() (usage budget.Usage) {
	if s.options.StateDirectory == "" {
		return usage
	}
	content, err := os.ReadFile(s.getUsagePath())
	if err == nil {
		usage, err = parseUsage(content)
	}
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		return usage
	}
	s.options.Logger.Error("the standby's usage is unknown, so only its reserve is left this month; to reset it, stop the front and delete the file", "path", s.getUsagePath(), "error", err)
	volume := s.options.getLimits().MonthlyBytes
	return budget.Usage{Month: budget.GetMonth(time.Now()), ByteCount: volume - volume/100*budget.ReservePercent}
}

func (s *Server) getUsage() budget.Usage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.budget.GetUsage()
}

// saveUsage writes each change until ctx ends, and then once more.
func (s *Server) saveUsage(ctx context.Context, saved budget.Usage) {
	var saver statefile.Saver
	defer saver.Flush()
	for isRunning, hasFailed := s.options.StateDirectory != "", false; isRunning; {
		isRunning = backoff.Sleep(ctx, saveInterval) == nil
		usage := s.getUsage()
		if usage == saved {
			continue
		}
		err := saver.Save(func() error { return atomicfile.WriteState(s.getUsagePath(), formatUsage(usage)) })
		if err == nil {
			saved = usage
		} else if errors.Is(err, statefile.ErrPending) {
			continue
		} else if !hasFailed {
			s.options.Logger.Error("cannot save the standby's usage, so a restart would forget it", "error", err)
		}
		hasFailed = err != nil
	}
}
