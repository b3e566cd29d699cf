package direct

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"pathfrost.org/pathfrost/internal/transport/udp"
	"pathfrost.org/pathfrost/test/testutil/require"
)

const sampleList = "\ufeff# Banks\r\n\r\nBank.Example # main\r\n*.shop.example\r\n  .IR\r\n; more\r\n\u200fПРИМЕР.рф\r\nhttps://tax.example/\r\n" +
	"\"a_b.example.\",\r\n192.0.2.77/24\r\n192.0.2.16/28\r\n198.51.100.5 - 198.51.100.9\r\n2001:DB8::/32\r203.0.113.1"

func newTestRouter(t testing.TB, text string) *Router {
	list, err := ParseList(text)
	require.NoError(t, err)
	router := NewRouter(&net.Dialer{})
	router.SetList(list)
	return router
}

func expectRoutes(t *testing.T, router *Router, isDirect bool, destinations ...string) {
	t.Helper()
	for _, destination := range destinations {
		address, err := udp.ParseAddress(destination)
		require.NoError(t, err)
		if router.IsDirect(address) != isDirect {
			t.Errorf("IsDirect(%q) is %v, expected %v", destination, !isDirect, isDirect)
		}
	}
}

func TestListCoversOnlyItsEntries(t *testing.T) {
	router := newTestRouter(t, sampleList)
	expectRoutes(t, router, true, "bank.example:443", "WWW.BANK.EXAMPLE.:80", "shop.example:1", "a.b.shop.example:1", "x.ir:1", "xn--e1afmkfd.xn--p1ai:1",
		"пример.рф:1", "tax.example:1", "a_b.example:1", "192.0.2.0:1", "192.0.2.255:1", "[::ffff:192.0.2.40]:1", "198.51.100.9:1", "[2001:db8:1::1]:1", "203.0.113.1:1")
	expectRoutes(t, router, false, "notbank.example:1", "bank.example.other:1", "example:1", "x.iran:1", "other.example/.ir:1", "other.example\x00.ir:1",
		"192.0.3.0:1", "198.51.100.4:1", "198.51.100.10:1", "[2001:db9::]:1", "[::1]:1", "10.0.0.1:1", "192.0.2.1:53", "bank.example:853")
	expectRoutes(t, newTestRouter(t, "0.0.0.0/0"), false, "a.example:1", "224.0.0.251:5353", "0.0.0.0:80", "[2001:db8::1]:1")
	expectRoutes(t, newTestRouter(t, "Local"), false, "printer.local:1", "127.0.0.1:1", "192.0.2.1:1")
}

func TestMappedPrefixCoversNoIPv4Address(t *testing.T) {
	for _, entry := range []string{"::ffff:0:0/96", "::FFFF:0.0.0.0/96", "::ffff:192.0.2.1/96", "::ffff:0:0-::ffff:ffff:ffff", "::/0", "::/8"} {
		expectRoutes(t, newTestRouter(t, entry), false, "1.0.0.1:1", "198.51.100.1:1", "[::ffff:198.51.100.1]:1")
	}
	expectRoutes(t, newTestRouter(t, "::ffff:192.0.2.0/120\n::ffff:203.0.113.1"), true, "192.0.2.9:1", "203.0.113.1:1")
}

func TestCutPrefixCoversOneAddressAndCannotBeSaved(t *testing.T) {
	file := &ListFile{Router: NewRouter(&net.Dialer{}), Path: filepath.Join(t.TempDir(), FileName)}
	for _, entry := range []string{"192.0.2.0/1", "192.0.2.0/2", "2001:db8::/3", "2001:db8::/12", "::ffff:192.0.2.0/1"} {
		text := "bank.example\n" + entry
		require.NoError(t, errors.Join(os.WriteFile(file.Path, []byte(text), 0o600), file.Load()))
		expectRoutes(t, file.Router, true, "bank.example:1", net.JoinHostPort(strings.Split(entry, "/")[0], "1"))
		expectRoutes(t, file.Router, false, "192.0.2.1:1", "198.51.100.1:1", "[2001:db9::1]:1")
		_, err := file.SaveText(text, nil)
		if lineErr, isBadLine := errors.AsType[*LineError](err); !isBadLine || lineErr.LineNumber != 2 {
			t.Errorf("saving %q gave %v, expected an error for line 2", entry, lineErr)
		}
	}
	_, err := file.SaveText("224.0.0.0/3\nfc00::/7\n10.1.2.3/8\n0.0.0.0/0", nil)
	require.NoError(t, err)
}

