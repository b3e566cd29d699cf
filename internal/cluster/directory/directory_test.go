package directory

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"net/netip"
	"reflect"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"golang.org/x/crypto/cryptobyte"
)

func newKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, 32))
}

func getPublic(key ed25519.PrivateKey) ed25519.PublicKey { return key.Public().(ed25519.PublicKey) }

func newSigner(root ed25519.PrivateKey, serial uint32) Signer {
	key := newKey(byte(100 + serial))
	return Signer{Delegation: NewDelegation(root, serial, getPublic(key)), PrivateKey: key}
}

func newSample() *Directory {
	return &Directory{
		Fronts:      []Front{{URL: "https://cdn.example", Host: "broker.example", RelayURL: "https://relay.example"}},
		STUNServers: []string{"stun.example:3478"}, BrokerKey: [32]byte{1}, WebRoot: []byte{2, 3}, IsTestNetwork: true,
		Switches:     Switches{EnableBirthdayPunching: true, DisableBrowserSCTP: true},
		Hosts:        []Host{{Name: "cdn.example", Addresses: []netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8::1")}}},
		ProofServers: []string{"192.0.2.9:3478"},
		DoHServers:   []string{"https://doh.example/dns-query"},
		IssueDate:    time.Date(2027, time.January, 10, 0, 0, 0, 0, time.UTC),
		Bridges:      []Endpoint{{Name: "bridge-1", URL: "wss://bridge.example", PublicKey: getPublic(newKey(9))}},
	}
}

func signSample(t testing.TB, serial, sequence uint32) []byte {
	signed, err := newSample().Sign(newSigner(newKey(1), serial), sequence)
	if err != nil {
		t.Fatal(err)
	}
	return signed
}

func newSampleLink(t testing.TB, sequence uint32) *Link {
	parsed, err := Parse(getPublic(newKey(1)), signSample(t, 1, sequence))
	if err != nil {
		t.Fatal(err)
	}
	return NewLink(getPublic(newKey(1)), parsed)
}

func TestParseReturnsWhatWasSigned(t *testing.T) {
	expected := newSample()
	expected.Signed, expected.Version = signSample(t, 2, 7), 2<<32|7
	actual, err := Parse(getPublic(newKey(1)), expected.Signed)
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("Parse = %+v, %v; expected %+v", actual, err, expected)
	}
}

func TestParseRejectsEveryChangedByteAndOtherRoots(t *testing.T) {
	signed := signSample(t, 1, 1)
	for index := range signed {
		changed := bytes.Clone(signed)
		changed[index] ^= 1
		if _, err := Parse(getPublic(newKey(1)), changed); err == nil {
			t.Fatalf("a changed byte at index %d was accepted", index)
		}
	}
	if _, err := Parse(getPublic(newKey(2)), signed); !errors.Is(err, ErrSignature) {
		t.Fatalf("another root: error %v, expected ErrSignature", err)
	}
}

func TestStoreKeepsTheNewestVersionAcrossRestarts(t *testing.T) {
	link := newSampleLink(t, 3)
	rapid.Check(t, func(property *rapid.T) {
		var saved []byte
		var newestVersion uint64
		for range 8 {
			store := NewStore(link, saved, func(signed []byte) error { saved = signed; return nil })
			serial, sequence := rapid.Uint32Range(1, 3).Draw(property, "serial"), rapid.Uint32Range(1, 6).Draw(property, "sequence")
			version := uint64(serial)<<32 | uint64(sequence)
			changed, err := store.Update(signSample(t, serial, sequence))
			isRollback := version < max(newestVersion, link.MinVersion)
			if errors.Is(err, ErrRollback) != isRollback || changed != (!isRollback && version > newestVersion) {
				property.Fatalf("version %#x after %#x: changed %v, error %v", version, newestVersion, changed, err)
			}
			if changed {
				newestVersion = version
			}
			if store.Current().Version != newestVersion {
				property.Fatalf("current version %#x, expected %#x", store.Current().Version, newestVersion)
			}
		}
	})
}

func TestFreshLinkOverridesSavedDirectory(t *testing.T) {
	if version := NewStore(newSampleLink(t, 5), signSample(t, 1, 4), nil).Current().Version; version != 0 {
		t.Fatalf("the store uses saved version %#x, expected the link", version)
	}
}

func TestSetLinkKeepsBridgesAndRaisesTheMinimumVersion(t *testing.T) {
	store := NewStore(newSampleLink(t, 1), signSample(t, 1, 2), nil)
	fresh := newSampleLink(t, 4)
	fresh.Bootstrap.Fronts[0].URL = "https://new.example"
	if err := store.SetLink(fresh); err != nil || store.Current().Fronts[0].URL != "https://new.example" || len(store.Current().Bridges) != 1 {
		t.Fatalf("after SetLink: %+v, %v", store.Current(), err)
	}
	if _, err := store.Update(signSample(t, 1, 3)); !errors.Is(err, ErrRollback) {
		t.Errorf("a directory older than the link: error %v, expected ErrRollback", err)
	}
	fresh.RootKey = getPublic(newKey(2))
	if store.SetLink(fresh) == nil {
		t.Error("another operator's link was accepted")
	}
}

func TestParseLinkAcceptsPastedForms(t *testing.T) {
	expected := newSampleLink(t, 1)
	text := expected.String()
	for name, pasted := range map[string]string{
		"clean":                text,
		"whitespace":           "\ufeff  " + text + "\r\n",
		"upper case":           strings.ToUpper(text),
		"in a sentence":        "Try “" + text + "”, it works today.",
		"quoted mail":          "> <" + text[:70] + "\n> " + text[70:] + ">",
		"after a mention":      "A link starts with pathfrost://, and this one is from 2019: " + text,
		"before a mention":     text + " Copy it from pathfrost:// on.",
		"after a preview":      text[:40] + "…\n" + text,
		"after a damaged link": text[:50] + "abcdefg" + text[57:] + " Sorry: " + text,
		"marks in the scheme":  "path\u200bfrost\u200e:\u200f/\u2069/" + text[len(linkScheme):],
		"wrapped scheme":       "pathfrost:\r\n//" + text[len(linkScheme):],
		"direction marks":      "\u200f" + text[:40] + "\u200b" + text[40:] + "\u200e/",
	} {
		if actual, err := ParseLink(pasted); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: ParseLink = %+v, %v", name, actual, err)
		}
	}
}

