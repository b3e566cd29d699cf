package tun

import (
	"hash/maphash"
	"slices"
	"strings"
)

// recordTunneledName takes the name of a query, in lower case and without its final dot.
func (s *server) recordTunneledName(name string) {
	if strings.Contains(name, ".") && s.options.Routes.GetList().FindDomain(name) == "" {
		s.tunneledNames.Add(maphash.String(s.nameSeed, name), struct{}{})
	}
}

// extendsTunneledName reports whether name is a recent unlisted name followed by a domain.
// That covers the search domains which the host's configuration does not have.
func (s *server) extendsTunneledName(name string) bool {
	for index, character := range name {
		if character == '.' && s.tunneledNames.Contains(maphash.String(s.nameSeed, name[:index])) {
			return true
		}
	}
	return false
}

// mayEndInSearchDomain reports whether a resolver may have made name by appending a search domain to an unlisted name.
// A direct lookup would reveal that name. listedDomain is the entry that covers name, or "". An entry
// below a search domain covers its names, and the search domain's own entry those of one further label.
func (s *server) mayEndInSearchDomain(name, listedDomain string) bool {
	if s.options.listSearchDomains == nil {
		return false
	}
	domains, err := s.options.listSearchDomains()
	return err != nil || slices.ContainsFunc(domains, func(domain string) bool {
		prefix, isBelow := strings.CutSuffix(name, "."+domain)
		isListed := len(listedDomain) > len(domain) || listedDomain == domain && !strings.Contains(prefix, ".")
		return isBelow && !isListed
	})
}

// parseSearchDomains takes the text of a resolv.conf. It returns the domains of all
// lines, although the C library uses only the last, in lower case and without a final dot.
func parseSearchDomains(text string) (domains []string) {
	for line := range strings.Lines(strings.ToLower(text)) {
		if fields := strings.Fields(line); len(fields) > 0 && (fields[0] == "search" || fields[0] == "domain") {
			for _, domain := range fields[1:] {
				domains = append(domains, strings.Trim(domain, "."))
			}
		}
	}
	return domains
}
