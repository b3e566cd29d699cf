package transport

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// startWithLink returns a client whose link has the first linkFrontCount of manyFrontCount fronts. It has had a reply
// through the first, and has then got the directory.
func startWithLink(t *testing.T, linkFrontCount int) func() *Transport {
	rootKey, privateKey, _ := ed25519.GenerateKey(nil)
	published := directory.Directory{IsTestNetwork: true}
	for index := range manyFrontCount {
		url := fmt.Sprintf("https://%d.front.example", index)
		published.Fronts = append(published.Fronts, directory.Front{URL: url, Host: testBrokerHost, RelayURL: url})
	}
	signed, err := published.Sign(directory.Signer{Delegation: directory.NewDelegation(privateKey, 1, rootKey), PrivateKey: privateKey}, 1)
	require.NoError(t, err)
	return func() *Transport {
		store := directory.NewStore(&directory.Link{RootKey: rootKey, Bootstrap: &directory.Directory{Fronts: published.Fronts[:linkFrontCount]}}, nil, nil)
		transport := NewClient(store, Options{})
		t.Cleanup(func() { _ = transport.Close() })
		transport.promoteFront(transport.getFronts()[0], true)
		_, err := store.Update(signed)
		require.NoError(t, err)
		return transport
	}
}

// requireEvenShares allows a deviation of half the mean, which is over seven standard deviations.
func requireEvenShares(t *testing.T, frontCount int, selectFront func() string) {
	t.Helper()
	const meanCount = 200
	counts := map[string]int{}
	for range frontCount * meanCount {
		counts[selectFront()]++
	}
	for _, count := range counts {
		if len(counts) != frontCount || count < meanCount/2 || count > meanCount*3/2 {
			t.Fatalf("the fronts have the counts %v, expected about %d at each of %d", counts, meanCount, frontCount)
		}
	}
}

func TestUsersOfAFailedFrontSpreadOverAllOthers(t *testing.T) {
	start := startWithLink(t, 1)
	for name, leave := range map[string]func(*Transport, *front){
		"failure": func(transport *Transport, first *front) { transport.demoteFront(first, true) },
		"refusal": (*Transport).startMove,
	} {
		t.Run(name, func(t *testing.T) {
			requireEvenShares(t, manyFrontCount-1, func() string {
				transport := start()
				if transport.CurrentFront() != "0.front.example" {
					t.Fatalf("the first front is %s, expected the one that has replied", transport.CurrentFront())
				}
				leave(transport, transport.getFronts()[0])
				return transport.CurrentFront()
			})
		})
	}
}

func TestUsersOfOneLinkSpreadOverItsFronts(t *testing.T) {
	start := startWithLink(t, directory.MaxLinkFronts)
	requireEvenShares(t, directory.MaxLinkFronts, func() string { return start().CurrentFront() })
}

func TestOrderOfFrontsOutlastsAChangeOfTheDirectory(t *testing.T) {
	transport := startWithLink(t, 1)()
	entries := transport.store.Current().Fronts
	expected := slices.DeleteFunc(transport.sortEntries(entries), func(entry directory.Front) bool { return entry == entries[0] })
	if actual := transport.sortEntries(entries[1:]); !slices.Equal(actual, expected) {
		t.Errorf("the order is %v, expected %v", actual, expected)
	}
}
