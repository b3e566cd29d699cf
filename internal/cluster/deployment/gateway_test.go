package deployment

import (
	"slices"
	"testing"
)

func newGateway(name, zone, linkAddress string) Gateway {
	return Gateway{Node: Node{Name: name, LinkAddress: linkAddress}, Zone: zone, DNSListen: []string{"192.0.2.53:53"}}
}

func TestGatewayIsAddedByPublishingAndReachesTheLink(t *testing.T) {
	d := generateDeployment(t)
	d.Spec.Gateways = []Gateway{newGateway("gateway-1", "t.example.net", "10.0.4.1:7000")}
	expectLines(t, "differences", applyChanges(t, d).Differences, "add gateway-1", "add gateway zone t.example.net")
	if zones := d.GetLink().Bootstrap.GatewayZones; !slices.Equal(zones, []string{"t.example.net"}) {
		t.Errorf("the link has the zones %q", zones)
	}
	expectLines(t, "differences of a repeated publish", applyChanges(t, d).Differences)
}

func TestInvalidGatewayIsNamed(t *testing.T) {
	for zone, expected := range map[string]string{
		"t.example.net": "is also that of gateways[0]", "T.example.net.": "is not a domain in lower case", "": "is not a domain",
		"a-zone-with-too-long-a-name.t.example.net": "has 41 characters, and the limit is 40",
	} {
		spec := newSpec(t)
		spec.Gateways = []Gateway{newGateway("gateway-1", "t.example.net", "10.0.4.1:7000"), newGateway("gateway-2", zone, "10.0.4.2:7000")}
		expectError(t, spec.Validate(), expected)
	}
}
