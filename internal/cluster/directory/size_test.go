package directory

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"golang.org/x/crypto/cryptobyte"

	"pathfrost.org/pathfrost/test/testutil/require"
)

// newLargeDirectory returns version 1<<32|sequence, with names of a real deployment's length.
func newLargeDirectory(t *testing.T, frontCount, bridgeCount int, sequence uint32) *Directory {
	large := newSample()
	large.WebRoot, large.Fronts, large.Hosts, large.Bridges, large.GatewayZones = nil, nil, nil, nil, []string{"t.example.net"}
	for index := range frontCount {
		name := fmt.Sprintf("front-%d.cdn-provider.example.com", index)
		large.Fronts = append(large.Fronts, Front{URL: "https://" + name, Host: name, RelayURL: "https://" + name})
		large.Hosts = append(large.Hosts, Host{name, []netip.Addr{netip.AddrFrom4([4]byte{192, 0, 2, byte(index)})}})
		large.STUNServers = append(large.STUNServers, fmt.Sprintf("192.0.2.%d:3478", index))
	}
	for index := range bridgeCount {
		name := fmt.Sprint("bridge-", index)
		large.Bridges = append(large.Bridges, Endpoint{Name: name, URL: "wss://" + name + ".region.example.com", PublicKey: fmt.Appendf(nil, "%32d", index)})
	}
	signed, err := large.Sign(newSigner(newKey(1), 1), sequence)
	require.NoError(t, err)
	parsed, err := Parse(getPublic(newKey(1)), signed)
	require.NoError(t, err)
	return parsed
}

func TestLinksAreShortAndDiscloseEachFrontOnce(t *testing.T) {
	for _, frontCount := range []int{1, 3, 5, 9, 40} {
		current := newLargeDirectory(t, frontCount, 250, 1)
		var fronts []Front
		for _, made := range ListLinks(getPublic(newKey(1)), current) {
			link, err := ParseLink(made.String())
			require.NoError(t, err)
			count := len(link.Bootstrap.Fronts)
			if length := len(made.String()); frontCount == 40 && length > 1000 || count > 4 || count < min(frontCount, 2) || len(link.Bootstrap.Hosts) != count {
				t.Errorf("%d fronts: a link has %d characters, %d fronts and %d hosts", frontCount, length, count, len(link.Bootstrap.Hosts))
			}
			if !slices.Equal(link.Bootstrap.GatewayZones, current.GatewayZones) || link.Renew(current).String() != made.String() {
				t.Errorf("%d fronts: a link lacks the zones, or is renewed to another", frontCount)
			}
			fronts = append(fronts, link.Bootstrap.Fronts...)
		}
		if len(fronts) != frontCount || !(&Directory{Fronts: fronts}).HasFrontsOf(&Link{Bootstrap: current}) {
			t.Errorf("the links have the fronts %v, expected each of %d once", fronts, frontCount)
		}
	}
}

func TestStoreTakesTheFrontsOfFurtherLinksUntilItHasADirectory(t *testing.T) {
	current := newLargeDirectory(t, 12, 1, 2)
	links := ListLinks(getPublic(newKey(1)), current)
	store := NewStore(links[0], nil, nil)
	for _, added := range links[1:] {
		require.NoError(t, store.SetLink(added))
		if known := store.Current(); known.Fronts[0] != added.Bootstrap.Fronts[0] || !known.HasFrontsOf(links[0]) {
			t.Errorf("the fronts are %v, expected those of the added link before the others", known.Fronts)
		}
	}
	require.NoError(t, store.SetLink(newSampleLink(t, 1)))
	if known := store.Current(); len(known.Fronts) != 13 || known.Fronts[12] != newSampleLink(t, 1).Bootstrap.Fronts[0] || known.BrokerKey != current.BrokerKey {
		t.Errorf("the fronts are %v, expected that of an older link last, and the newer broker key", known.Fronts)
	}
	_, err := store.Update(current.Signed)
	require.NoError(t, errors.Join(err, store.SetLink(links[1])))
	if !slices.Equal(store.Current().Fronts, current.Fronts) {
		t.Error("a link changed the fronts of a complete directory")
	}
}

