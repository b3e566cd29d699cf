package scenario

import (
	"maps"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/lab/network"
)

// RegionPrefix starts a target that names every node of a region.
const RegionPrefix = "region:"

// RegionDelays has the one-way delay between pairs of regions. A pair is listed in either order.
type RegionDelays map[string]map[string]time.Duration

// GetRegion returns the named region with its delays to all others.
func (d RegionDelays) GetRegion(name string) *network.Region {
	region := &network.Region{Name: name, Delays: map[string]time.Duration{}}
	for other, delays := range d {
		region.Delays[other] = delays[name]
	}
	maps.Copy(region.Delays, d[name])
	return region
}

// GetRegion returns the region of the server of role at index, or "". Cells and all other servers take the regions in turn.
func (s Servers) GetRegion(role Role, index int) string {
	if len(s.Regions) == 0 {
		return ""
	}
	if role == Broker {
		index = s.GetCell(index)
	}
	return s.Regions[index%len(s.Regions)]
}

// GetCell returns the cell of the broker at index.
func (s Servers) GetCell(index int) int {
	if s.CellSize == 0 {
		return 0
	}
	return index / s.CellSize
}

func (v *validator) checkRegions(s *Scenario) {
	var names []string
	for name, delays := range s.RegionDelays {
		names = append(slices.AppendSeq(names, maps.Keys(delays)), name)
		for other, delay := range delays {
			v.require(delay >= 0, "region_delays.%s.%s: %v is negative", name, other, delay)
		}
	}
	for _, name := range s.Servers.Regions {
		v.require(slices.Contains(names, name), "servers.regions: %q is not in region_delays", name)
	}
	for _, cohort := range s.ListCohorts() {
		v.require(cohort.Region == "" || slices.Contains(names, cohort.Region), "the region %q of cohort %s is not in region_delays", cohort.Region, cohort.Name)
	}
	for _, name := range names {
		v.targets = append(v.targets, RegionPrefix+name)
	}
}
