package operator

import (
	"testing"

	"github.com/prometheus/common/model"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/cell"
)

func TestConfirmedMatchesAddUpAcrossCellsOnly(t *testing.T) {
	var nodes []cluster.Node
	var readings []reading
	for index, count := range []model.SampleValue{10, 9, 5, 5} {
		nodes = append(nodes, cluster.Node{Role: cluster.RoleBroker, Placement: cluster.Placement{Cell: cell.Number(index / 2)}})
		readings = append(readings, reading{totals: samples{
			{Metric: model.Metric{model.MetricNameLabel: "pathfrost_broker_hand_outs_total"}, Value: 4},
			{Metric: model.Metric{model.MetricNameLabel: "pathfrost_broker_match_outcomes_total", "witness": "bridge", "result": "carried_data"}, Value: count},
		}})
	}
	if match := summarizeReadings(nodes, readings, make([]error, len(nodes)), 0).Matches[0]; match.Assigned.Total != 16 || match.CarriedData.Total != 15 {
		t.Errorf("the matches are %+v, expected 16 assigned and 15 with data", match)
	}
}
