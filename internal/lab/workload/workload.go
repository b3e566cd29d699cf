// Package workload runs the traffic that a scenario gives to one host.
package workload

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/lab/analysis"
	"pathfrost.org/pathfrost/internal/lab/scenario"
	"pathfrost.org/pathfrost/internal/lab/traffic"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
)

// Defaults of a workload, and what an application does after a failure.
const (
	defaultAudioRate    = 64_000 / 8
	defaultMessageSize  = 100
	defaultChatInterval = 50 * time.Millisecond
	defaultPageSize     = 500_000
	retryDelay          = time.Second
)

// Runner runs one application's workloads.
type Runner struct {
	Application *traffic.Application
	// DirectApplication runs the streams of workloads with Direct.
	DirectApplication *traffic.Application
	// RunDuration is the scenario's. A stream without a duration lasts beyond it.
	RunDuration time.Duration
	// NewRandom returns the generator of the workload at an index, or of the choice among them at -1.
	NewRandom func(index int) *rand.Rand
	// RunSiteTask runs the kinds of workload that fetch size bytes from the site, and reports success.
	RunSiteTask func(workload scenario.Workload, size int64, task *analysis.Task) bool
	// OnTask, if set, receives each finished task.
	OnTask func(analysis.Task)
}

// Run runs the workloads without a weight and one of those with a weight, side by
// side. No task starts after startContext ends, and running ones end with ctx.
func (r Runner) Run(ctx, startContext context.Context, workloads []scenario.Workload, launched time.Time) {
	chosenIndex, totalWeight, choice := -1, 0.0, r.NewRandom(-1)
	for index, workload := range workloads {
		totalWeight += workload.Weight
		if choice.Float64()*totalWeight < workload.Weight {
			chosenIndex = index
		}
	}
	var running sync.WaitGroup
	for index, workload := range workloads {
		if workload.Weight > 0 && index != chosenIndex {
			continue
		}
		running.Go(func() {
			random := r.NewRandom(index)
			delay := time.Until(launched.Add(scenario.DrawDuration(workload.Start, random, 0)))
			for completedCount := 0; (workload.Repeat || completedCount < workload.Count) && backoff.Sleep(startContext, delay) == nil; {
				delay = retryDelay
				if r.runTask(ctx, workload, random) {
					completedCount, delay = completedCount+1, scenario.DrawDuration(workload.Pause, random, 0)
				}
			}
		})
	}
	running.Wait()
}

// runTask runs the workload once and reports whether it completed.
func (r Runner) runTask(ctx context.Context, workload scenario.Workload, random *rand.Rand) bool {
	if workload.Direct {
		r.Application = r.DirectApplication
	}
	task := analysis.Task{Client: r.Application.Client, Label: workload.Name, Kind: workload.Kind, Rate: workload.Rate.Draw(random, 0), Start: time.Now()}
	duration := scenario.DrawDuration(workload.Duration, random, 2*r.RunDuration)
	drawSize := func(fallback float64) int64 { return max(1, int64(workload.Size.Draw(random, fallback))) }
	runPaced := func(request traffic.Request) bool {
		if workload.Interval.IsSet() {
			request.SetPace(task.Rate, scenario.DrawDuration(workload.Interval, random, 0))
		}
		return r.Application.RunStream(ctx, request)
	}
	switch workload.Kind {
	case scenario.Download:
		task.IsComplete = runPaced(traffic.NewDownload(task.Label, drawSize(0), task.Rate))
	case scenario.Upload:
		task.IsComplete = runPaced(traffic.NewUpload(task.Label, drawSize(0), task.Rate))
	case scenario.Audio:
		if task.Rate == 0 {
			task.Rate = defaultAudioRate
		}
		task.IsComplete = runPaced(traffic.NewDownload(task.Label, max(1, int64(task.Rate*duration.Seconds())), task.Rate))
	case scenario.Chat:
		interval := max(time.Millisecond, scenario.DrawDuration(workload.Interval, random, defaultChatInterval))
		task.IsComplete = r.Application.RunStream(ctx, traffic.NewChat(task.Label, int(drawSize(defaultMessageSize)), interval, max(duration, interval)))
	case scenario.Web:
		task.IsComplete = r.Application.RunPage(ctx, task.Label, drawSize(defaultPageSize), workload.ObjectCount, random)
	default:
		task.IsComplete = r.RunSiteTask(workload, drawSize(defaultPageSize), &task)
	}
	task.End = time.Now()
	if r.OnTask != nil {
		r.OnTask(task)
	}
	return task.IsComplete
}
