package exit

import (
	"net/netip"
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
