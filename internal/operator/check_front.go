package operator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/netutil/httpserver"
	"pathfrost.org/pathfrost/internal/netutil/netpolicy"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/frontcheck"
	"pathfrost.org/pathfrost/internal/signaling/transport"
)

const (
	// forgedAddress is sent only as a header's text. No broker should believe it.
	forgedAddress = "192.0.2.99"
	// maxQuotedReplySize keeps an error page from filling the terminal.
	maxQuotedReplySize = 120
	// routeRequestCount misses one of three brokers in 5 of a million checks.
	routeRequestCount = 30
	// maxRouteRequestCount is exceeded only while a cell has not answered.
	maxRouteRequestCount = 120
	// maxConcurrentRequests stays below a front's limits for one address.
	maxConcurrentRequests = 16
	// requestsPerBroker misses a given broker in under one of a million checks.
	requestsPerBroker = 14
	// maxStallCount is how many of a check's client requests may fail with status 502. A front
	// sends that status when a broker stalls for a moment, and a client repeats the request.
	maxStallCount = 2
	// minFrontTimeout is below any front's timeout, so an earlier failure has another cause.
	minFrontTimeout = time.Second
)

var errNoCORS = errors.New("the reply lacks `Access-Control-Allow-Origin: *`, so web pages cannot be relays")

var errBotChallenge = errors.New("the CDN sends a challenge, which no client can solve: turn its bot protection off for this name")

// route is how clients or relays reach the brokers through one front.
type route struct{ url, host string }

// isStallError reports whether err is the status with which a front asks a client to repeat its request.
func (r route) isStallError(err error) bool {
	return strings.HasSuffix(r.url, signaling.ClientPath) && errors.Is(err, transport.StatusError(http.StatusBadGateway))
}

func (c *checker) listFrontChecks(front directory.Front) []check {
	subject := strings.TrimPrefix(front.URL, "https://")
	clients, relays := route{front.URL + signaling.ClientPath, front.Host}, route{url: front.RelayURL + signaling.RelayPath}
	checks := []check{c.newCertificateCheck(subject, front.URL)}
	if front.ServerName != "" {
		checks = append(checks, check{subject, "server_name", func(ctx context.Context) (string, error) { return c.checkServerName(ctx, front, clients) }})
	}
	if front.RelayURL != front.URL {
		checks = append(checks, c.newCertificateCheck(strings.TrimPrefix(front.RelayURL, "https://"), front.RelayURL))
	}
	if front.BrowserURL != "" && front.BrowserURL != front.RelayURL {
		pages, pageSubject := route{url: front.BrowserURL + signaling.RelayPath}, subject+" browser_url"
		if _, _, usesTLS := deployment.SplitURL(front.BrowserURL); usesTLS {
			checks = append(checks, c.newCertificateCheck(pageSubject, front.BrowserURL))
		}
		checks = append(checks,
			check{pageSubject, "relay route", func(ctx context.Context) (string, error) { return c.checkRoute(ctx, pages) }},
			check{pageSubject, "long poll", func(ctx context.Context) (string, error) { return c.checkLongPoll(ctx, pages) }})
	}
	return append(checks,
		check{subject, "signed addresses", func(ctx context.Context) (string, error) { return c.checkSignedAddresses(ctx, front.URL) }},
		check{subject, "site", func(ctx context.Context) (string, error) { return c.checkSite(ctx, front.URL) }},
		check{subject, "client route", func(ctx context.Context) (string, error) { return c.checkRoute(ctx, clients) }},
		check{subject, "repeated offers", func(ctx context.Context) (string, error) { return c.checkRepeatedOffers(ctx, clients) }},
		check{subject, "standby", func(ctx context.Context) (string, error) { return c.checkStandby(ctx, front) }},
		check{subject, "relay route", func(ctx context.Context) (string, error) { return c.checkRoute(ctx, relays) }},
		check{subject, "long poll", func(ctx context.Context) (string, error) { return c.checkLongPoll(ctx, relays) }},
	)
}

