package operator

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"

	"pathfrost.org/pathfrost/internal/cluster"
)

// maxListedNodes is the most nodes for which `status` and `check` list those without a problem too.
const maxListedNodes = 30

// Group is the nodes of one role in one region and, for brokers, one cell.
type Group struct {
	Region string       `json:"region"`
	Role   cluster.Role `json:"role"`
	Cell   int          `json:"cell"`
}

func getGroup(node cluster.Node) Group { return Group{node.Region, node.Role, int(node.Cell)} }

func compareGroups(a, b Group) int {
	return cmp.Or(cmp.Compare(a.Region, b.Region), cmp.Compare(a.Role, b.Role), cmp.Compare(a.Cell, b.Cell))
}

// formatColumns returns the columns REGION and NODES.
func (g Group) formatColumns() string {
	if g.Role == cluster.RoleBroker {
		return fmt.Sprintf("%s\tcell %d", cmp.Or(g.Region, "-"), g.Cell)
	}
	return fmt.Sprintf("%s\t%ss", cmp.Or(g.Region, "-"), g.Role)
}

// needsGroups reports whether nodes are too many to list, or are divided into regions or cells.
func needsGroups(nodes []cluster.Node) bool {
	return len(nodes) > maxListedNodes || slices.ContainsFunc(nodes, func(node cluster.Node) bool { return node.Placement != cluster.Placement{} })
}

// GroupStatus sums up the nodes of a Group. Load has the keys of NodeStatus.Load.
type GroupStatus struct {
	Group
	NodeCount  int                `json:"nodes"`
	ReadyCount int                `json:"ready"`
	Load       map[string]float64 `json:"load"`
}

// summarizeGroups takes the status of each of nodes. It returns no group unless needsGroups.
func summarizeGroups(nodes []cluster.Node, statuses []NodeStatus) []GroupStatus {
	if !needsGroups(nodes) {
		return []GroupStatus{}
	}
	byGroup := map[Group]GroupStatus{}
	for index := range nodes {
		group := getGroup(nodes[index])
		sum := byGroup[group]
		if sum.Load == nil {
			sum = GroupStatus{Group: group, Load: map[string]float64{}}
		}
		sum.NodeCount++
		if statuses[index].State == stateReady {
			sum.ReadyCount++
		}
		for name, value := range statuses[index].Load {
			sum.Load[name] += value
		}
		byGroup[group] = sum
	}
	groups := slices.SortedFunc(maps.Values(byGroup), func(a, b GroupStatus) int { return compareGroups(a.Group, b.Group) })
	for _, group := range groups {
		if _, isSummed := group.Load["load_percent"]; isSummed {
			group.Load["load_percent"] /= float64(group.NodeCount)
		}
	}
	return groups
}

func (s *Status) writeGroups(table io.Writer) {
	if len(s.Groups) == 0 {
		return
	}
	fmt.Fprintln(table, "REGION\tNODES\tREADY\tLOAD")
	for _, group := range s.Groups {
		fmt.Fprintf(table, "%s\t%d of %d\t%s\n", group.formatColumns(), group.ReadyCount, group.NodeCount, NodeStatus{Role: group.Role, Load: group.Load}.formatLoad())
	}
	fmt.Fprintln(table)
}

// checkCounts counts the checks of each Group by verdict.
type checkCounts map[Group]map[string]int

func (c checkCounts) addVerdict(group Group, verdict string) {
	if c[group] == nil {
		c[group] = map[string]int{}
	}
	c[group][verdict]++
}

func (c checkCounts) writeTable(table io.Writer) {
	fmt.Fprintln(table, "\nREGION\tNODES\tPASSED\tWARNINGS\tFAILED")
	for _, group := range slices.SortedFunc(maps.Keys(c), compareGroups) {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\n", group.formatColumns(), c[group][verdictPassed], c[group][verdictWarning], c[group][verdictFailed])
	}
}
