package deployment

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/directory"
)

// installedFileName has these keys beside those of a config.toml. Each holds words separated by spaces.
const (
	// certificateHostsKey lists the names that the node's certificate was made for.
	certificateHostsKey = "certificate_hosts"
	// revokedBrokersKey lists the revoked brokers that a front may still send users to.
	revokedBrokersKey = "revoked_brokers"
)

// planCertificate reports a name that the certificate of a known server lacks. With
// ACME, the change of tls.acme_domains reports it.
func (d *Deployment) planCertificate(p *Plan, server server, installed flatSettings) {
	if p.installed[server.Name]["tls.certificate_file"] == "" {
		return
	}
	covered, isRecorded := installed[certificateHostsKey]
	coveredHosts := strings.Fields(covered)
	if !isRecorded {
		coveredHosts = p.listPreviousHosts(server)
	}
	missing := subtractItems(server.listTLSHosts(), coveredHosts)
	if len(missing) == 0 {
		p.installed[server.Name][certificateHostsKey] = strings.Join(coveredHosts, " ")
		return
	}
	remedy := "install one that has it"
	if p.authority != nil && server.getTLSSettings(d.Spec)["certificate_file"] == certificateFileName {
		remedy = fmt.Sprintf("--edited-on-hosts writes a new %s and %s to %s, which you then copy to the host", certificateFileName, certificateKeyFileName, filepath.Join(d.Path, server.Name))
		p.recertified = append(p.recertified, server)
	}
	p.ManualSteps = append(p.ManualSteps, fmt.Sprintf("%s: its certificate needs %s: %s", server.Name, strings.Join(missing, ", "), remedy))
	p.unapplied.add(fmt.Sprintf("the certificate lacks %s", strings.Join(missing, ", ")), server.Name)
	recordCertificateHosts(p.installed[server.Name], server)
}

func recordCertificateHosts(record flatSettings, server server) {
	if record["tls.certificate_file"] != "" {
		record[certificateHostsKey] = strings.Join(server.listTLSHosts(), " ")
	}
}

// listPreviousHosts stands in for a missing certificateHostsKey. The directory names no front, and no origin.
func (p *Plan) listPreviousHosts(known server) (hosts []string) {
	if known.isOrigin {
		return known.listTLSHosts()
	}
	var urls []string
	for _, endpoint := range slices.Concat(p.previous.Directory.Bridges, p.previous.Directory.Probes) {
		if endpoint.Name == known.Name {
			urls = append(urls, endpoint.URL, endpoint.BrowserURL)
		}
	}
	for _, front := range p.previous.Directory.Fronts {
		if known.role == roleFront && front.URL == trimURL(known.URL) {
			urls = append(urls, front.URL, front.RelayURL, front.BrowserURL)
		}
	}
	for _, text := range urls {
		if host, _, usesTLS := SplitURL(text); usesTLS {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// planRevokedBrokers keeps a step for each existing front until AcceptHostEdits. Nothing else
// could find the entry of a revoked broker while its host is off.
func (p *Plan) planRevokedBrokers(fronts []Front, installed map[string]flatSettings) {
	for _, front := range fronts {
		var revokedNames []string
		for _, node := range p.revoked {
			if node.Role == cluster.RoleBroker && mayListBroker(installed[front.Name], node) {
				revokedNames = append(revokedNames, node.Name)
			}
		}
		p.addRevokedBrokers(front.Name, slices.Concat(strings.Fields(installed[front.Name][revokedBrokersKey]), revokedNames))
	}
}

// addRevokedBrokers records that the front may list brokerNames, unless p generates its config.toml.
func (p *Plan) addRevokedBrokers(frontName string, brokerNames []string) {
	if len(brokerNames) == 0 || slices.Contains(p.Added, frontName) {
		return
	}
	recordedNames := slices.Concat(strings.Fields(p.installed[frontName][revokedBrokersKey]), brokerNames)
	p.installed[frontName] = p.installed[frontName].merge(flatSettings{revokedBrokersKey: strings.Join(recordedNames, " ")})
	p.ManualSteps = append(p.ManualSteps, frontName+": "+describeRevokedBrokers(brokerNames))
}

// checkRelayURLs returns an error if a front behind a CDN sends relays to a front that previous lists and
// s drops. A relay_url that no listed front has served belongs to a front that is kept out of the directory.
func (s Spec) checkRelayURLs(previous []directory.Front) error {
	dropped := slices.DeleteFunc(slices.Clone(previous), func(listed directory.Front) bool {
		return slices.ContainsFunc(s.Fronts, func(front Front) bool { return trimURL(front.URL) == listed.URL })
	})
	for index, front := range s.Fronts {
		relayURL := trimURL(front.RelayURL)
		// With a new url, the dropped entry that has relayURL may be that of front itself.
		isListed := slices.ContainsFunc(previous, func(listed directory.Front) bool { return listed.URL == trimURL(front.URL) })
		isDropped := slices.ContainsFunc(dropped, func(other directory.Front) bool {
			return other.URL == relayURL || isListed && other.RelayURL == relayURL
		})
		if front.OriginURL != "" && isDropped && !s.hasFrontAt(relayURL) {
			return fmt.Errorf("fronts[%d].relay_url: %q belongs to a front that this change removes, so relays would poll a host that is not yours: "+
				"name the url of a listed front, or remove the key", index, front.RelayURL)
		}
	}
	return nil
}

func describeRevokedBrokers(names []string) string {
	return fmt.Sprintf("remove the revoked broker %s from its list, restart it, and publish with --edited-on-hosts", strings.Join(names, ", "))
}

// AcceptHostEdits records the operator's word that the fronts list no revoked broker.
func (p *Plan) AcceptHostEdits() {
	for _, record := range p.installed {
		delete(record, revokedBrokersKey)
	}
}

// CheckFrontBrokers returns an error if the named front may still list a revoked broker.
func (d *Deployment) CheckFrontBrokers(name string) error {
	installed, _, err := d.readInstalled()
	if names := strings.Fields(installed[name][revokedBrokersKey]); len(names) > 0 {
		return fmt.Errorf("may still send users to a revoked broker: %s", describeRevokedBrokers(names))
	}
	return err
}
