package nat_test

import (
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/carriertest"
)

func drawDescriptor(t *rapid.T) nat.Descriptor {
	descriptor := nat.Descriptor{
		Ufrag:       rapid.StringMatching(`[A-Za-z0-9+/]{4,64}`).Draw(t, "ufrag"),
		Password:    rapid.StringMatching(`[A-Za-z0-9+/]{22,64}`).Draw(t, "password"),
		Fingerprint: [32]byte(rapid.SliceOfN(rapid.Byte(), 32, 32).Draw(t, "fingerprint")),
	}
	for range rapid.IntRange(0, 10).Draw(t, "candidate count") {
		size := rapid.SampledFrom([]int{4, 16}).Draw(t, "address size")
		address, _ := netip.AddrFromSlice(rapid.SliceOfN(rapid.Byte(), size, size).Draw(t, "address"))
		descriptor.AddCandidate(nat.Candidate{
			Type:    nat.CandidateType(rapid.IntRange(0, 2).Draw(t, "type")),
			Address: netip.AddrPortFrom(address, rapid.Uint16().Draw(t, "port")),
		})
	}
	return descriptor
}

func TestDescriptorSurvivesBinaryEncoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := drawDescriptor(t)
		expected.MasksHelloTime = rapid.Bool().Draw(t, "mask")
		expected.IsIPv6Only = rapid.Bool().Draw(t, "IPv6 only")
		if count := rapid.Uint8Max(nat.MaxGuessCount).Draw(t, "guess count"); count > 0 {
			expected.Guesses = nat.Guesses{
				FirstPort: rapid.Uint16Min(nat.MinGuessPort).Draw(t, "first port"), Stride: rapid.Uint16Min(1).Draw(t, "stride"), Count: count,
				AddressProof: rapid.SliceOfN(rapid.Byte(), 1, nat.MaxAddressProofSize).Draw(t, "proof"), IsPaced: rapid.Bool().Draw(t, "paced"),
			}
			if port := expected.Guesses.GetPort(rapid.IntRange(0, int(count)-1).Draw(t, "index")); port < nat.MinGuessPort {
				t.Fatalf("a guess has port %d", port)
			}
		}
		for range rapid.IntRange(0, nat.MaxLocalPorts).Draw(t, "local port count") {
			expected.LocalPorts = append(expected.LocalPorts, nat.LocalPort{Type: nat.CandidateDeferred, Port: rapid.Uint16Min(nat.MinGuessPort).Draw(t, "local port")})
		}
		encoded := expected.Marshal()
		actual, err := nat.ParseDescriptor(encoded)
		if err != nil || !reflect.DeepEqual(actual, expected) || len(encoded) > nat.MaxDescriptorSize {
			t.Fatalf("%d bytes decode to %+v with error %v, expected %+v", len(encoded), actual, err, expected)
		}
		if _, err := nat.ParseDescriptor(encoded[:rapid.IntRange(0, len(encoded)-1).Draw(t, "length")]); err == nil {
			t.Fatal("a truncated descriptor was accepted")
		}
	})
}

func TestGuessesBeyondTheLimitsAreRejected(t *testing.T) {
	for _, guesses := range []nat.Guesses{
		{FirstPort: nat.MinGuessPort - 1, Stride: 1, Count: 1},
		{FirstPort: nat.MinGuessPort, Stride: 0, Count: 2},
		{FirstPort: nat.MinGuessPort, Stride: 1, Count: nat.MaxGuessCount + 1},
		{FirstPort: nat.MinGuessPort, Stride: 1, Count: 1, AddressProof: make([]byte, nat.MaxAddressProofSize+1)},
	} {
		descriptor := nat.Descriptor{Ufrag: "ufrag", Password: "passwordpasswordpassword", Guesses: guesses}
		if _, err := nat.ParseDescriptor(descriptor.Marshal()); err == nil || !strings.Contains(err.Error(), "guesses") {
			t.Errorf("%+v: error is %v, expected one about guesses", guesses, err)
		}
	}
}

func TestSDPHasAllButDeferredCandidates(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		descriptor := drawDescriptor(t)
		expected := descriptor
		expected.Candidates = append([]nat.Candidate(nil), slices.DeleteFunc(slices.Clone(descriptor.Candidates),
			func(c nat.Candidate) bool { return c.Type == nat.CandidateDeferred })...)
		actual, err := carrier.ParseSDP(carrier.FormatSDP(descriptor, carrier.SDPOffer))
		if err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("SDP decodes to %+v with error %v, expected %+v", actual, err, expected)
		}
		if count := len(carrier.FormatDeferredCandidates(descriptor)); count != len(descriptor.Candidates)-len(expected.Candidates) {
			t.Fatalf("%d deferred candidates for %+v", count, descriptor)
		}
	})
}

