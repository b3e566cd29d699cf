package front

import (
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/frontcheck"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestOriginServesOnlyItsCDN(t *testing.T) {
	oldSecret, newSecret := strings.Repeat("a", minOriginSecretLength), strings.Repeat("b", minOriginSecretLength)
	site := newTestSite(t)
	site.settings.OriginSecretFile = filepath.Join(t.TempDir(), "origin.secret")
	require.NoError(t, os.WriteFile(site.settings.OriginSecretFile, []byte("\ufeff"+oldSecret+"\r\n"+newSecret+" \r\n"), 0o600))
	defer site.startFront(t)()
	sendRequest := func(method, path, secret, forwardedFor, body string) string {
		request, err := http.NewRequest(method, site.Spec.Fronts[0].URL+path, strings.NewReader(body))
		require.NoError(t, err)
		request.Header = http.Header{originSecretHeader: {secret}, "X-Forwarded-For": {forwardedFor}}
		response, err := site.client.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		reply, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return response.Status + " " + string(reply)
	}
	for _, testCase := range []struct{ method, path, secret, forwardedFor, body, expected string }{
		{"POST", signaling.ClientPath, oldSecret, "192.0.2.1, 198.51.100.9", "sealed", "200 OK broker /v1/client [198.51.100.9]"},
		{"POST", signaling.RelayPath, newSecret, "198.51.100.9", "sealed", "200 OK broker /v1/relay/short [198.51.100.9]"},
		{"POST", signaling.RelayPath, "", "198.51.100.9", "sealed", "404"},
		{"POST", signaling.RelayPath, oldSecret + "a", "198.51.100.9", "sealed", "404"},
		{"POST", signaling.ClientPath, oldSecret, "", "sealed", "400"},
		{"POST", signaling.ClientPath, oldSecret, "127.0.0.1", signaling.PassKeyRequest, "400"},
		{"GET", healthPath, "", "", "", "404"},
	} {
		if actual := sendRequest(testCase.method, testCase.path, testCase.secret, testCase.forwardedFor, testCase.body); !strings.HasPrefix(actual, testCase.expected) {
			t.Errorf("%+v: got %q", testCase, actual)
		}
	}
	require.NoError(t, os.WriteFile(site.settings.OriginSecretFile, []byte(newSecret), 0o600))
	require.WaitUntil(t, time.Minute, "a removed secret is refused", func() bool { return strings.HasPrefix(sendRequest("GET", healthPath, oldSecret, "", ""), "404") })
	for _, expected := range []string{"200", "503"} {
		require.WaitUntil(t, time.Minute, "the health check has status "+expected, func() bool {
			return strings.HasPrefix(sendRequest("GET", healthPath, newSecret, "", ""), expected)
		})
		_, _ = site.brokers[0].Close(), site.brokers[1].Close()
	}
}

func TestOriginReportsAnInvalidSecretFileOnlyToACheck(t *testing.T) {
	secret, site := strings.Repeat("a", minOriginSecretLength), newTestSite(t)
	site.settings.OriginSecretFile = filepath.Join(t.TempDir(), "origin.secret")
	require.NoError(t, os.WriteFile(site.settings.OriginSecretFile, []byte(secret), 0o600))
	defer site.startFront(t)()
	checkBody, err := frontcheck.NewRequest([32]byte{}, frontcheck.Options{})
	require.NoError(t, err)
	expectHeader := func(body, expected string) {
		t.Helper()
		request, err := http.NewRequest(http.MethodPost, site.Spec.Fronts[0].URL+signaling.ClientPath, strings.NewReader(body))
		require.NoError(t, err)
		request.Header = http.Header{originSecretHeader: {secret}, "X-Forwarded-For": {"198.51.100.9"}}
		response, err := site.client.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		if actual := response.Header.Get(frontcheck.InvalidFileHeader); actual != expected || response.StatusCode != http.StatusOK {
			t.Errorf("status %d and header %q, expected 200 and %q", response.StatusCode, actual, expected)
		}
	}
	expectHeader(string(checkBody), "")
	require.NoError(t, os.WriteFile(site.settings.OriginSecretFile, []byte("short"), 0o600))
	expectHeader(string(checkBody), "origin_secret_file")
	expectHeader("sealed", "")
}

// With shielding, Fastly appends its edge to X-Forwarded-For.
func TestOriginTakesTheAddressFromTheConfiguredHeader(t *testing.T) {
	secret, site := strings.Repeat("a", minOriginSecretLength), newTestSite(t)
	site.settings.OriginSecretFile, site.settings.ClientAddressHeader = filepath.Join(t.TempDir(), "origin.secret"), "Fastly-Client-IP"
	require.NoError(t, os.WriteFile(site.settings.OriginSecretFile, []byte(secret), 0o600))
	defer site.startFront(t)()
	for address, expected := range map[string]string{"198.51.100.9": "broker /v1/client [198.51.100.9]", "": "address in Fastly-Client-IP"} {
		request, err := http.NewRequest(http.MethodPost, site.Spec.Fronts[0].URL+signaling.ClientPath, strings.NewReader("sealed"))
		require.NoError(t, err)
		request.Header = http.Header{originSecretHeader: {secret}, "X-Forwarded-For": {"198.51.100.9, 192.0.2.44"}, "Fastly-Client-Ip": {address}}
		response, err := site.client.Do(request)
		require.NoError(t, err)
		reply, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		if !strings.Contains(string(reply), expected) {
			t.Errorf("with the address %q the reply is %q, expected %q", address, reply, expected)
		}
	}
}
