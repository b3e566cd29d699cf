package matching

import (
	"slices"

	"pathfrost.org/pathfrost/internal/cluster/cell"
)

// regionFailureLimit failures in a row are seldom those of single relays.
const regionFailureLimit = 2

// regionTable keeps a session's relays in the region of its owner. A relay polls a cell of the region
// that is nearest to it, so a cell's region stands for that of its relays.
type regionTable struct {
	// scopesByRegion has, for each other region with a cell, the cells in which to claim a slot, the preferred ones first.
	scopesByRegion map[string][]cell.Set
	ownScopes      []cell.Set
	// nearBridges are those of this node's region, and those of a region without a cell.
	nearBridges []string
}

func newRegionTable(cluster Cluster, cells *cellTable, ownName string) regionTable {
	ownRegion, ownCell := cluster.Regions[ownName], cell.NewSet(cells.own)
	cellsByRegion := map[string]cell.Set{}
	for number := range cells.all.All() {
		cellsByRegion[cluster.Regions[cells.nodes[number][0].Name]] |= cell.NewSet(number)
	}
	t := regionTable{scopesByRegion: map[string][]cell.Set{}, ownScopes: makeDisjoint(ownCell, cellsByRegion[ownRegion], cells.all)}
	for region, regionCells := range cellsByRegion {
		if region != ownRegion {
			t.scopesByRegion[region] = makeDisjoint(regionCells, ownCell, cells.all)
		}
	}
	t.nearBridges = slices.DeleteFunc(slices.Clone(cluster.Bridges), func(name string) bool { return t.scopesByRegion[cluster.Regions[name]] != nil })
	return t
}

// makeDisjoint removes from each set the cells of the earlier ones, and omits those that are then empty.
func makeDisjoint(sets ...cell.Set) (disjoint []cell.Set) {
	var seen cell.Set
	for _, set := range sets {
		if set&^seen != 0 {
			disjoint, seen = append(disjoint, set&^seen), seen|set
		}
	}
	return disjoint
}

// getScopes returns the cells in which to claim a slot for o, the preferred ones first. A client that keeps
// failing starts in a cell that its offer's ID selects, since a censor may block the owner's region.
func (e *Engine) getScopes(o *activeOffer) []cell.Set {
	if o.Request.ConsecutiveFailureCount >= regionFailureLimit && len(e.regions.scopesByRegion) > 0 {
		return makeDisjoint(cell.NewSet(e.cells.all.Select(uint64(o.Request.ID.GetTag()))), e.cells.all)
	}
	if scopes := e.regions.scopesByRegion[e.cluster.Regions[o.bridge]]; scopes != nil {
		return scopes
	}
	return e.regions.ownScopes
}