func TestParseLinkNamesTheCause(t *testing.T) {
	text := newSampleLink(t, 1).String()
	for pasted, expected := range map[string]string{
		text[:60] + " Links have begun with pathfrost:// since 2019.":                    "incomplete",
		text[:40] + "… " + text[:50] + "abcdefg" + text[57:]:                             "checksum",
		(&Link{RootKey: make([]byte, 32), Bootstrap: &Directory{}}).String() + text[:40]: "no front",
		"https://example.org":             "must start with",
		text[:len(text)-20]:               "incomplete",
		text[:50] + "0" + text[51:70]:     "changed",
		text[:50] + "abcdefg" + text[57:]: "checksum",
	} {
		if _, err := ParseLink(pasted); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected it to contain %q", err, expected)
		}
	}
}

func TestParseLinkTellsACutFromAMissingCharacter(t *testing.T) {
	text := newSampleLink(t, 1).String()
	for index := len(linkScheme); index < len(text); index++ {
		if _, err := ParseLink(text[:index] + " 10:18"); !errors.Is(err, ErrIncompleteLink) {
			t.Errorf("error after a cut at %d of %d is %v, expected ErrIncompleteLink", index, len(text), err)
		}
		damaged := text[:index] + text[index+1:]
		if _, err := ParseLink(damaged); !errors.Is(err, ErrChangedLink) && !strings.HasPrefix(text, damaged) {
			t.Errorf("error without character %d of %d is %v, expected ErrChangedLink", index, len(text), err)
		}
	}
}

func FuzzParseLink(f *testing.F) {
	f.Add(newSampleLink(f, 1).String())
	f.Fuzz(func(t *testing.T, text string) {
		link, err := ParseLink(text)
		if err != nil {
			return
		}
		if again, err := ParseLink(link.String()); err != nil || again.String() != link.String() {
			t.Fatalf("a parsed link does not round-trip: %v", err)
		}
	})
}

// The payload is signed by the test, so that the fuzzer reaches the decoder.
func FuzzParse(f *testing.F) {
	signed := signSample(f, 1, 1)
	f.Add(signed[headerSize : len(signed)-ed25519.SignatureSize])
	signer := newSigner(newKey(1), 1)
	f.Fuzz(func(t *testing.T, payload []byte) {
		if parsed, err := Parse(getPublic(newKey(1)), signer.Sign(directoryContext, 1, payload)); err == nil {
			if _, err := parsed.Sign(signer, 2); err != nil {
				t.Fatalf("a parsed directory cannot be signed again: %v", err)
			}
		}
	})
}

func TestFlagsOfAnEarlierReleaseDisablePacedPunchingWithPortPrediction(t *testing.T) {
	var builder cryptobyte.Builder
	newSample().addBootstrap(&builder)
	encoded := cryptobyte.String(builder.BytesOrPanic())
	encoded[len(encoded)-1] = flagDisablePortPrediction | flagEnableBirthdayPunching
	var parsed Directory
	if expected := (Switches{DisablePortPrediction: true, DisablePacedPunching: true, EnableBirthdayPunching: true}); !parsed.readBootstrap(&encoded) || parsed.Switches != expected {
		t.Errorf("switches are %+v, expected %+v", parsed.Switches, expected)
	}
}

func TestStoreRepeatsAFailedSaveUntilItSucceeds(t *testing.T) {
	results := []error{errors.New("disk is full"), nil}
	store := NewStore(newSampleLink(t, 1), nil, func([]byte) (err error) {
		err, results = results[0], results[1:]
		return err
	})
	signed := signSample(t, 1, 2)
	for range 3 {
		_, _ = store.Update(signed)
	}
	if len(results) != 0 {
		t.Error("the save was not repeated")
	}
}
