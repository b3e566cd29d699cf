package directory

import (
	"crypto/ed25519"
	"slices"
	"strings"
)

// These limits keep a link within a QR code, and what it discloses small. The directory brings the rest.
const (
	// MaxLinkFronts is the most fronts in one link.
	MaxLinkFronts = 4
	// A deployment with more fronts has fewer in each link, down to minLinkFronts, while a link
	// without its WebRoot exceeds maxLinkLength characters.
	minLinkFronts = 2
	maxLinkLength = 1000

	maxLinkSTUNServers  = 4
	maxLinkProofServers = 2
	maxLinkDoHServers   = 3
	maxLinkZones        = 2
)

// ListLinks returns the links of a parsed directory, at least one. Each front is in exactly one.
// Neighbors in the directory, which often share a provider or a region, are in different links.
func ListLinks(rootKey ed25519.PublicKey, current *Directory) (links []*Link) {
	if len(current.Fronts) <= MaxLinkFronts {
		return splitFronts(rootKey, current, 1)
	}
	for frontCount := MaxLinkFronts; ; frontCount-- {
		links = splitFronts(rootKey, current, min((len(current.Fronts)+frontCount-1)/frontCount, len(current.Fronts)/minLinkFronts))
		if frontCount == minLinkFronts || !slices.ContainsFunc(links, (*Link).isTooLong) {
			return links
		}
	}
}

// NewLink returns the first of ListLinks.
func NewLink(rootKey ed25519.PublicKey, current *Directory) *Link {
	return ListLinks(rootKey, current)[0]
}

// Renew returns the link of current that has the first of l's fronts that is still listed, or else NewLink.
// So a link that users pass on discloses as few further fronts as possible.
func (l *Link) Renew(current *Directory) *Link {
	links := ListLinks(l.RootKey, current)
	for _, front := range l.Bootstrap.Fronts {
		for _, renewed := range links {
			if renewed.Bootstrap.hasFront(front) {
				return renewed
			}
		}
	}
	return links[0]
}

// HasFrontsOf reports whether d lists every front of link.
func (d *Directory) HasFrontsOf(link *Link) bool {
	return !slices.ContainsFunc(link.Bootstrap.Fronts, func(front Front) bool { return !d.hasFront(front) })
}

func (d *Directory) hasFront(front Front) bool {
	return slices.ContainsFunc(d.Fronts, func(listed Front) bool { return listed.URL == front.URL })
}

func (l *Link) isTooLong() bool {
	bootstrap := *l.Bootstrap
	bootstrap.WebRoot = nil
	return len((&Link{l.RootKey, l.MinVersion, &bootstrap}).String()) > maxLinkLength
}

func splitFronts(rootKey ed25519.PublicKey, current *Directory, linkCount int) (links []*Link) {
	for linkIndex := range linkCount {
		bootstrap := *current
		bootstrap.Version, bootstrap.Fronts, bootstrap.Bridges, bootstrap.Probes, bootstrap.Signed = 0, nil, nil, nil, nil
		for index := linkIndex; index < len(current.Fronts); index += linkCount {
			bootstrap.Fronts = append(bootstrap.Fronts, current.Fronts[index])
		}
		bootstrap.STUNServers, bootstrap.ProofServers = keepFirst(current.STUNServers, maxLinkSTUNServers), keepFirst(current.ProofServers, maxLinkProofServers)
		bootstrap.DoHServers, bootstrap.GatewayZones = keepFirst(current.DoHServers, maxLinkDoHServers), keepFirst(current.GatewayZones, maxLinkZones)
		bootstrap.removeUnusedHosts()
		links = append(links, &Link{RootKey: rootKey, MinVersion: current.Version, Bootstrap: &bootstrap})
	}
	return links
}

// removeUnusedHosts replaces d.Hosts by those that a front, a STUN server or a DoH server of d names.
func (d *Directory) removeUnusedHosts() {
	addresses := slices.Concat(d.STUNServers, d.DoHServers)
	for _, front := range d.Fronts {
		addresses = append(addresses, front.URL, front.RelayURL)
	}
	var used []Host
	for _, host := range d.Hosts {
		if slices.ContainsFunc(addresses, host.isNamedIn) {
			used = append(used, host)
		}
	}
	d.Hosts = used
}

// isNamedIn takes a URL or a host:port pair.
func (h Host) isNamedIn(address string) bool {
	return slices.ContainsFunc(strings.FieldsFunc(address, func(character rune) bool { return character == '/' || character == ':' }),
		func(part string) bool { return NormalizeHostName(part) == h.Name })
}

func keepFirst(values []string, maxCount int) []string { return values[:min(len(values), maxCount)] }
