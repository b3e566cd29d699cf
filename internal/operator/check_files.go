package operator

import (
	"context"
	"fmt"

	"pathfrost.org/pathfrost/internal/cluster"
)

func newLoadError(settingName, role string) error {
	return fmt.Errorf("%s cannot be loaded, so its changes are not in force and the %s would not start again: see its log", settingName, role)
}

// newFileCheck fails while the gauge metricName says that node cannot load the file of settingName.
func (c *checker) newFileCheck(node cluster.Node, checkName, metricName, settingName string) check {
	return check{node.Name, checkName, func(ctx context.Context) (string, error) {
		own, err := fetchSamples(ctx, c.deployment, node)
		if err == nil && own.selectMetric(metricName).sum() > 0 {
			err = newLoadError(settingName, string(node.Role))
		}
		return "has no load error", err
	}}
}
