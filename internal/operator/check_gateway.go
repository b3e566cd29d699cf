package operator

import (
	"context"
	"errors"
	"fmt"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/cluster/resolver"
	"pathfrost.org/pathfrost/internal/signaling/overdns"
)

func (c *checker) listGatewayChecks() (checks []check) {
	for _, gateway := range c.deployment.Spec.Gateways {
		checks = append(checks, check{gateway.Name, "DNS signaling", func(ctx context.Context) (string, error) { return c.checkZone(ctx, gateway.Zone) }})
	}
	return checks
}

// checkZone takes a client's route, so it also tests the delegation and the gateway's links to the brokers.
func (c *checker) checkZone(ctx context.Context, zone string) (string, error) {
	store := directory.NewStore(c.deployment.GetLink(), c.deployment.Manifest.Directory.Signed, nil)
	err := overdns.CheckZone(ctx, store, resolver.New(resolver.Config{}), zone)
	if errors.Is(err, overdns.ErrNoGateway) {
		return "", fmt.Errorf("%w; give %s an NS record for this host, and open its port 53 for both UDP and TCP", err, zone)
	}
	return "a broker answers through this machine's resolver", err
}
