package transport

import (
	"context"
	"fmt"
	"sync"

	"pathfrost.org/pathfrost/internal/signaling"
)

// FrontReport is the result of testing one front.
type FrontReport struct {
	// IsWorking means that a broker answered through the front.
	IsWorking bool
	// Detail says what was tried and what answered. It has no name or address.
	Detail string
}

// CheckFronts sends a directory request through each front on a new connection, and
// returns the reports in the directory's order.
func (t *Transport) CheckFronts(ctx context.Context) []FrontReport {
	fronts := t.store.Current().Fronts
	reports := make([]FrontReport, len(fronts))
	var checks sync.WaitGroup
	for index, entry := range fronts {
		checks.Go(func() { reports[index] = t.checkFront(ctx, &front{route: t.getRoute(entry), transport: t}) })
	}
	checks.Wait()
	return reports
}

func (t *Transport) checkFront(ctx context.Context, target *front) FrontReport {
	defer target.closeConnections()
	conn, _, failure := target.getConnection(ctx, dialWait{}, (*connection).isAvailable)
	if failure != nil {
		return FrontReport{Detail: failure.describe()}
	}
	body, validate := signaling.NewDirectoryRequest(t.store)
	result := t.runAttempt(ctx, &attempt{front: target}, &message{Request: signaling.Request{Path: signaling.ClientPath, Body: body}}, func(event) {})
	if result.err == nil {
		if err := validate(result.reply); err != nil {
			result.err = &FrontError{Stage: StageReply, Err: err}
		}
	}
	report := FrontReport{IsWorking: result.err == nil, Detail: fmt.Sprintf("%s: a broker answers", conn.source)}
	if result.err != nil {
		report.Detail = Attempt{conn.source, result.err.Stage, result.err.Err}.String()
	}
	if len(conn.failedAttempts) > 0 {
		report.Detail = formatAttempts(conn.failedAttempts) + "; " + report.Detail
	}
	return report
}
