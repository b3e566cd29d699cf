package main

import (
	"fmt"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/config"
	"pathfrost.org/pathfrost/internal/front"
)

// These are CloudFront's list prices in Europe, in dollars, as an example of a metered CDN.
const pricePerGB, pricePerMillionRequests = 0.085, 1.2

// describeStandbyCost returns what the budgets of the generated fronts allow, or "" without a standby.
func describeStandbyCost(created *deployment.Deployment) (text string, _ error) {
	if created.Manifest.Directory.Switches.DisableStandby {
		return "", nil
	}
	for _, node := range created.Spec.Fronts {
		if node.External {
			continue
		}
		settings := front.DefaultConfig()
		if err := config.LoadFile(created.GetConfigPath(node.Name), &settings); err != nil {
			return "", err
		}
		budget := settings.GetStandbyBudget()
		text += fmt.Sprintf("  %s: up to %g Mbit/s and %g GB a month, which is $%.0f at $%g per GB", node.Name, budget.MaxMbit, budget.MonthlyGB, budget.MonthlyGB*pricePerGB, pricePerGB)
		if millionCount := budget.GetMaxRequestCount() / 1e6; node.OriginURL != "" {
			text += fmt.Sprintf(",\n    in up to %.0f million requests, which is $%.0f at $%g per million", millionCount, millionCount*pricePerMillionRequests, pricePerMillionRequests)
		}
		text += "\n"
	}
	if text == "" {
		return "", nil
	}
	return "Fronts carry the traffic of users who have no working relay:\n" + text +
		"Change that with settings.standby.monthly_gb of a front, or turn it off with standby = false.\n\n", nil
}