// checkRoute repeats one request, to detect a cache and to reach every broker
// behind the front, and checks the addresses that each broker saw.
func (c *checker) checkRoute(ctx context.Context, target route) (string, error) {
	body, err := frontcheck.NewRequest(c.secrets.BrokerSecret, frontcheck.Options{})
	if err != nil {
		return "", err
	}
	isReplySeen, brokerNames := map[string]bool{}, map[string]bool{}
	brokerCount, stallCount, requestCount := len(c.deployment.Spec.Brokers), 0, 0
	for requestCount < min(routeRequestCount*max(brokerCount/3, 1), maxRouteRequestCount) ||
		requestCount < requestsPerBroker*brokerCount && len(c.listMissingCells(target, brokerNames)) > 0 {
		responses, failures := c.observeRequests(ctx, target, body)
		requestCount += len(responses)
		for index, response := range responses {
			if err := failures[index]; target.isStallError(err) && stallCount < maxStallCount {
				stallCount++
				continue
			} else if err != nil {
				return "", err
			}
			if settingNames := response.header.Values(frontcheck.InvalidFileHeader); len(settingNames) > 0 {
				return "", newLoadError(strings.Join(settingNames, " and "), "front behind "+target.url)
			}
			if isReplySeen[string(response.reply)] {
				return "", errors.New("the front caches replies: turn caching off for /v1/")
			}
			if err := c.checkAddresses(response.observation); err != nil {
				return "", err
			}
			isReplySeen[string(response.reply)], brokerNames[response.observation.Node] = true, true
		}
	}
	if cells := c.listMissingCells(target, brokerNames); len(cells) > 0 {
		return "", fmt.Errorf("no broker of the cells %v answered any of %d requests: let the front reach every broker's url", cells, requestCount)
	}
	if stallCount > 0 {
		return "", warning(fmt.Sprintf("%d of %d requests failed with status 502, which clients repeat: if this persists, a broker fails or lacks CPU", stallCount, requestCount))
	}
	return fmt.Sprintf("reaches %s; uncached, with the sender's address", strings.Join(slices.Sorted(maps.Keys(brokerNames)), ", ")), nil
}

// checkAnyFront returns an error unless one of fronts passes a client's request to a broker.
func (c *checker) checkAnyFront(ctx context.Context, fronts []directory.Front) error {
	body, err := frontcheck.NewRequest(c.secrets.BrokerSecret, frontcheck.Options{})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	_, failures := runConcurrently(fronts, func(front directory.Front) (_ struct{}, err error) {
		target := route{front.URL + signaling.ClientPath, front.Host}
		for range 1 + maxStallCount {
			if _, _, _, err = c.observeRequest(ctx, target, body); !target.isStallError(err) {
				break
			}
		}
		if err == nil {
			cancel()
		}
		return struct{}{}, err
	})
	if len(fronts) == 0 || slices.Contains(failures, nil) {
		return nil
	}
	return fmt.Errorf("no front passes a request to a broker; %s: %w", fronts[0].URL, failures[0])
}

// listMissingCells returns the cells that target must reach, and that have none of brokerNames. An external front lists only one cell.
func (c *checker) listMissingCells(target route, brokerNames map[string]bool) []int {
	for _, front := range c.deployment.Spec.Fronts {
		if front.External && slices.ContainsFunc([]string{front.URL, front.RelayURL, front.BrowserURL}, func(baseURL string) bool {
			return strings.HasPrefix(target.url, strings.TrimSuffix(baseURL, "/")+"/")
		}) {
			return nil
		}
	}
	hasAnswerByCell := map[int]bool{}
	for _, node := range c.deployment.Manifest.Nodes {
		if node.Role == cluster.RoleBroker {
			hasAnswerByCell[int(node.Cell)] = hasAnswerByCell[int(node.Cell)] || brokerNames[node.Name]
		}
	}
	maps.DeleteFunc(hasAnswerByCell, func(_ int, hasAnswer bool) bool { return hasAnswer })
	return slices.Sorted(maps.Keys(hasAnswerByCell))
}

type observedResponse struct {
	observation frontcheck.Observation
	header      http.Header
	reply       []byte
}

// observeRequests sends body once for every three brokers, concurrently. A check thus takes about as many
// round trips in any deployment, and one broker's stall fails about one request.
func (c *checker) observeRequests(ctx context.Context, target route, body []byte) ([]observedResponse, []error) {
	bodies := slices.Repeat([][]byte{body}, min(max(len(c.deployment.Spec.Brokers)/3, 1), maxConcurrentRequests))
	return runConcurrently(bodies, func(body []byte) (response observedResponse, err error) {
		response.observation, response.header, response.reply, err = c.observeRequest(ctx, target, body)
		return response, err
	})
}

// checkRepeatedOffers asks a broker that the front uses to fail each request that it gets. If
// none of those failures comes back, the front has sent the requests to other brokers.
func (c *checker) checkRepeatedOffers(ctx context.Context, target route) (string, error) {
	var options frontcheck.Options
	stallCount := 0
	for requestCount := 0; requestCount <= maxStallCount+requestsPerBroker*len(c.deployment.Spec.Brokers); {
		body, err := frontcheck.NewRequest(c.secrets.BrokerSecret, options)
		if err != nil {
			return "", err
		}
		responses, failures := c.observeRequests(ctx, target, body)
		requestCount += len(responses)
		isFailureRequested := options.FailingNode != ""
		for index, err := range failures {
			switch status, _ := errors.AsType[transport.StatusError](err); {
			case status >= http.StatusInternalServerError && isFailureRequested:
				return "passes a broker's failure on to the client", nil
			case target.isStallError(err) && stallCount < maxStallCount:
				stallCount++
			case err != nil:
				return "", err
			case options.FailingNode == "":
				options.FailingNode = responses[index].observation.Node
			}
		}
	}
	return "", fmt.Errorf("the front repeats a client's request when a broker fails, which wastes relays: turn its retries off for %s (in nginx, remove non_idempotent)", signaling.ClientPath)
}

