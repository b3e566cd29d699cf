package deployment

import (
	"errors"
	"fmt"
	"slices"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/cell"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/config"
)

// SetCellSize groups the brokers, in their order, into cells of cellSize. With 0 they form one cell.
func (s Spec) SetCellSize(cellSize int) {
	for index := 0; cellSize > 0 && index < len(s.Brokers); index++ {
		s.Brokers[index].Cell = index / cellSize
	}
}

func (s Spec) validatePlacements() error {
	var problems []error
	firstByCell := map[int]server{}
	for _, server := range s.listServers() {
		problems = append(problems, server.validatePlacement())
		if server.role != cluster.RoleBroker {
			continue
		}
		if first, isKnown := firstByCell[server.Cell]; !isKnown {
			firstByCell[server.Cell] = server
		} else if first.Region != server.Region {
			problems = append(problems, fmt.Errorf("%s.region: %q differs from %q of %s, which is in cell %d too", server.key, server.Region, first.Region, first.key, server.Cell))
		}
	}
	if count := len(s.listFrontRegions()); count > directory.MaxRegionNumber {
		problems = append(problems, fmt.Errorf("fronts: they are in %d regions, and the limit is %d", count, directory.MaxRegionNumber))
	}
	return errors.Join(problems...)
}

// listFrontRegions returns the region of each directory.Front.RegionNumber from 1.
func (s Spec) listFrontRegions() (regions []string) {
	for _, front := range s.Fronts {
		if front.Region != "" && !slices.Contains(regions, front.Region) {
			regions = append(regions, front.Region)
		}
	}
	return regions
}

// getRegionNumber returns 0 for a region without a front.
func (s Spec) getRegionNumber(region string) uint8 {
	return uint8(slices.Index(s.listFrontRegions(), region) + 1)
}

func (s server) validatePlacement() error {
	switch {
	case s.Cell != 0 && s.role != cluster.RoleBroker:
		return fmt.Errorf("%s.cell: only a broker belongs to a cell", s.key)
	case s.Cell < 0 || s.Cell >= cell.MaxCount:
		return fmt.Errorf("%s.cell: %d is not from 0 to %d", s.key, s.Cell, cell.MaxCount-1)
	case s.Region != "" && !namePattern.MatchString(s.Region):
		return fmt.Errorf("%s.region: %q must be 1 to 31 lower-case letters, digits and hyphens", s.key, s.Region)
	}
	return nil
}

// planPlacement returns the Placement of server in the next manifest. Brokers' URLs enter the manifest with
// the first cell or region, and then stay. Until then each front's config.toml decides how it reaches them.
func (p *Plan) planPlacement(spec Spec, server server) cluster.Placement {
	placement := cluster.Placement{Cell: cell.Number(server.Cell), Region: server.Region}
	if server.role == cluster.RoleBroker && p.hasBrokerTable(spec) {
		placement.BrokerURL = trimURL(server.URL)
	}
	return placement
}

func (p *Plan) hasBrokerTable(spec Spec) bool {
	isPlaced := func(node Node) bool { return node.Cell != 0 || node.Region != "" }
	hasURL := func(node cluster.Node) bool { return node.BrokerURL != "" }
	return slices.ContainsFunc(p.previous.Nodes, hasURL) || slices.ContainsFunc(spec.Brokers, isPlaced) || slices.ContainsFunc(spec.Bridges, isPlaced)
}

// describePlacement returns the entries of listEntries for the Placement of node.
func describePlacement(node cluster.Node) (entries []string) {
	if node.BrokerURL != "" {
		entries = append(entries, fmt.Sprintf("URL %s of %s, in cell %d, for the fronts", node.BrokerURL, node.Name, node.Cell))
	}
	if node.Region != "" {
		entries = append(entries, fmt.Sprintf("region %s of %s", node.Region, node.Name))
	}
	return entries
}

// parseFrontBrokers decodes the value of frontBrokersKey in a front's record. It returns nil without one.
func parseFrontBrokers(value string) (urls []string) {
	var settings Settings
	_ = config.DecodeText(installedFileName, flatSettings{frontBrokersKey: value}.format(), &settings) // A failure leaves settings empty.
	for _, url := range getStrings(settings[frontBrokersKey]) {
		urls = append(urls, trimURL(url))
	}
	return urls
}

// areInBrokerTable reports whether the next broker table has each of urls. A front that lists only
// such brokers learns the others from them.
func (p *Plan) areInBrokerTable(urls []string) bool {
	var listed []string
	for _, node := range p.nodes {
		listed = append(listed, node.BrokerURL)
	}
	return len(urls) > 0 && len(subtractItems(urls, listed)) == 0
}

// mayListBroker reports whether the front with the given record may have node in its config.toml.
func mayListBroker(record flatSettings, node cluster.Node) bool {
	urls := parseFrontBrokers(record[frontBrokersKey])
	return node.BrokerURL == "" || len(urls) == 0 || slices.Contains(urls, node.BrokerURL)
}