func TestSummaryStandsInUntilTheDirectoryArrives(t *testing.T) {
	older, current, signer := newLargeDirectory(t, 40, 250, 1), newLargeDirectory(t, 40, 250, 2), newSigner(newKey(1), 1)
	summary, err := current.SignSummary(signer, 2)
	require.NoError(t, err)
	saveCount := 0
	store := NewStore(NewLink(getPublic(newKey(1)), older), older.Signed, func([]byte) error { saveCount++; return nil })
	_, err = store.Update(summary)
	require.NoError(t, err)
	known, bridge := store.Current(), current.Bridges[7]
	if len(summary) > 500 || known.Version != current.Version || known.GetCompleteVersion() != 0 || len(known.Fronts) != 40 || saveCount != 0 {
		t.Fatalf("a summary of %d bytes gave %+v and %d saves", len(summary), known, saveCount)
	}
	require.NoError(t, known.CheckBridge(bridge, signer.SignCredential(2, bridge)))
	require.NoError(t, known.CheckBridge(bridge, signer.SignCredential(3, bridge)))
	for name, credential := range map[string][]byte{
		"none": nil, "older": signer.SignCredential(1, bridge), "the summary": summary,
		"another key":      signer.SignCredential(2, Endpoint{Name: bridge.Name, PublicKey: current.Bridges[8].PublicKey}),
		"another name":     signer.SignCredential(2, Endpoint{Name: "bridge-8", PublicKey: bridge.PublicKey}),
		"another operator": newSigner(newKey(2), 1).SignCredential(2, bridge),
	} {
		if known.CheckBridge(bridge, credential) == nil {
			t.Errorf("credential %q was accepted", name)
		}
	}
	if _, err := store.Update(older.Signed); !errors.Is(err, ErrRollback) {
		t.Errorf("an older directory after the summary: error %v, expected ErrRollback", err)
	}
	for _, signed := range [][]byte{current.Signed, summary} {
		_, err = store.Update(signed)
		require.NoError(t, err)
	}
	unlisted := Endpoint{Name: "other", PublicKey: getPublic(newKey(9))}
	if known = store.Current(); len(known.Bridges) != 250 || saveCount != 1 || known.CheckBridge(unlisted, signer.SignCredential(2, unlisted)) == nil {
		t.Errorf("after the directory: %d bridges and %d saves, or an unlisted bridge is accepted", len(known.Bridges), saveCount)
	}
}

func TestListsAroundTheLargestTwoByteLength(t *testing.T) {
	for size := 1<<16 - 3; size <= 1<<16+1; size++ {
		items := append(slices.Repeat([]string{strings.Repeat("a", 127)}, 511), strings.Repeat("b", size-511*128-1))
		var builder, stored cryptobyte.Builder
		addStringList(&builder, items)
		encodings := [][]byte{builder.BytesOrPanic()}
		if size < 1<<16 {
			stored.AddUint16LengthPrefixed(func(builder *cryptobyte.Builder) { AddStrings(builder, items...) })
			encodings = append(encodings, stored.BytesOrPanic())
		}
		for _, encoded := range encodings {
			var parsed []string
			if input := cryptobyte.String(encoded); !readStringList(&input, &parsed) || !input.Empty() || !slices.Equal(parsed, items) {
				t.Errorf("a list of %d bytes, encoded in %d, was read as %d items", size, len(encoded), len(parsed))
			}
		}
	}
}

func FuzzUpdateWithSummary(f *testing.F) {
	signer := newSigner(newKey(1), 1)
	summary, _ := newSample().SignSummary(signer, 1)
	f.Add(summary[headerSize : len(summary)-64])
	link := newSampleLink(f, 1)
	f.Fuzz(func(t *testing.T, payload []byte) {
		store := NewStore(link, nil, nil)
		_, _ = store.Update(signer.Sign(summaryContext, 1, payload))
		if !store.Current().HasFrontsOf(link) {
			t.Fatal("a summary removed a front")
		}
	})
}
