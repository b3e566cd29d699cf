// Package operator implements the commands that inspect a running deployment.
package operator

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/cluster/directory"
)

const (
	// checkTimeout covers the longest check, a request held as long as a poll.
	checkTimeout = 35 * time.Second
	// originTimeout keeps a firewall before a CDN's origin from prolonging the checks.
	originTimeout = 10 * time.Second
	// minCertificateLifetime is below the 30 days at which ACME renews, so a
	// failure means that renewal is not working.
	minCertificateLifetime = 14 * 24 * time.Hour
	// canaryDelay gives a bridge time to fail a test of canaries that it has just been given. It
	// starts a test every 5 s, and one that gets no answer takes 8 s.
	canaryDelay = 20 * time.Second
	// maxClockSkew is the difference between nodes that brokers allow for.
	maxClockSkew = 2 * time.Second
)

// check is one test. run returns a short description of what it found.
type check struct {
	subject, name string
	run           func(context.Context) (string, error)
}

// warning is the result of a check that found a risk and no fault.
type warning string

func (w warning) Error() string { return string(w) }

const verdictPassed, verdictWarning, verdictFailed = "ok", "warn", "FAIL"

func getVerdict(err error) string {
	if _, isWarning := errors.AsType[warning](err); isWarning {
		return verdictWarning
	} else if err != nil {
		return verdictFailed
	}
	return verdictPassed
}

// checker holds what the checks share.
type checker struct {
	deployment *deployment.Deployment
	secrets    cluster.Secrets
	roots      *x509.CertPool
	transport  *http.Transport
	// defaultsByRole is the parameter of MakePlan.
	defaultsByRole map[string]any
	// exitCheckTime is when the bridges have tested the canaries that they had at the start.
	exitCheckTime time.Time
	// sampleFetchers reads the metrics of each node once, by its name.
	sampleFetchers map[string]func() (samples, error)
	// getPublicAddresses returns the addresses of this machine that STUN reports.
	getPublicAddresses func() []netip.Addr
}

// Check tests every node, front and STUN server of d from this machine, writes one
// line per test, and returns an error if any failed.
func Check(ctx context.Context, d *deployment.Deployment, defaultsByRole map[string]any, output io.Writer) error {
	shared, err := newChecker(d)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	shared.defaultsByRole, shared.exitCheckTime = defaultsByRole, time.Now().Add(canaryDelay)
	defer shared.transport.CloseIdleConnections()
	shared.getPublicAddresses = sync.OnceValue(func() []netip.Addr { return findPublicAddresses(ctx, d.Manifest.Directory.STUNServers) })
	shared.sampleFetchers = map[string]func() (samples, error){}
	for _, node := range d.Manifest.Nodes {
		shared.sampleFetchers[node.Name] = sync.OnceValues(func() (samples, error) { return fetchSamples(ctx, d, node) })
	}
	checks := shared.listChecks()
	details, failures := runConcurrently(checks, func(c check) (string, error) { return c.run(ctx) })

	results, failureCount := make([]checkResult, len(checks)), 0
	for index, finished := range checks {
		if results[index] = newCheckResult(finished, details[index], failures[index]); results[index].verdict == verdictFailed {
			failureCount++
		}
	}
	if err := writeCheckResults(output, results, d.Manifest); err != nil {
		return err
	}
	if failureCount > 0 {
		return fmt.Errorf("%d of %d checks failed", failureCount, len(checks))
	}
	return nil
}

