package deployment

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/directory"
)

// maxWholeValueLength is the length beyond which a list's change is shown by item.
const maxWholeValueLength = 100

// lineGroups collects lines of text with the names of the nodes that each applies to.
type lineGroups []lineGroup

type lineGroup struct {
	text  string
	names []string
}

func (g *lineGroups) add(text, name string) {
	if index := slices.IndexFunc(*g, func(group lineGroup) bool { return group.text == text }); index >= 0 {
		(*g)[index].names = append((*g)[index].names, name)
	} else {
		*g = append(*g, lineGroup{text, []string{name}})
	}
}

func (g lineGroups) listLines() (lines []string) {
	for _, group := range g {
		lines = append(lines, group.text+" on "+strings.Join(group.names, ", "))
	}
	return lines
}

// describeEdit takes values in TOML syntax; an empty one is unset.
func describeEdit(key, previous, next string) string {
	if max(len(previous), len(next)) > maxWholeValueLength && strings.HasPrefix(next, "[") {
		splitItems := func(list string) []string { return strings.Split(strings.Trim(list, "[]"), ", ") }
		return fmt.Sprintf("%s gains %v and loses %v", key, subtractItems(splitItems(next), splitItems(previous)), subtractItems(splitItems(previous), splitItems(next)))
	}
	return fmt.Sprintf("%s from %s to %s", key, cmp.Or(previous, "(not set)"), cmp.Or(next, "(not set)"))
}

func subtractItems(items, removed []string) []string {
	return slices.DeleteFunc(slices.Clone(items), func(item string) bool { return slices.Contains(removed, item) })
}

func describeRevocation(name string) string {
	return "revoke " + name + " at once, without a drain; it can never rejoin with its keys"
}

// describeChanges fills Differences and UnappliedEdits.
func (p *Plan) describeChanges(hasNewSigningKey bool) {
	addLine := func(format string, arguments ...any) {
		p.Differences = append(p.Differences, fmt.Sprintf(format, arguments...))
	}
	if hasNewSigningKey {
		addLine("revoke the previous signing key, and replace the shared secrets")
	}
	for _, node := range p.revoked {
		addLine("%s", describeRevocation(node.Name))
	}
	for _, node := range p.added {
		addLine("add %s", node.Name)
	}
	p.Differences = append(p.Differences, p.listContentChanges(p.previous, p.settingChanges)...)
	if p.previous.Signed != nil && p.previous.Directory.IsTestNetwork != p.public.IsTestNetwork {
		p.UnappliedEdits = append(p.UnappliedEdits, "test_network, which bridges read only at start")
	}
	p.UnappliedEdits = append(p.UnappliedEdits, p.unapplied.listLines()...)
}

// listContentChanges describes how the directory and link addresses of p differ from those of base, and then settingChanges.
func (p *Plan) listContentChanges(base *cluster.Manifest, settingChanges lineGroups) (lines []string) {
	previous, next := listEntries(base.Directory, base.Nodes, p.Revoked), listEntries(&p.public, p.nodes, p.Added)
	for _, entry := range subtractItems(previous, next) {
		lines = append(lines, "remove "+entry)
	}
	for _, entry := range subtractItems(next, previous) {
		lines = append(lines, "add "+entry)
	}
	if slices.Equal(slices.Sorted(slices.Values(previous)), slices.Sorted(slices.Values(next))) && !slices.Equal(base.Directory.Fronts, p.public.Fronts) {
		lines = append(lines, "reorder the fronts")
	}
	for _, line := range settingChanges.listLines() {
		lines = append(lines, "change "+line)
	}
	return lines
}

// listEntries describes a directory and the link addresses, except for the nodes in omittedNames.
func listEntries(public *directory.Directory, nodes []cluster.Node, omittedNames []string) (entries []string) {
	addEntry := func(words ...string) {
		entries = append(entries, strings.Join(strings.Fields(strings.Join(words, " ")), " "))
	}
	for _, front := range public.Fronts {
		addEntry("front", front.URL, front.ServerName, "with host", front.Host, "and for relays", front.RelayURL, front.BrowserURL)
		if front.IsBehindCDN {
			addEntry("CDN flag of front", front.URL)
		}
		if front.RegionNumber != 0 {
			addEntry("region number", fmt.Sprint(front.RegionNumber), "of front", front.URL)
		}
	}
	for _, server := range public.STUNServers {
		addEntry("STUN server", server)
	}
	for _, server := range public.DoHServers {
		addEntry("DNS over HTTPS server", server)
	}
	for _, zone := range public.GatewayZones {
		addEntry("gateway zone", zone)
	}
	for _, server := range public.ProofServers {
		addEntry("address proof server", server)
	}
	for _, host := range public.Hosts {
		for _, address := range host.Addresses {
			addEntry("address", address.String(), "of", host.Name)
		}
	}
	for _, setting := range []struct {
		isSet bool
		text  string
	}{
		{public.Switches.DisablePortPrediction, "port_prediction = false"}, {public.Switches.EnableBirthdayPunching, "birthday_punching = true"},
		{public.Switches.DisablePacedPunching, "paced_punching = false"}, {public.Switches.DisableStandby, "standby = false"},
		{public.Switches.DisableBrowserSCTP, "browser_sctp = false"}, {public.IsTestNetwork, "test_network = true"}, {len(public.WebRoot) > 0, "private_ca = true"},
		{public.Switches.DisablePublicResolvers, "public_resolvers = false"},
	} {
		if setting.isSet {
			addEntry(setting.text)
		}
	}
	for _, endpoint := range slices.Concat(public.Bridges, public.Probes) {
		if !slices.Contains(omittedNames, endpoint.Name) {
			addEntry("URL", endpoint.URL, endpoint.BrowserURL, "of", endpoint.Name)
		}
	}
	for _, node := range nodes {
		if !slices.Contains(omittedNames, node.Name) {
			addEntry("link address", node.LinkAddress, "of", node.Name)
			entries = append(entries, describePlacement(node)...)
		}
	}
	return entries
}
