package scenario

import (
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"pathfrost.org/pathfrost/internal/nat"
)

const minimalScenario = `
duration: 10s
relays: [{count: 2, site: a}]
clients: [{count: 1, link: &link {delay: 5ms}, traffic: [{kind: chat}]}, {name: other, link: *link}]
timeline: [{action: kill, target: "site:a"}]
`

func parseWithOverrides(assignments ...string) (*Scenario, error) {
	content, err := Override([]byte(minimalScenario), assignments)
	if err != nil {
		return nil, err
	}
	return Parse(content)
}

func TestShippedScenariosAreValid(t *testing.T) {
	directory, networkCount := os.DirFS("../../../lab"), 0
	err := fs.WalkDir(directory, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".yaml") {
			return err
		}
		content, _ := fs.ReadFile(directory, path)
		header, err := ParseHeader(content)
		if err == nil && header.Kind == KindNetwork {
			networkCount++
			_, err = Parse(content)
		}
		if err != nil {
			t.Errorf("%s: %v", path, err)
		}
		return nil
	})
	if err != nil || networkCount == 0 {
		t.Errorf("%d network scenarios, error %v", networkCount, err)
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	for assignment, expected := range map[string]string{
		"duration=0s":                     "duration",
		"relay=[]":                        "field relay not found",
		"relays.0.link.dealy=1ms":         "field dealy not found",
		"relays.0.link.delay=15":          `"15" is not a number with one of the units`,
		"relays.0.link.up=5ms":            "Mbit",
		"relays.0.lifetime=2s..1s":        "must ascend",
		"relays.0.region=mars":            "not in region_delays",
		"servers.regions=[mars]":          "not in region_delays",
		"region_delays={a: {b: -1ms}}":    "negative",
		"relays.0.nat=cone":               "sym-random",
		"relays.0.nat=cgnat:port+full":    "chain",
		"relays.0.nat={port: 0}":          "weight",
		"relays.0.router.addresses=9":     "relays.0.router.addresses: 9",
		"relays.0.nat64=true":             "relays.0.nat64",
		"timeline.0.action=poison-dns":    "timeline.0.answer",
		"relays.0.capacity=5":             "relays.0.capacity",
		"relays.0.loss=arrive":            "relays.0.loss",
		"relays.0.name=broker":            "relays.0.name",
		"clients.0.traffic.0.kind=upload": "clients.0.traffic.0.size",
		"timeline.0.target=relay-3":       "timeline.0.target",
		"timeline.0.action=partition":     "timeline.0.peer",
		"timeline.0.action=arrive":        "arrive needs a cohort",
		"config.relays.capacity=1":        "config",
		"expect={stall.count: {}}":        "expect.stall.count",
		"relays.5.count=1":                `cannot select "5"`,
		"seed":                            "PATH=VALUE",
	} {
		if _, err := parseWithOverrides(assignment); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error %v, expected one with %q", assignment, err, expected)
		}
	}
}

func TestOverrideReplacesCreatesAndAppends(t *testing.T) {
	s, err := parseWithOverrides("clients.0.link={loss: 1%}", "config.client.metered=true", "timeline.1={action: censor, target: stun}")
	if err != nil {
		t.Fatal(err)
	}
	if loss := s.Clients[1].Link.Loss.Draw(rand.New(rand.NewPCG(1, 1)), 0); loss != 0.01 || s.Config[Client]["metered"] != true || len(s.Timeline) != 2 {
		t.Errorf("loss through an alias %v, config %v, %d events", loss, s.Config, len(s.Timeline))
	}
}

func TestDistributionMedians(t *testing.T) {
	for text, expected := range map[string]float64{"250ms": 0.25, "1s..3s": 2, "log(1s..100s)": 10, "half-life(5m)": 300, "[0, 1h, 2s]": 2} {
		var distribution Distribution[Time]
		if err := yaml.Unmarshal([]byte(text), &distribution); err != nil {
			t.Fatal(err)
		}
		random, samples := rand.New(rand.NewPCG(1, 1)), make([]float64, 20000)
		for index := range samples {
			samples[index] = distribution.Draw(random, 0)
		}
		slices.Sort(samples)
		if math.Abs(samples[len(samples)/2]/expected-1) > 0.05 {
			t.Errorf("%s: median %v, expected %v", text, samples[len(samples)/2], expected)
		}
	}
}

func TestMixAssignsExactShares(t *testing.T) {
	var mix Mix[NAT]
	if err := yaml.Unmarshal([]byte("{addr+full: 5%, full+port: 77%, port+cgnat:sym-random: 18%}"), &mix); err != nil {
		t.Fatal(err)
	}
	var counts [nat.ClassCount]int
	for _, router := range mix.Assign(100, rand.New(rand.NewPCG(1, 1))) {
		counts[router.GetClass()]++
	}
	if expected := [nat.ClassCount]int{nat.Open: 5, nat.PortRestricted: 77, nat.Symmetric: 18}; counts != expected {
		t.Errorf("class counts %v, expected %v", counts, expected)
	}
}

func TestBusiestRelaysKeepTheMixOfClasses(t *testing.T) {
	candidates := make([]int, 100)
	for index := range candidates {
		candidates[index] = index
	}
	selected := SelectTargets(Event{Count: 10, Busiest: true}, rand.New(rand.NewPCG(1, 1)), candidates, func(index int) (nat.Class, int) {
		if index < 20 {
			return nat.Open, index
		}
		return nat.PortRestricted, index
	})
	slices.Sort(selected)
	if !slices.Equal(selected, []int{18, 19, 92, 93, 94, 95, 96, 97, 98, 99}) {
		t.Errorf("selected %v, expected the last 2 of the 20 open relays and the last 8 of the others", selected)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(minimalScenario, "relays.0.lifetime=[half-life(1m), log(1s..2s)]")
	f.Add("clients: [{traffic: [{chunk_size: 1, interval: 1s}]}]", "relays=[{vanish: 1s..2s}]")
	f.Fuzz(func(t *testing.T, content, assignment string) {
		if changed, err := Override([]byte(content), []string{assignment}); err == nil {
			if s, err := Parse(changed); err == nil && s.Duration <= 0 {
				t.Error("a scenario without a duration was accepted")
			}
		}
	})
}
