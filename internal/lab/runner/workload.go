package runner

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"pathfrost.org/pathfrost/internal/lab/analysis"
	"pathfrost.org/pathfrost/internal/lab/scenario"
	"pathfrost.org/pathfrost/internal/lab/traffic"
	"pathfrost.org/pathfrost/internal/lab/workload"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
)

// scheduleClient launches the client at its start time and runs its workloads.
func (l *lab) scheduleClient(client *node) {
	delay := scenario.DrawDuration(client.clientCohort.Start, l.newRandom("start", client.record.Name), 0)
	l.workloads.Go(func() {
		if backoff.Sleep(client.ctx, delay) == nil {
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
	go l.openOtherConnections(client)
	l.runWorkloads(client, launched)
	if len(client.cohort.Traffic) == 0 {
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
	// The application outlives a killed client, to see how its streams end.
	workload.Runner{
		Application: application, RunDuration: l.scenario.Duration,
		DirectApplication: &traffic.Application{Client: n.record.Name, Origin: l.origin, Dial: n.dialDirectly},
		NewRandom:         func(index int) *rand.Rand { return l.newRandom("workload", n.record.Name, index) },
		OnTask:            func(task analysis.Task) { l.update(func() { l.record.Tasks = append(l.record.Tasks, task) }) },
		RunSiteTask: func(load scenario.Workload, size int64, task *analysis.Task) bool {
			// These transfers have no stream in the history, so any error fails the run.
			err := l.runSiteTask(l.ctx, n, application, load, size, task)
			if err != nil {
				l.recordFailure(fmt.Errorf("%s, workload %s: %w", n.record.Name, load.Name, err))
			}
			return err == nil
		},
	}.Run(l.ctx, n.ctx, n.cohort.Traffic, launched)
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