func (c *checker) listChecks() []check {
	public := c.deployment.Manifest.Directory
	var checks []check
	for _, node := range c.deployment.Manifest.Nodes {
		checks = append(checks, check{node.Name, "node links", func(ctx context.Context) (string, error) { return c.checkNode(ctx, node) }})
		if node.Role != cluster.RoleBroker && node.Role != cluster.RoleGateway {
			checks = append(checks, c.newFileCheck(node, "TLS files", "certificate_files_invalid", newLoadError("tls.certificate_file or tls.key_file", string(node.Role))))
		}
	}
	for _, node := range c.deployment.Manifest.ListNodes(cluster.RoleBridge) {
		checks = append(checks, check{node.Name, "exit", func(ctx context.Context) (string, error) { return c.checkBridgeExit(ctx, node) }})
		checks = append(checks, check{node.Name, "kernel", func(ctx context.Context) (string, error) { return c.checkBridgeKernel(ctx, node) }})
		checks = append(checks, c.newFileCheck(node, "deny list", "bridge_deny_list_invalid", errDenyList))
	}
	for _, bridge := range public.Bridges {
		checks = append(checks, c.listEndpointChecks(bridge, "WebSocket", c.checkBridgeURL)...)
	}
	for _, probe := range public.Probes {
		checks = append(checks, c.listEndpointChecks(probe, "prober", c.checkProbe)...)
	}
	for _, front := range public.Fronts {
		checks = append(checks, c.listFrontChecks(front)...)
	}
	for _, server := range public.STUNServers {
		checks = append(checks, check{server, "STUN", func(ctx context.Context) (string, error) { return checkSTUN(ctx, server) }})
	}
	checks = append(checks, c.listAddressChecks()...)
	checks = append(checks, c.listGatewayChecks()...)
	spec := c.deployment.Spec
	for _, broker := range spec.Brokers {
		checks = append(checks, check{broker.Name, "exclusions", func(context.Context) (string, error) { return checkExclusions(spec, broker) }})
	}
	for _, front := range spec.Fronts {
		if front.OriginURL != "" {
			checks = append(checks, check{front.Name + " origin_url", "certificate", func(ctx context.Context) (string, error) { return c.checkOriginCertificate(ctx, front) }})
		}
		checks = append(checks, check{front.Name, "brokers", func(context.Context) (string, error) {
			return "no removal of a revoked broker is pending", c.deployment.CheckFrontBrokers(front.Name)
		}})
	}
	checks = append(checks, check{"deployment", "new sessions", c.checkOpenBridges})
	checks = append(checks, check{"deployment", "publish", func(context.Context) (string, error) { return c.checkPublication() }})
	return append(checks, check{"deployment", "STUN servers", func(ctx context.Context) (string, error) {
		return checkSTUNDiversity(ctx, spec.Probes, public.STUNServers)
	}})
}

// listEndpointChecks tests the URL of a bridge or a probe, and the one for web pages if that differs.
func (c *checker) listEndpointChecks(endpoint directory.Endpoint, name string, run func(context.Context, directory.Endpoint) (string, error)) (checks []check) {
	addChecks := func(subject string, target directory.Endpoint) {
		if _, _, usesTLS := deployment.SplitURL(target.URL); usesTLS {
			checks = append(checks, c.newCertificateCheck(subject, target.URL))
		}
		checks = append(checks, check{subject, name, func(ctx context.Context) (string, error) { return run(ctx, target) }})
	}
	addChecks(endpoint.Name, endpoint)
	if endpoint.BrowserURL != "" && endpoint.BrowserURL != endpoint.URL {
		endpoint.URL = endpoint.BrowserURL
		addChecks(endpoint.Name+" browser_url", endpoint)
	}
	return checks
}

// fetchSharedSamples reads the metrics of node once for all checks.
func (c *checker) fetchSharedSamples(ctx context.Context, node cluster.Node) (samples, error) {
	if fetch := c.sampleFetchers[node.Name]; fetch != nil {
		return fetch()
	}
	return fetchSamples(ctx, c.deployment, node)
}

func (c *checker) checkOpenBridges(ctx context.Context) (string, error) {
	bridges := c.deployment.Manifest.ListNodes(cluster.RoleBridge)
	readings, failures := runConcurrently(bridges, func(node cluster.Node) (reading, error) {
		totals, err := c.fetchSharedSamples(ctx, node)
		return reading{totals: totals}, err
	})
	return "a bridge accepts them", summarizeReadings(bridges, readings, failures, 0).checkOpenBridges()
}

// checkPublication tests that the manifest which the other checks expect is the operator's last word.
func (c *checker) checkPublication() (string, error) {
	if c.deployment.HasPendingPublish() {
		return "", errors.New("the last publish did not finish: run `pathfrost publish`")
	}
	plan, err := c.deployment.MakePlan(c.defaultsByRole)
	if err != nil {
		return "", err
	}
	if edits := slices.Concat(plan.Differences, plan.UnappliedEdits); len(edits) > 0 {
		return "", warning(deployment.SpecFileName + " has edits that are not published: " + strings.Join(edits, "; "))
	}
	return "is complete", nil
}

