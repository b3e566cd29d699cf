package proxy

import (
	"bytes"
	"errors"
	"strings"
	"testing"
)

// testGuard has the password "secret".
type testGuard struct{ isKnown, hasAccepted bool }

func (g *testGuard) IsKnown() bool { return g.isKnown }

func (g *testGuard) CheckPassword(password string) bool {
	g.hasAccepted = g.hasAccepted || password == "secret"
	return password == "secret"
}

const (
	guardedSOCKSRequest = "\x05\x02\x00\x02\x01\x01u\x06secret\x05\x01\x00\x03\x06a.test\x01\xbb"
	guardedHTTPRequest  = "CONNECT a.test:443 HTTP/1.1\r\nproxy-authorization: basic dTpzZWNyZXQ=\r\n\r\n"
)

// readGuarded returns the destination, and everything that the device gets before the dial.
func readGuarded(sent string, guard *testGuard) (destination, response string) {
	var output bytes.Buffer
	parsed, err := readGuardedRequest(newInput(strings.NewReader(sent)), &output, guard)
	if refusal, isRefusal := errors.AsType[*requestError](err); isRefusal {
		output.Write(refusal.reply)
	}
	if err == nil {
		destination = "to " + parsed.destination
	}
	return destination, output.String()
}

func TestGuardedProxyNeedsThePasswordOnEachConnection(t *testing.T) {
	for _, test := range []struct {
		sent                  string
		isKnown               bool
		destination, response string
	}{
		{guardedSOCKSRequest, false, "", ""},
		{guardedSOCKSRequest, true, "to a.test:443", "\x05\x02\x01\x00"},
		{strings.Replace(guardedSOCKSRequest, "secret", "secreT", 1), true, "", "\x05\x02\x01\x01"},
		{"\x05\x01\x00", true, "", "\x05\xff"},
		{"\x04\x01\x01\xbb\x01\x02\x03\x04\x00", true, "", ""},
		{guardedHTTPRequest, false, "to a.test:443", ""},
		{"CONNECT a.test:443 HTTP/1.1\r\n\r\n", false, "", ""},
		{"CONNECT a.test:443 HTTP/1.1\r\n\r\n", true, "", challengeReply},
		{"GET /secret HTTP/1.1\r\n\r\n", false, "", string(formatHTTPError(200, admissionText))},
	} {
		if destination, response := readGuarded(test.sent, &testGuard{isKnown: test.isKnown}); destination != test.destination || response != test.response {
			t.Errorf("%+q, known %t: got %q and the response %q", test.sent, test.isKnown, destination, response)
		}
	}
}

func FuzzGuardedRequest(f *testing.F) {
	f.Add(guardedSOCKSRequest, true)
	f.Add(guardedHTTPRequest, false)
	f.Fuzz(func(t *testing.T, sent string, isKnown bool) {
		guard := &testGuard{isKnown: isKnown}
		if destination, response := readGuarded(sent, guard); !guard.hasAccepted && (destination != "" || !isKnown && response != "") {
			t.Errorf("without the password, got %q and the response %q", destination, response)
		}
	})
}