func TestInvalidDescriptorsAreRefused(t *testing.T) {
	candidate := nat.Candidate{Address: netip.MustParseAddrPort("198.18.0.1:5000")}
	for expected, edit := range map[string]func(*nat.Descriptor){
		"ufrag has a character": func(d *nat.Descriptor) { d.Ufrag = "ab\r\na=candidate:cd" },
		"password has length":   func(d *nat.Descriptor) { d.Password = "short" },
		"has 7 candidates":      func(d *nat.Descriptor) { d.Candidates = slices.Repeat([]nat.Candidate{candidate}, 7) },
		"candidate 0": func(d *nat.Descriptor) {
			d.Candidates = []nat.Candidate{{Address: netip.MustParseAddrPort("[::ffff:10.0.0.1]:5000")}}
		},
	} {
		descriptor := carriertest.NewDescriptor()
		edit(&descriptor)
		if _, err := nat.ParseDescriptor(descriptor.Marshal()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one with %q", err, expected)
		}
	}
}

func TestFilterCandidates(t *testing.T) {
	for address, expected := range map[string][2]bool{ // By default, and with allowPrivate.
		"198.18.0.1:5000":       {true, true},
		"10.0.0.1:5000":         {false, true},
		"127.0.0.1:5000":        {false, true},
		"[64:ff9b::a00:1]:5000": {false, true},
		"169.254.0.1:5000":      {false, false},
		"224.0.0.1:5000":        {false, false},
		"255.255.255.255:5000":  {false, false},
		"0.0.0.0:5000":          {false, false},
	} {
		descriptor := carriertest.NewDescriptor(netip.MustParseAddrPort(address))
		actual := [2]bool{len(descriptor.FilterCandidates(false).Candidates) == 1, len(descriptor.FilterCandidates(true).Candidates) == 1}
		if actual != expected {
			t.Errorf("%s is kept: %v, expected %v", address, actual, expected)
		}
	}
}

func TestParseCandidateSkipsUnusableOnes(t *testing.T) {
	for _, text := range []string{
		"", "candidate:1 1 udp 1 1f4712db-ea17-4bcf-a596-105139dfd8bf.local 5000 typ host",
		"candidate:1 1 TCP 1 198.18.0.1 9 typ host tcptype active", "candidate:1 1 udp 1 198.18.0.1 5000 typ relay",
		"candidate:1 2 udp 1 198.18.0.1 5000 typ host", "candidate:1 1 udp 1 198.18.0.1 70000 typ host",
	} {
		if candidate, isUsable := carrier.ParseCandidate(text); isUsable {
			t.Errorf("%q gives %+v, expected no candidate", text, candidate)
		}
	}
}

func FuzzParseDescriptor(f *testing.F) {
	tcpOffer := carriertest.NewDescriptor()
	tcpOffer.TCPPort = nat.ActiveTCPPort
	f.Add(tcpOffer.Marshal())
	f.Add(carriertest.NewDescriptor(netip.MustParseAddrPort("198.18.0.1:5000")).Marshal())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		descriptor, err := nat.ParseDescriptor(encoded)
		if err != nil {
			return
		}
		if parsed, err := carrier.ParseSDP(carrier.FormatSDP(descriptor, carrier.SDPOffer)); err != nil || parsed.Ufrag != descriptor.Ufrag {
			t.Fatalf("the SDP of %+v decodes to %+v with error %v", descriptor, parsed, err)
		}
	})
}

func FuzzParseSDP(f *testing.F) {
	f.Add(carrier.FormatSDP(carriertest.NewDescriptor(netip.MustParseAddrPort("[2001:db8::1]:5000")), carrier.SDPAnswer))
	f.Fuzz(func(t *testing.T, text string) {
		descriptor, err := carrier.ParseSDP(text)
		if err != nil {
			return
		}
		if _, err := nat.ParseDescriptor(descriptor.Marshal()); err != nil {
			t.Fatalf("%+v does not survive encoding: %v", descriptor, err)
		}
	})
}

func TestDescriptorSetsTheRedialFlagThatReleasedPeersRead(t *testing.T) {
	if flags := carriertest.NewDescriptor().Marshal()[1]; flags&0x20 == 0 {
		t.Fatalf("the flags are %#x, expected 0x20 among them", flags)
	}
}
