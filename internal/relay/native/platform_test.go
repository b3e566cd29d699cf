package native

import (
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/discovery"
	"pathfrost.org/pathfrost/internal/probe/nattest"
	"pathfrost.org/pathfrost/internal/relay"
	"pathfrost.org/pathfrost/internal/transport/carrier/carriertest"
	"pathfrost.org/pathfrost/internal/transport/carrier/rtc"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestMeasurementFindsALongRoundTripAfterAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		internet, servers := nattest.New(t, 700*time.Millisecond), []string{"198.19.0.1:3478"}
		host, workingServers := internet.AddHost(nat.PortRestricted), internet.AddProbe(false).ListSTUNServers()
		internet.Start()
		p := &platform{rtcConfig: rtc.Config{Discovery: discovery.New(discovery.Config{
			Network: host, GetServers: func() []string { return servers }, IsUncensored: true,
		})}}
		offer := carriertest.NewDescriptor(netip.MustParseAddrPort("198.19.0.2:4000"))
		for _, isWorking := range []bool{false, true} {
			if isWorking {
				servers = workingServers
			}
			filterCount := 0
			answer, err := p.NewAnswer(t.Context(), offer, relay.AnswerOptions{IsMeasurement: true, FilterOffer: func(nat.Descriptor) nat.Descriptor {
				filterCount++
				return offer
			}})
			require.NoError(t, err)
			if relay.HasMapping(answer.Descriptor()) != isWorking || filterCount != 1 {
				t.Errorf("STUN works: %t; the candidates are %v after %d calls of FilterOffer", isWorking, answer.Descriptor().Candidates, filterCount)
			}
			require.NoError(t, answer.Close())
		}
	})
}

func TestInterfacePrefixesIncludeOtherInterfacesThanTheDefaultRoute(t *testing.T) {
	if prefixes := listInterfacePrefixes(); !slices.Contains(prefixes, netip.MustParsePrefix("127.0.0.1/8")) {
		t.Errorf("the prefixes are %v, expected 127.0.0.1/8 among them", prefixes)
	}
}