func (c *checker) checkNode(ctx context.Context, node cluster.Node) (string, error) {
	startTime := time.Now()
	report, err := cluster.FetchLinkReport(ctx, c.deployment.Certificate, node)
	if err != nil {
		return "", err
	}
	var problems []error
	for _, name := range slices.Sorted(maps.Keys(report.Failures)) {
		problems = append(problems, fmt.Errorf("cannot reach %s (%s)", name, report.Failures[name]))
	}
	if expected := c.deployment.Manifest.Directory.Version; report.Version != expected {
		problems = append(problems, fmt.Errorf("has directory version %d, expected %d: run `pathfrost publish`", report.Version, expected))
	} else if digest, err := c.deployment.FetchDigest(ctx, node); err != nil {
		problems = append(problems, err)
	} else if digest != c.deployment.Manifest.GetDigest() {
		problems = append(problems, fmt.Errorf("has another manifest of version %d: a second copy of the operator directory has published", expected))
	}
	if report.SaveError != "" {
		problems = append(problems, errors.New(report.SaveError))
	}
	if report.SettingsError != "" {
		problems = append(problems, errors.New(report.SettingsError))
	}
	for _, name := range report.RevokedNames {
		problems = append(problems, fmt.Errorf("its manifest gives the shared secrets to the revoked %s: remove that from %s and publish", name, deployment.SpecFileName))
	}
	if skew := max(startTime.Sub(report.Time), time.Until(report.Time)); skew > maxClockSkew {
		problems = append(problems, fmt.Errorf("its clock differs from this machine's by %s: run NTP on both", skew.Round(time.Second)))
	}
	return fmt.Sprintf("reaches %d other nodes", len(c.deployment.Manifest.ListLinkTestPeers(node.Name))), errors.Join(problems...)
}

func (c *checker) newCertificateCheck(subject, url string) check {
	return check{subject, "certificate", func(ctx context.Context) (string, error) {
		host, port, _ := deployment.SplitURL(url)
		conn, err := (&tls.Dialer{Config: &tls.Config{RootCAs: c.roots}}).DialContext(ctx, "tcp", net.JoinHostPort(host, port))
		if err != nil {
			return "", err
		}
		defer conn.Close()
		return checkExpiry(conn.(*tls.Conn).ConnectionState().PeerCertificates[0].NotAfter)
	}}
}

var errRenewalDue = errors.New("renew it")

func checkExpiry(expiry time.Time) (string, error) {
	if time.Until(expiry) < minCertificateLifetime {
		return "", fmt.Errorf("expires on %s: %w", expiry.Format(time.DateOnly), errRenewalDue)
	}
	return "valid until " + expiry.Format(time.DateOnly), nil
}

// checkOriginCertificate only warns of an origin that its name does not lead to, or that has an unknown issuer,
// because it may be reachable only by its CDN and have a certificate from that CDN's own authority.
func (c *checker) checkOriginCertificate(ctx context.Context, front deployment.Front) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, originTimeout)
	defer cancel()
	detail, err := c.newCertificateCheck(front.Name, front.OriginURL).run(ctx)
	if err == nil || errors.Is(err, errRenewalDue) {
		return detail, err
	}
	invalid, isInvalid := errors.AsType[*tls.CertificateVerificationError](err)
	if _, hasOtherName := errors.AsType[x509.HostnameError](err); !isInvalid || hasOtherName {
		return "", warning("not tested, which is expected if the origin admits only its CDN or its name points at the CDN: " + err.Error())
	}
	if _, hasUnknownIssuer := errors.AsType[x509.UnknownAuthorityError](err); !hasUnknownIssuer {
		return "", err
	}
	if detail, err = checkExpiry(invalid.UnverifiedCertificates[0].NotAfter); err != nil {
		return "", err
	}
	return "", warning(detail + ", but its issuer is unknown: check that the CDN trusts it")
}
