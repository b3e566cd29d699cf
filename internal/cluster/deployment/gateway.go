package deployment

import (
	"errors"
	"fmt"
	"slices"

	"pathfrost.org/pathfrost/internal/cluster/directory"
)

// Gateway describes the authoritative name server of one zone, for signaling over DNS. It has no URL.
type Gateway struct {
	Node
	// Zone is delegated to this node alone, since all queries of a request must reach one process.
	Zone string `toml:"zone"`
	// DNSListen are ip:port pairs, for UDP and TCP.
	DNSListen []string `toml:"dns_listen"`
}

func (s Spec) listGatewayZones() (zones []string) {
	for _, gateway := range s.Gateways {
		zones = append(zones, gateway.Zone)
	}
	return zones
}

func (s Spec) validateGateways() error {
	var problems []error
	for index, gateway := range s.Gateways {
		key := fmt.Sprintf("gateways[%d]", index)
		problems = append(problems, directory.ValidateZone(key+".zone", gateway.Zone))
		if first := slices.Index(s.listGatewayZones(), gateway.Zone); first < index {
			problems = append(problems, fmt.Errorf("%s.zone: %q is also that of gateways[%d], and each gateway needs its own", key, gateway.Zone, first))
		}
		if gateway.URL+gateway.BrowserURL != "" {
			problems = append(problems, fmt.Errorf("%s.url: a gateway has none, because clients reach it by its zone", key))
		}
		if len(gateway.DNSListen) == 0 {
			problems = append(problems, fmt.Errorf(`%s.dns_listen: list at least one address such as "192.0.2.7:53"`, key))
		}
	}
	return errors.Join(problems...)
}
