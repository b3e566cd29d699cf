package overdns

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/signaling"
)

func TestLargestUploadFitsUnderEveryZone(t *testing.T) {
	for length := 3; length <= directory.MaxZoneLength; length++ {
		zone := strings.Repeat("z", length-2) + ".t"
		expected := Query{Kind: KindUpload, Attempt: 200, ID: TransferID{1, 2, 3, 4, 5, 6}, Index: 300, Fragment: bytes.Repeat([]byte{0xfe}, GetUploadSize(zone))}
		name := expected.FormatName(zone)
		_, isDomainName := dns.IsDomainName(name)
		if actual, err := ParseName(strings.ToUpper(name), zone); err != nil || !isDomainName || len(name) > 101 || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s has %d characters, and parses as %+v, %v", name, len(name), actual, err)
		}
		if size := MaxUploadCount * GetUploadSize(zone); size < signaling.MaxRequestSize {
			t.Errorf("a transfer under a zone of %d characters holds %d bytes, expected %d", length, size, signaling.MaxRequestSize)
		}
	}
}

func FuzzParseName(f *testing.F) {
	const zone = "t.example.org"
	f.Add(Query{Kind: KindUpload, Fragment: make([]byte, GetUploadSize(zone))}.FormatName(zone))
	f.Add(Query{Kind: KindFetch, Index: 2}.FormatName(zone))
	f.Fuzz(func(t *testing.T, name string) {
		query, err := ParseName(name, zone)
		if err != nil {
			return
		}
		if again, err := ParseName(query.FormatName(zone), zone); len(query.Fragment) <= GetUploadSize(zone) && (err != nil || !reflect.DeepEqual(again, query)) {
			t.Fatalf("%+v was parsed again as %+v, %v", query, again, err)
		}
	})
}

func FuzzParseResponse(f *testing.F) {
	for _, response := range []Response{{Status: StatusOpened, ID: TransferID{9}}, {Status: StatusPending}, {Status: StatusFragment, FragmentCount: 3, Fragment: make([]byte, ReplyFragmentSize)}} {
		f.Add(strings.Join(response.FormatText(), ""))
	}
	f.Fuzz(func(t *testing.T, text string) {
		response, err := parseResponse(text)
		if err != nil {
			return
		}
		again, err := parseResponse(strings.Join(response.FormatText(), ""))
		if err != nil || !reflect.DeepEqual(again, response) || int(response.FragmentCount)*len(response.Fragment) > signaling.MaxReplySize {
			t.Fatalf("%+v was parsed again as %+v, %v", response, again, err)
		}
	})
}
