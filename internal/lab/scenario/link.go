package scenario

import (
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"pathfrost.org/pathfrost/internal/lab/network"
)

// Link is a distribution of access links.
type Link struct {
	Delay      Distribution[Time]     `yaml:"delay"`
	IPv4Delay  Distribution[Time]     `yaml:"ipv4_delay"`
	IPv6Delay  Distribution[Time]     `yaml:"ipv6_delay"`
	Jitter     Distribution[Time]     `yaml:"jitter"`
	Up         Distribution[Rate]     `yaml:"up"`
	Down       Distribution[Rate]     `yaml:"down"`
	Queue      Distribution[Time]     `yaml:"queue"`
	Bucket     Distribution[Size]     `yaml:"bucket"`
	Loss       Distribution[Fraction] `yaml:"loss"`
	Burst      Distribution[Time]     `yaml:"burst"`
	Pause      Distribution[Time]     `yaml:"pause"`
	PauseEvery Distribution[Time]     `yaml:"pause_every"`
	// Trace is the path of a recording, without the extensions .up and .down of its two
	// files. It takes effect through Scenario.ReadTraces.
	Trace string `yaml:"trace"`

	upTrace, downTrace *network.Trace
}

// Draw returns a link that takes its unset parameters from base. A rate replaces
// the trace of base in its direction.
func (l Link) Draw(random *rand.Rand, base network.Link) network.Link {
	if l.upTrace != nil || l.Up.IsSet() {
		base.UpTrace = l.upTrace
	}
	if l.downTrace != nil || l.Down.IsSet() {
		base.DownTrace = l.downTrace
	}
	return network.Link{
		Delay: DrawDuration(l.Delay, random, base.Delay), Jitter: DrawDuration(l.Jitter, random, base.Jitter),
		IPv4Delay: DrawDuration(l.IPv4Delay, random, base.IPv4Delay), IPv6Delay: DrawDuration(l.IPv6Delay, random, base.IPv6Delay),
		Up: l.Up.Draw(random, base.Up), Down: l.Down.Draw(random, base.Down), Queue: DrawDuration(l.Queue, random, base.Queue),
		Loss: l.Loss.Draw(random, base.Loss), Burst: DrawDuration(l.Burst, random, base.Burst),
		Pause: DrawDuration(l.Pause, random, base.Pause), PauseInterval: DrawDuration(l.PauseEvery, random, base.PauseInterval),
		Bucket: l.Bucket.Draw(random, base.Bucket), UpTrace: base.UpTrace, DownTrace: base.DownTrace,
	}
}

// ReadTraces reads the recordings of all links, and starts them together. It expands
// environment variables in their paths.
func (s *Scenario) ReadTraces() (err error) {
	links := []*Link{&s.Servers.Link, &s.Origin.Link}
	for index := range s.Relays {
		links = append(links, &s.Relays[index].Link)
	}
	for index := range s.Clients {
		links = append(links, &s.Clients[index].Link)
	}
	for index := range s.Timeline {
		links = append(links, &s.Timeline[index].Link)
	}
	start := time.Now()
	for _, link := range links {
		if link.Trace == "" {
			continue
		}
		path := os.ExpandEnv(link.Trace)
		if link.upTrace, err = readTrace(path+".up", start); err == nil {
			link.downTrace, err = readTrace(path+".down", start)
		}
		if err != nil {
			return fmt.Errorf("trace %s: %w", link.Trace, err)
		}
	}
	return nil
}

func readTrace(path string, start time.Time) (*network.Trace, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	trace, err := network.ParseTrace(string(content), start)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return trace, nil
}
