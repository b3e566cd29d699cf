package matching

import (
	"cmp"
	"slices"

	"pathfrost.org/pathfrost/internal/cluster/cell"
)

// After regionFailureLimit failures in a row a client leaves its owner's region, which a censor may block.
// After twice as many it gets any region. Fewer failures are usually those of single relays.
const regionFailureLimit = 2

// regionTable keeps a session's relays in the region of its owner. A relay polls a cell of the region
// that is nearest to it, so a cell's region stands for that of its relays.
type regionTable struct {
	cellsByRegion map[string]cell.Set
	ownCells      cell.Set
	// nearBridges are those of this node's region, and those of a region without a cell.
	nearBridges []string
}

func newRegionTable(cluster Cluster, cells *cellTable, ownName string) regionTable {
	t := regionTable{cellsByRegion: map[string]cell.Set{}}
	for number := range cells.all.All() {
		t.cellsByRegion[cluster.Regions[cells.nodes[number][0].Name]] |= cell.NewSet(number)
	}
	t.ownCells = t.cellsByRegion[cluster.Regions[ownName]]
	t.nearBridges = slices.DeleteFunc(slices.Clone(cluster.Bridges), func(name string) bool { return t.cellsByRegion[cluster.Regions[name]]&^t.ownCells != 0 })
	return t
}

// appendDisjoint appends each of sets without the cells of the earlier ones, unless it is then empty.
func appendDisjoint(disjoint []cell.Set, sets ...cell.Set) []cell.Set {
	var seen cell.Set
	for _, set := range sets {
		if set&^seen != 0 {
			disjoint, seen = append(disjoint, set&^seen), seen|set
		}
	}
	return disjoint
}

// appendScopes appends the cells in which to claim a slot for o, the preferred ones first. The region of
// the client's standby is last, so that the loss of one region leaves it a path.
func (e *Engine) appendScopes(scopes []cell.Set, o *activeOffer) []cell.Set {
	t, all, ownCell := &e.regions, e.cells.all, cell.NewSet(e.cells.own)
	preferred, allowed := cmp.Or(t.cellsByRegion[e.cluster.Regions[o.bridge]], t.ownCells), all
	if region, isKnown := e.cluster.RegionsByNumber[o.Request.StandbyRegion]; isKnown {
		allowed &^= t.cellsByRegion[region]
	}
	if count := o.Request.ConsecutiveFailureCount; count >= regionFailureLimit && preferred != all {
		if preferred, allowed = cmp.Or(allowed&^preferred, all&^preferred), all&^preferred; count >= 2*regionFailureLimit {
			preferred = cell.NewSet(all.Select(uint64(o.Request.ID.GetTag())))
		}
	}
	return appendDisjoint(scopes, preferred&ownCell, preferred, allowed&ownCell, allowed, all)
}