func TestBadLineOmitsCredentials(t *testing.T) {
	for _, entry := range []string{"https://user:secret@bank.example/", "user:secret@bank.example", "https://user:a@secret@bank.example"} {
		if err := CheckList(entry); err == nil || strings.Contains(err.Error(), "secret") || !strings.Contains(err.Error(), "bank.example") {
			t.Errorf("%q gave %v, expected an error with the host and without the password", entry, err)
		}
	}
}

func TestBadLineIsReportedWithItsNumber(t *testing.T) {
	for _, entry := range []string{
		"name", "Sites in Iran", "a.example,b.example", "a.example;b.example", "0.0.0.0 ads.example", "*", "*.", ".", "a..example", "a.*.example", "192.0.2.256", "192.0.2",
		"010.0.0.1", "192.0.2.0/33", "192.0.2.9-192.0.2.1", "192.0.2.1-::1", "bank.example:443", "https://bank.example/login", "\xff.example", "\ufffd.example", strings.Repeat("a", 64) + ".example",
	} {
		_, err := ParseList("# comment\r\n\r\n" + entry + "\r\nbank.example")
		if lineErr, isBadLine := errors.AsType[*LineError](err); !isBadLine || lineErr.LineNumber != 3 {
			t.Errorf("%q gave %v, expected an error for line 3", entry, err)
		}
	}
	if _, err := ParseList(strings.Repeat("\n", MaxListBytes+1)); !errors.Is(err, ErrTooLarge) {
		t.Errorf("a list above MaxListBytes gave %v, expected ErrTooLarge", err)
	}
}

func TestListFileKeepsItsListAfterABadLine(t *testing.T) {
	file := &ListFile{Router: NewRouter(&net.Dialer{}), Path: filepath.Join(t.TempDir(), FileName), FixedEntries: []string{"fixed.example"}}
	encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("пример.рф\r\n")
	require.NoError(t, errors.Join(err, file.Load(), os.WriteFile(file.Path, []byte(encoded), 0o600), file.Load()))
	if _, err := file.SaveText("bank.example\nbad line", nil); err == nil {
		t.Error("SaveText accepted a bad line")
	}
	require.NoError(t, file.Load())
	expectRoutes(t, file.Router, true, "пример.рф:1", "fixed.example:1")
	expectRoutes(t, file.Router, false, "bank.example:1")

	file.Path = filepath.Join(file.Path, "below-a-file")
	if snapshot, err := file.SaveText("", nil); !errors.Is(snapshot.Err, ErrNotSaved) {
		t.Errorf("SaveText returned %v, expected ErrNotSaved", err)
	}
	expectRoutes(t, file.Router, false, "пример.рф:1")
}

func FuzzListContainsItsEntries(f *testing.F) {
	f.Add(sampleList)
	f.Add("::ffff:0:0/96\n192.0.2.0/2")
	f.Fuzz(func(t *testing.T, text string) {
		list, err := ParseList(text)
		if err != nil {
			return
		}
		for _, domain := range list.domains {
			if !list.containsName(domain) || domain == "" {
				t.Errorf("the list lacks its own domain %q", domain)
			}
		}
		for _, listed := range list.ranges {
			if !list.containsAddress(listed.first) || !list.containsAddress(listed.last) {
				t.Errorf("the list lacks an end of its own range %v", listed)
			}
		}
	})
}