func (c *checker) checkAddresses(seen frontcheck.Observation) error {
	switch {
	case !seen.IsPeerTrusted:
		return fmt.Errorf("the front connects to %s from %s, which is not in trusted_fronts, so the broker refuses its users", seen.Node, seen.Peer)
	case seen.Client == netip.MustParseAddr(forgedAddress):
		return errors.New("a forged X-Forwarded-For header was believed: the front must set or append to it, a CDN must overwrite the origin's client_address_header, and users must not be in trusted_fronts")
	case seen.Client == seen.Peer && !seen.Peer.IsLoopback():
		return errors.New("the broker sees the front's address in place of the user's: make the front set X-Forwarded-For (or run this check from another machine)")
	case !netpolicy.IsPublic(seen.Client):
		return nil
	}
	// Prefixes are compared, because a large NAT may use several addresses for one host.
	own := slices.DeleteFunc(slices.Clone(c.getPublicAddresses()), func(address netip.Addr) bool { return address.Is4() != seen.Client.Is4() })
	if len(own) > 0 && !slices.ContainsFunc(own, netpolicy.GetPrefix(seen.Client).Contains) {
		return fmt.Errorf("%s sees this machine as %s, but STUN reports %s: list a proxy before the front in its trusted_proxies, "+
			"and if a CDN adds its own hops to X-Forwarded-For, set the origin's client_address_header", seen.Node, seen.Client, own[0])
	}
	return nil
}

func (c *checker) checkLongPoll(ctx context.Context, target route) (string, error) {
	body, err := frontcheck.NewRequest(c.secrets.BrokerSecret, frontcheck.Options{Hold: signaling.MaxPollHold})
	if err != nil {
		return "", err
	}
	startTime := time.Now()
	if _, _, _, err := c.observeRequest(ctx, target, body); err != nil {
		elapsed := time.Since(startTime)
		if elapsed < minFrontTimeout || errors.Is(err, errNoCORS) {
			return "", err
		}
		return "", fmt.Errorf("a held request failed after %s; the front's timeout must be longer than %s, or a CDN's than %s: %w",
			elapsed.Round(time.Second), signaling.MaxPollHold, signaling.ShortPollHold, err)
	}
	return fmt.Sprintf("holds a request for %s", time.Since(startTime).Truncate(time.Second)), nil
}

func (c *checker) observeRequest(ctx context.Context, target route, body []byte) (observation frontcheck.Observation, header http.Header, reply []byte, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, target.url, bytes.NewReader(body))
	if err != nil {
		return observation, nil, nil, err
	}
	request.Host = target.host
	// Fastly passes on a visitor's own Fastly-Client-IP unless it is told not to.
	for _, name := range []string{httpserver.ForwardedForHeader, "Fastly-Client-IP", "True-Client-IP", "X-Real-IP"} {
		request.Header.Set(name, forgedAddress)
	}
	header, reply, err = c.sendRequest(request)
	if bytes.HasPrefix(reply, []byte(signaling.ErrAuthentication.Error())) {
		return observation, nil, nil, errors.New("a broker behind the front has another key: remove a revoked broker from the front, or run `pathfrost publish`")
	} else if err != nil {
		return observation, nil, nil, err
	}
	if observation, err = frontcheck.OpenReply(c.secrets.BrokerSecret, body, reply); err != nil {
		return observation, nil, nil, fmt.Errorf("the reply is cached or is not from a broker: %q", reply[:min(len(reply), maxQuotedReplySize)])
	}
	if target.host == "" && header.Get("Access-Control-Allow-Origin") != "*" {
		return observation, nil, nil, errNoCORS
	}
	return observation, header, reply, nil
}

// sendRequest follows no redirect, and requires status 200.
func (c *checker) sendRequest(request *http.Request) (http.Header, []byte, error) {
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	if transport.IsBotChallenge(response.Header) {
		return nil, nil, errBotChallenge
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, signaling.MaxReplySize))
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%w: %q", transport.StatusError(response.StatusCode), body[:min(len(body), maxQuotedReplySize)])
	}
	return response.Header, body, err
}
