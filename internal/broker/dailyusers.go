package broker

import (
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pathfrost.org/pathfrost/internal/signaling"
)

// userCountInterval is the resolution of the 24-hour window.
const (
	userCountInterval      = 15 * time.Minute
	userCountIntervalCount = int64(24 * time.Hour / userCountInterval)
)

// dailyUsers counts, by country, the offers of the last 24 hours that said "this is my
// first today". It holds only these counts. It implements prometheus.Collector.
type dailyUsers struct {
	description *prometheus.Desc

	// mutex guards counts, whose outer key is the number of an interval since 1970.
	mutex  sync.Mutex
	counts map[int64]map[string]int
}

func newDailyUsers(registry *prometheus.Registry) *dailyUsers {
	u := &dailyUsers{counts: map[int64]map[string]int{}, description: prometheus.NewDesc(
		"pathfrost_broker_daily_users", "Clients that reported their first use of a day to this node in the last 24 hours.", []string{"country"}, nil)}
	registry.MustRegister(u)
	return u
}

// addReport counts at most one user, whatever the report claims.
func (u *dailyUsers) addReport(report []signaling.StageCount, country string) {
	if !slices.ContainsFunc(report, func(count signaling.StageCount) bool { return count.Stage == signaling.StageDailyUser }) {
		return
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	interval := u.removeExpiredCounts()
	if u.counts[interval] == nil {
		u.counts[interval] = map[string]int{}
	}
	u.counts[interval][country]++
}

// removeExpiredCounts needs the mutex. It returns the current interval.
func (u *dailyUsers) removeExpiredCounts() int64 {
	current := time.Now().UnixNano() / int64(userCountInterval)
	for interval := range u.counts {
		if interval <= current-userCountIntervalCount {
			delete(u.counts, interval)
		}
	}
	return current
}

func (u *dailyUsers) Describe(descriptions chan<- *prometheus.Desc) { descriptions <- u.description }

func (u *dailyUsers) Collect(metrics chan<- prometheus.Metric) {
	totals := map[string]int{}
	u.mutex.Lock()
	u.removeExpiredCounts()
	for _, counts := range u.counts {
		for country, count := range counts {
			totals[country] += count
		}
	}
	u.mutex.Unlock()
	for country, total := range totals {
		metrics <- prometheus.MustNewConstMetric(u.description, prometheus.GaugeValue, float64(total), country)
	}
}
