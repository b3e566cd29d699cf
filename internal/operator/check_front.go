package operator

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"strings"
	"time"

	"pathfrost.org/pathfrost/internal/directory"
	"pathfrost.org/pathfrost/internal/frontcheck"
	"pathfrost.org/pathfrost/internal/httpserver"
	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// forgedAddress is sent only as a header's text. No broker should believe it.
	forgedAddress = "192.0.2.99"
	// maxQuotedReplySize keeps an error page from filling the terminal.
	maxQuotedReplySize = 120
)

// route is how clients or relays reach the brokers through one front.
type route struct{ url, host string }

func (c *checker) listFrontChecks(front directory.Front) []check {
	subject := strings.TrimPrefix(front.URL, "https://")
	clients, relays := route{front.URL + signaling.ClientPath, front.Host}, route{url: front.RelayURL + signaling.RelayPath}
	checks := []check{c.newCertificateCheck(subject, front.URL)}
	if front.RelayURL != front.URL {
		checks = append(checks, c.newCertificateCheck(strings.TrimPrefix(front.RelayURL, "https://"), front.RelayURL))
	}
	return append(checks,
		check{subject, "client route", func(ctx context.Context) (string, error) { return c.checkRoute(ctx, clients) }},
		check{subject, "relay route", func(ctx context.Context) (string, error) { return c.checkRoute(ctx, relays) }},
		check{subject, "long poll", func(ctx context.Context) (string, error) { return c.checkLongPoll(ctx, relays) }},
	)
}

// checkRoute sends one request twice, to detect a cache, and checks the addresses
// that the broker saw.
func (c *checker) checkRoute(ctx context.Context, target route) (string, error) {
	body, err := frontcheck.NewRequest(c.secrets.BrokerSecret, 0)
	if err != nil {
		return "", err
	}
	first, firstReply, err := c.observeRequest(ctx, target, body)
	if err != nil {
		return "", err
	}
	_, secondReply, err := c.observeRequest(ctx, target, body)
	switch {
	case err != nil:
		return "", err
	case bytes.Equal(firstReply, secondReply):
		return "", errors.New("the front caches replies: turn caching off for /v1/")
	case !first.IsPeerTrusted:
		return "", fmt.Errorf("the front connects to %s from %s, which is not in trusted_fronts, so all users share one address's limits", first.Node, first.Peer)
	case first.Client == netip.MustParseAddr(forgedAddress):
		return "", errors.New("a forged X-Forwarded-For header was believed: the front must set or append to it, and users must not be in trusted_fronts")
	case first.Client == first.Peer && !first.Peer.IsLoopback():
		return "", errors.New("the broker sees the front's address in place of the user's: make the front set X-Forwarded-For (or run this check from another machine)")
	}
	return fmt.Sprintf("reaches %s, uncached, with the sender's address", first.Node), nil
}

func (c *checker) checkLongPoll(ctx context.Context, target route) (string, error) {
	body, err := frontcheck.NewRequest(c.secrets.BrokerSecret, signaling.MaxPollHold)
	if err != nil {
		return "", err
	}
	startTime := time.Now()
	if _, _, err := c.observeRequest(ctx, target, body); err != nil {
		return "", fmt.Errorf("a request held for %s failed after %s; the front's timeout must be longer: %w", signaling.MaxPollHold, time.Since(startTime).Round(time.Second), err)
	}
	return fmt.Sprintf("holds a request for %s", signaling.MaxPollHold), nil
}

func (c *checker) observeRequest(ctx context.Context, target route, body []byte) (observation frontcheck.Observation, reply []byte, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, target.url, bytes.NewReader(body))
	if err != nil {
		return observation, nil, err
	}
	request.Host = target.host
	request.Header.Set(httpserver.ForwardedForHeader, forgedAddress)
	header, reply, err := c.sendRequest(request)
	if err != nil {
		return observation, nil, err
	}
	if observation, err = frontcheck.OpenReply(c.secrets.BrokerSecret, body, reply); err != nil {
		return observation, nil, fmt.Errorf("the reply is cached or is not from a broker: %q", reply[:min(len(reply), maxQuotedReplySize)])
	}
	if target.host == "" && header.Get("Access-Control-Allow-Origin") != "*" {
		return observation, nil, errors.New("the reply lacks `Access-Control-Allow-Origin: *`, so web pages cannot be relays")
	}
	return observation, reply, nil
}

// sendRequest uses a new connection, follows no redirect, and requires status 200.
func (c *checker) sendRequest(request *http.Request) (http.Header, []byte, error) {
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: c.roots}, ForceAttemptHTTP2: true, DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, signaling.MaxReplySize))
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("status %d: %q", response.StatusCode, body[:min(len(body), maxQuotedReplySize)])
	}
	return response.Header, body, err
}
