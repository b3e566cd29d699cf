package exit

import (
	"net/netip"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestDenyListReadsAddressesWithPersianAndArabicDigits(t *testing.T) {
	for entry, expected := range map[string]string{
		"۱۲۷.۰.۲۰.۱":       "127.0.20.1",
		"۱۹۸.۳۴.۵۶.۷":      "198.34.56.7",
		"١٩٨.٢٣٤.٥٦.٧٠":    "198.234.56.70",
		"۱۲۷٫۰٫۲۰٫۱":       "127.0.20.1",
		"127.0.20.۱\u200c": "127.0.20.1",
		"۲۰۰۱:db۸::۱":      "2001:db8::1",
		"۱۹۲.۰.۲.۰/۲۴":     "192.0.2.200",
	} {
		if list, err := ParseDenyList(entry); err != nil || !list.containsAddress(netip.MustParseAddr(expected)) {
			t.Errorf("%+q does not deny %s; error is %v", entry, expected, err)
		}
	}
}

func TestDenyListKeepsPersianDigitsInDomains(t *testing.T) {
	list, err := ParseDenyList("۱۲۳.test")
	require.NoError(t, err)
	if !list.containsDomain("xn--embcd.test") || list.containsDomain("123.test") {
		t.Errorf("domains are %v, expected only xn--embcd.test", list.domains)
	}
}

func TestDenyListEndsACommentAtEveryLineSeparator(t *testing.T) {
	for _, separator := range []string{"\r", "\v", "\f", "\u0085", "\u2028", "\u2029"} {
		list, err := ParseDenyList(strings.ReplaceAll("a.test #comment.test|b.test # comment|#c.test||port 22|\nport|23", "|", separator))
		require.NoError(t, err)
		require.NoError(t, list.CheckEntries())
		if !list.containsDomain("a.test") || !list.containsDomain("b.test") || !list.containsPort(22) || !list.containsPort(23) || list.CountEntries() != 4 {
			t.Errorf("%+q: domains are %v and ports %v, expected a.test, b.test, 22 and 23", separator, list.domains, list.portRanges)
		}
	}
}

func TestDenyListReportsAnIgnoredEntryAndKeepsTheOthers(t *testing.T) {
	for line, isIgnored := range map[string]bool{
		"۱۲۷.۰.۲۰": true, "۱۲۷.۰.۲۰.۳۰۰": true, "127.0.20.١.٢": true, "۱۲۷،۰،۲۰،۱": true, "۴۴۳": true, "१२७.०.२०.१": true, "۱۲۷.۰.۲۰\u200c": true,
		"# first\u2028second line of text": true, "# first\u202810.0.0.256": true,
		"۱۲۷.۰.۲۰.۱\u200c": false, "۱۲۳.test": false, "مثال.ایران": false, "example.भारत": false, "# text\r": false,
	} {
		list, err := ParseDenyList("a.test\n" + line + " #\u2028b.test\nc.test")
		require.NoError(t, err)
		if !list.containsDomain("a.test") || !list.containsDomain("b.test") || !list.containsDomain("c.test") {
			t.Errorf("%+q: domains are %v, expected a.test, b.test and c.test", line, list.domains)
		}
		if err := list.CheckEntries(); (err != nil) != isIgnored || isIgnored && !strings.HasPrefix(err.Error(), "line 2:") {
			t.Errorf("%+q: CheckEntries returned %v, but isIgnored is %v", line, err, isIgnored)
		}
	}
}

func TestMappedBlockDeniesNoIPv4Address(t *testing.T) {
	list, err := ParseDenyList("::ffff:0:0/96\n::ffff:192.0.2.0/120")
	require.NoError(t, err)
	if list.containsAddress(netip.MustParseAddr("198.51.100.1")) || !list.containsAddress(netip.MustParseAddr("192.0.2.1")) {
		t.Error("expected a denial only of 192.0.2.0/24")
	}
}

func TestJoinedListHasTheEntriesOfBoth(t *testing.T) {
	first, _ := ParseDenyList("first.test\nboth.test\n192.0.2.1\nport 1")
	second, _ := ParseDenyList("second.test\nboth.test\n192.0.2.2\nport 2")
	joined := first.Join(second)
	for index, name := range []string{"first.test", "second.test", "third.test"} {
		expected, address := index < 2, netip.AddrFrom4([4]byte{192, 0, 2, byte(index + 1)})
		if joined.containsDomain(name) != expected || joined.containsAddress(address) != expected || joined.containsPort(uint16(index+1)) != expected {
			t.Errorf("expected %s, %v and port %d to be denied: %t", name, address, index+1, expected)
		}
	}
	if joined.CountEntries() != 7 || !joined.containsDomain("both.test") || first.containsDomain("second.test") {
		t.Errorf("the union has %d entries, expected 7 and no change of the first list", joined.CountEntries())
	}
}

func FuzzPlainDomainIsParsedAsAnyOther(f *testing.F) {
	for _, line := range []string{"a.test", "port", "a..b", ".a", "a.", "a.1", "-a-.b--c", "xn--a.b", "1.2.3.4", "1.a", strings.Repeat("a", 254)} {
		f.Add(line)
	}
	f.Fuzz(func(t *testing.T, line string) {
		if !isPlainDomain(line) {
			return
		}
		list, err := ParseDenyList(line + " ")
		if err != nil || list.CheckEntries() != nil || list.CountEntries() != 1 {
			t.Fatalf("%q is not one valid entry: %v", line, err)
		}
		if _, isListed := list.domains[line]; !isListed {
			t.Errorf("%q is parsed as %v", line, list.domains)
		}
	})
}
