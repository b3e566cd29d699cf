package cell

import (
	"net/netip"
	"testing"
)

func TestLossOfACellMovesOnlyItsPrefixesAndSpreadsThem(t *testing.T) {
	const prefixCount, lost = 12_000, Number(1)
	all, remaining := Set(0b1111), Set(0b1101)
	var counts, movedCounts [MaxCount]int
	for index := range prefixCount {
		key := GetAddressKey(netip.AddrFrom4([4]byte{11, byte(index >> 8), byte(index), 1}))
		before, after := all.Select(key), remaining.Select(key)
		counts[before]++
		if before == lost {
			movedCounts[after]++
		} else if after != before {
			t.Fatalf("prefix %d moved from cell %d to cell %d", index, before, after)
		}
	}
	for number := range remaining.All() {
		if counts[number] < prefixCount/4*95/100 || movedCounts[number] < prefixCount/12*90/100 {
			t.Errorf("cell %d has %d prefixes and takes over %d, expected about 3,000 and 1,000", number, counts[number], movedCounts[number])
		}
	}
}

func TestAddressesOfOnePrefixShareAKey(t *testing.T) {
	for _, test := range []struct {
		first, second string
		isShared      bool
	}{
		{"11.0.0.1", "11.0.0.200", true}, {"11.0.0.1", "::ffff:11.0.0.2", true}, {"11.0.0.1", "11.0.1.1", false},
		{"2a00:1:2::1", "2a00:1:2:ffff::1", true}, {"2a00:1:2::1", "2a00:1:3::1", false}, {"10.0.0.1", "10.0.0.2", false},
	} {
		if isShared := GetAddressKey(netip.MustParseAddr(test.first)) == GetAddressKey(netip.MustParseAddr(test.second)); isShared != test.isShared {
			t.Errorf("%s and %s share a key: %t, expected %t", test.first, test.second, isShared, test.isShared)
		}
	}
}
