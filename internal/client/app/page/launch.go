package page

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"pathfrost.org/pathfrost/internal/client/state"
	"pathfrost.org/pathfrost/internal/netutil/atomicfile"
)

const launchFileFormat = `<!doctype html><meta http-equiv="refresh" content="0;url=%s" data-instance="%s"><title>Pathfrost</title>` + "\n"

var launchFilePattern = regexp.MustCompile(`url=(http://127\.0\.0\.1:\d+)/#(\w+)" data-instance="(\w+)"`)

// WriteLaunchFile writes an HTML file that sends a browser to the page.
func (s *Server) WriteLaunchFile(fileName string) error {
	if err := os.MkdirAll(filepath.Dir(fileName), 0o700); err != nil {
		return err
	}
	return atomicfile.Write(fileName, fmt.Appendf(nil, launchFileFormat, s.GetURL(), s.instanceID))
}

// FindRunningURL returns the page's address with its secret, if the Server that wrote a
// launch file still runs. After a crash, another program may have taken its port.
func FindRunningURL(ctx context.Context, launchFileName string) (url string, isRunning bool) {
	content, _ := os.ReadFile(launchFileName)
	fields := launchFilePattern.FindStringSubmatch(string(content))
	if fields == nil {
		return "", false
	}
	origin, secret, instanceID := fields[1], fields[2], fields[3]
	url = origin + "/#" + secret
	var status statusResponse
	if callAPI(ctx, url, http.MethodGet, "status", nil, &status) != nil || status.InstanceID != instanceID {
		return "", false
	}
	return url, true
}

// SendLink gives link to the program behind the result of FindRunningURL. Only the page
// can confirm a change of the operator, which breaks open connections.
func SendLink(ctx context.Context, url, link string) error {
	parameters := linkParameters{Link: link}
	var response errorResponse
	err := callAPI(ctx, url, http.MethodPost, "link", parameters, &response)
	if err == nil && response.Code == "confirmNewerLink" {
		parameters.IsConfirmed, response = true, errorResponse{}
		err = callAPI(ctx, url, http.MethodPost, "link", parameters, &response)
	}
	switch {
	case err != nil:
		return fmt.Errorf("link: %w", err)
	case response.Code == "" || response.Code == "knownLink":
		return nil
	case response.Code == "confirmOtherOperator":
		return errors.New("link: the running Pathfrost uses another operator; paste the link into its page, or quit it first")
	}
	for cause, code := range state.ListLinkErrorCodes() {
		if code == response.Code {
			return cause
		}
	}
	return fmt.Errorf("link: %s", cmp.Or(response.Detail, response.Code))
}

func callAPI(ctx context.Context, url, method, name string, parameters, result any) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	body, err := json.Marshal(parameters)
	if err != nil {
		return err
	}
	origin, secret, _ := strings.Cut(url, "/#")
	request, err := http.NewRequestWithContext(ctx, method, origin+"/api/"+name, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+secret)
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return json.NewDecoder(http.MaxBytesReader(nil, response.Body, maxRequestSize)).Decode(result)
}
