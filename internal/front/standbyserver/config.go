package standbyserver

import (
	"fmt"

	"pathfrost.org/pathfrost/internal/front/budget"
)

const (
	bytesPerMegabit, bytesPerGigabyte = 1e6 / 8, 1e9
	// minMbit passes a few datagrams a second. maxSetting keeps byte counts far from overflow.
	minMbit, maxSetting = 0.1, 1e9
	// automaticVolume selects directVolume, which most servers' prices include, or originVolume. That is
	// less because a CDN charges for requests too. Both are in gigabytes.
	automaticVolume, directVolume, originVolume = -1, 1000, 100
)

// Config is the operator's budget for one front.
type Config struct {
	MaxMbit     float64 `toml:"max_mbit" help:"rate of all standby carriers together, in Mbit/s"`
	SessionMbit float64 `toml:"session_mbit" help:"mean rate of one standby carrier, in Mbit/s"`
	MonthlyGB   float64 `toml:"monthly_gb" help:"volume of the standby in a calendar month, in gigabytes; 0 turns it off at this front, and -1 means 1000, or 100 for a CDN's origin"`
	MaxCarriers int     `toml:"max_carriers" help:"open standby carriers; lowered to fit memory and max_connections"`
}

// DefaultConfig returns a rate that carries a third of 10,000 users, and leaves most of a 1 Gbit/s link to signaling.
func DefaultConfig() Config {
	return Config{MaxMbit: 400, SessionMbit: 2, MonthlyGB: automaticVolume, MaxCarriers: 50_000}
}

// ResolveVolume returns c with a MonthlyGB that is not automatic.
func (c Config) ResolveVolume(isOrigin bool) Config {
	if c.MonthlyGB == automaticVolume {
		if c.MonthlyGB = directVolume; isOrigin {
			c.MonthlyGB = originVolume
		}
	}
	return c
}

// Validate takes the result of ResolveVolume, and returns an error that names the invalid key.
func (c Config) Validate() error {
	for _, setting := range []struct {
		key             string
		value, minValue float64
	}{{"max_mbit", c.MaxMbit, minMbit}, {"session_mbit", c.SessionMbit, minMbit}, {"monthly_gb", c.MonthlyGB, 0}, {"max_carriers", float64(c.MaxCarriers), 1}} {
		if isValid := setting.value >= setting.minValue && setting.value <= maxSetting; !isValid {
			return fmt.Errorf("standby.%s: is %g, expected %g to %g", setting.key, setting.value, setting.minValue, maxSetting)
		}
	}
	return nil
}

// GetMaxRequestCount returns how many requests of a proxy or CDN the monthly volume allows, if none has data.
func (c Config) GetMaxRequestCount() float64 { return c.MonthlyGB * bytesPerGigabyte / proxyOverhead }

func (c Config) getLimits() budget.Limits {
	return budget.Limits{
		Rate: c.MaxMbit * bytesPerMegabit, FlowRate: c.SessionMbit * bytesPerMegabit, MonthlyBytes: int64(c.MonthlyGB * bytesPerGigabyte), MaxFlows: c.MaxCarriers,
	}
}
