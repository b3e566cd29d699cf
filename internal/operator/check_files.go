package operator

import (
	"context"
	"fmt"

	"pathfrost.org/pathfrost/internal/cluster"
)

func newLoadError(settingName, role string) error {
	return fmt.Errorf("%s cannot be loaded, so its changes are not in force and the %s would not start again: see its log", settingName, role)
}

var errDenyList = fmt.Errorf("an entry of the deny list denies nothing, or %w", newLoadError("deny_list_file", "bridge"))

// newFileCheck fails with problem while the gauge metricName says that node cannot load a file.
func (c *checker) newFileCheck(node cluster.Node, checkName, metricName string, problem error) check {
	return check{node.Name, checkName, func(ctx context.Context) (string, error) {
		own, err := c.fetchSharedSamples(ctx, node)
		if err == nil && own.selectMetric(metricName).sum() > 0 {
			err = problem
		}
		return "has no load error", err
	}}
}
