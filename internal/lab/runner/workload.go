package runner

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/lab/analysis"
	"pathfrost.org/pathfrost/internal/lab/scenario"
	"pathfrost.org/pathfrost/internal/lab/traffic"
)

// Defaults of a workload, and what an application does after a failure.
const (
	defaultAudioRate    = 64_000 / 8
	defaultMessageSize  = 100
	defaultChatInterval = 50 * time.Millisecond
	defaultPageSize     = 500_000
	retryDelay          = time.Second
)

// scheduleClient launches the client at its start time and runs its workloads.
func (l *lab) scheduleClient(client *node) {
	delay := scenario.DrawDuration(client.clientCohort.Start, l.newRandom("start", client.record.Name), 0)
	l.workloads.Go(func() {
		if traffic.Sleep(client.ctx, delay) {
			l.runClient(client)
		}
	})
}

func (l *lab) runClient(client *node) {
	launched := time.Now()
	if err := l.launch(client); err != nil || client.ctx.Err() != nil {
		l.recordFailure(err)
		return
	}
	if l.runWorkloads(client, launched); len(client.cohort.Traffic) == 0 {
		<-client.ctx.Done()
	}
}

// runWorkloads runs a node's traffic: through its proxy if it has one, and otherwise directly.
func (l *lab) runWorkloads(n *node, launched time.Time) {
	application := &traffic.Application{Client: n.record.Name, Origin: l.origin, Dial: n.host.DialContext, ProxyAddress: n.proxyAddress}
	if n.proxyAddress == "" {
		application.Dial = n.dialDirectly
	} else if l.scenario.DNS && l.options.SnowflakeDirectory == "" {
		application.Destination = net.JoinHostPort(originName, originPort)
	}
	var workloads sync.WaitGroup
	for index, workload := range n.cohort.Traffic {
		workloads.Go(func() {
			random := l.newRandom("workload", n.record.Name, index)
			// The application outlives a killed client, to see how its streams end.
			delay := time.Until(launched.Add(scenario.DrawDuration(workload.Start, random, 0)))
			for completedCount := 0; (workload.Repeat || completedCount < workload.Count) && traffic.Sleep(n.ctx, delay); {
				if delay = retryDelay; l.runTask(l.ctx, n, application, workload, random) {
					completedCount, delay = completedCount+1, scenario.DrawDuration(workload.Pause, random, 0)
				}
			}
		})
	}
	workloads.Wait()
}

// runTask runs the workload once and reports whether it completed.
func (l *lab) runTask(ctx context.Context, n *node, application *traffic.Application, workload scenario.Workload, random *rand.Rand) bool {
	task := analysis.Task{Client: application.Client, Label: workload.Name, Kind: workload.Kind, Rate: workload.Rate.Draw(random, 0), Start: time.Now()}
	// A stream with no duration lasts beyond the end of the run.
	duration := scenario.DrawDuration(workload.Duration, random, 2*l.scenario.Duration)
	drawSize := func(fallback float64) int64 { return max(1, int64(workload.Size.Draw(random, fallback))) }
	switch workload.Kind {
	case scenario.Download:
		task.IsComplete = application.RunStream(ctx, traffic.NewDownload(task.Label, drawSize(0), task.Rate))
	case scenario.Upload:
		task.IsComplete = application.RunStream(ctx, traffic.NewUpload(task.Label, drawSize(0), task.Rate))
	case scenario.Audio:
		if task.Rate == 0 {
			task.Rate = defaultAudioRate
		}
		task.IsComplete = application.RunStream(ctx, traffic.NewDownload(task.Label, max(1, int64(task.Rate*duration.Seconds())), task.Rate))
	case scenario.Chat:
		interval := max(time.Millisecond, scenario.DrawDuration(workload.Interval, random, defaultChatInterval))
		task.IsComplete = application.RunStream(ctx, traffic.NewChat(task.Label, int(drawSize(defaultMessageSize)), interval, max(duration, interval)))
	case scenario.Web:
		task.IsComplete = application.RunPage(ctx, task.Label, drawSize(defaultPageSize), workload.ObjectCount, random)
	default:
		// These transfers have no stream in the history, so any error fails the run.
		err := l.runSiteTask(ctx, n, application, workload, drawSize(defaultPageSize), &task)
		if task.IsComplete = err == nil; err != nil {
			l.recordFailure(fmt.Errorf("%s, workload %s: %w", n.record.Name, workload.Name, err))
		}
	}
	task.End = time.Now()
	l.update(func() { l.record.Tasks = append(l.record.Tasks, task) })
	return task.IsComplete
}

// runSiteTask fetches workload.ObjectCount objects, of size bytes in total, from the site.
func (l *lab) runSiteTask(ctx context.Context, n *node, application *traffic.Application, workload scenario.Workload, size int64, task *analysis.Task) (err error) {
	fetcher := traffic.Fetcher{Site: l.site, Dial: application.Dial, Proxy: getProxyURL(application, workload)}
	switch objectSize := int(size) / workload.ObjectCount; workload.Kind {
	case scenario.Page:
		var loadTime time.Duration
		loadTime, err = l.loadPage(n, fetcher.Proxy, workload.ObjectCount, size)
		task.Start = time.Now().Add(-loadTime)
	case scenario.TLSBurst:
		task.ObjectTimes, err = fetcher.FetchAtOnce(ctx, workload.ObjectCount, objectSize)
	case scenario.Packages:
		err = fetcher.FetchInSequence(ctx, workload.ObjectCount, objectSize)
	}
	if err == nil {
		task.SiteBytes = size
	}
	return err
}
