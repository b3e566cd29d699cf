package resolver

import (
	"context"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"

	"pathfrost.org/pathfrost/internal/cluster/directory"
)

func acceptAny(_ context.Context, candidate Candidate) (netip.Addr, error) {
	return candidate.Address, nil
}

func TestRacesWithShortTimeoutsStillReachDoH(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dohCount := 0
		resolver := New(Config{
			Lifetime: t.Context(),
			Store:    directory.NewStore(&directory.Link{Bootstrap: &directory.Directory{DoHServers: []string{"https://doh.test/"}}}, nil, nil),
			LookupHost: func(ctx context.Context, _, _ string) ([]netip.Addr, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			},
			ConnectDoH: func(context.Context, string) (DoHConn, error) {
				dohCount++
				time.Sleep(time.Second)
				return mockServer{netip.MustParseAddr("192.0.2.1")}, nil
			},
		})
		for raceIndex := range 20 {
			ctx, cancel := context.WithTimeout(t.Context(), 700*time.Millisecond)
			result, failures := Race(ctx, resolver, Request[netip.Addr]{Host: "stun.test", Attempt: acceptAny})
			cancel()
			if (result != nil) != (raceIndex >= 4) {
				t.Fatalf("race %d gave %v after %v, expected an address from 3 s on", raceIndex, result, failures)
			}
		}
		if dohCount != 1 {
			t.Errorf("%d DoH exchanges, expected 1", dohCount)
		}
	})
}

func TestAddressOfAVirtualResolverIsUsedButNotSaved(t *testing.T) {
	virtual := netip.MustParseAddr("198.18.0.7")
	resolver := New(Config{LookupHost: func(context.Context, string, string) ([]netip.Addr, error) { return []netip.Addr{virtual}, nil }})
	for range 2 {
		result, _ := Race(t.Context(), resolver, Request[netip.Addr]{Host: "front.test", Attempt: acceptAny})
		if result == nil || result.Value != virtual || result.Candidate.Source != SourceSystem {
			t.Fatalf("result is %+v, expected %v from the system's resolver", result, virtual)
		}
		resolver.Confirm("front.test", virtual)
	}
}

func FuzzParseResponse(f *testing.F) {
	query, _ := encodeQuery("front.test.", dns.TypeA)
	query[2] |= 0x80
	f.Add(query)
	f.Fuzz(func(t *testing.T, response []byte) {
		records, err := parseResponse(response)
		if addresses := ListAddresses(records); err != nil && addresses != nil || len(addresses) > len(response)/4 {
			t.Fatalf("%d bytes gave %d addresses and error %v", len(response), len(addresses), err)
		}
	})
}
