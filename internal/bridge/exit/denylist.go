package exit

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/net/idna"

	"pathfrost.org/pathfrost/internal/netutil/netpolicy"
	"pathfrost.org/pathfrost/internal/transport/lookup"
)

// lineSeparators end a line in an editor, as "\n" does.
const lineSeparators = "\r\v\f\u0085\u2028\u2029"

const maxDomainLength = 253

// errMistypedAddress is for a name whose last label has no letter, such as an address with other digits than ASCII.
var errMistypedAddress = errors.New("the entry is neither a valid IP address nor a domain with a letter in its last label")

// DenyList is the operator's list of refused destinations. It is immutable once
// parsed, and the zero value denies nothing.
type DenyList struct {
	domains  map[string]struct{}
	prefixes map[netip.Prefix]struct{}
	// prefixLengths lists the distinct lengths in prefixes, so that a lookup costs
	// one map access per length however long the list is.
	prefixLengths []int
	portRanges    [][2]uint16
	// ignoredEntryErr is the result of CheckEntries.
	ignoredEntryErr error
	// base has further entries, or is nil.
	base *DenyList
}

// ParseDenyList parses one entry per line: a domain (with its subdomains), an IP
// address, a CIDR prefix, "port N" or "port N-M". "#" starts a comment. An error
// gives the line number but not the entry, which is a destination.
func ParseDenyList(text string) (*DenyList, error) {
	list := &DenyList{domains: make(map[string]struct{}, strings.Count(text, "\n")), prefixes: map[netip.Prefix]struct{}{}}
	for index, line := range strings.Split(text, "\n") {
		if isPlainDomain(line) {
			list.domains[line] = struct{}{}
			continue
		}
		entry, comment, _ := strings.Cut(line, "#")
		err := list.addEntry(strings.Fields(entry))
		if err != nil && !errors.Is(err, errMistypedAddress) {
			return nil, fmt.Errorf("line %d: %w", index+1, err)
		}
		if err = cmp.Or(err, list.addEntriesAfterComment(comment)); err != nil && list.ignoredEntryErr == nil {
			list.ignoredEntryErr = fmt.Errorf("line %d: %w", index+1, err)
		}
	}
	return list, nil
}

// isPlainDomain reports whether addEntry would add line unchanged. Nearly every line of a large list is such a name.
func isPlainDomain(line string) bool {
	hasLetterInLabel, previous := false, byte('.')
	for _, character := range []byte(line) {
		switch {
		case 'a' <= character && character <= 'z':
			hasLetterInLabel = true
		case character == '.' && previous != '.':
			hasLetterInLabel = false
		case character != '-' && (character < '0' || character > '9'):
			return false
		}
		previous = character
	}
	return hasLetterInLabel && len(line) <= maxDomainLength && line != "port" && !strings.Contains(line, "xn--")
}

// Join returns the union of l and added, which is a result of ParseDenyList. Its cost does not depend on the size of l.
func (l *DenyList) Join(added *DenyList) *DenyList {
	joined := *added
	joined.base, joined.ignoredEntryErr = l, cmp.Or(l.ignoredEntryErr, added.ignoredEntryErr)
	joined.domains, joined.prefixes = subtractSet(added.domains, l.domains), subtractSet(added.prefixes, l.prefixes)
	return &joined
}

func subtractSet[K comparable](set, removed map[K]struct{}) map[K]struct{} {
	difference := maps.Clone(set)
	maps.DeleteFunc(difference, func(key K, _ struct{}) bool {
		_, isRemoved := removed[key]
		return isRemoved
	})
	return difference
}

// CheckEntries returns an error for the first entry that denies nothing. ParseDenyList accepts
// those that earlier releases accepted, so that the other entries of such a list stay in force.
func (l *DenyList) CheckEntries() error { return l.ignoredEntryErr }

// addEntriesAfterComment adds every valid entry that follows one of lineSeparators, and returns the first error.
func (l *DenyList) addEntriesAfterComment(comment string) (firstErr error) {
	// The prefix makes the rest of the comment's own line a comment too.
	for line := range strings.FieldsFuncSeq("#"+comment, func(character rune) bool { return strings.ContainsRune(lineSeparators, character) }) {
		entry, _, _ := strings.Cut(line, "#")
		if err := l.addEntry(strings.Fields(entry)); err != nil && firstErr == nil {
			firstErr = fmt.Errorf("after a comment that ends in another line separator than a newline: %w", err)
		}
	}
	return firstErr
}

// CountEntries returns the number of distinct entries.
func (l *DenyList) CountEntries() int {
	if l == nil {
		return 0
	}
	return len(l.domains) + len(l.prefixes) + len(l.portRanges) + l.base.CountEntries()
}

func (l *DenyList) addEntry(fields []string) error {
	switch {
	case len(fields) == 0:
		return nil
	case len(fields) == 2 && fields[0] == "port":
		return l.addPortRange(fields[1])
	case len(fields) > 1 || fields[0] == "port":
		return errors.New(`expected one domain, address or CIDR prefix, or "port N" or "port N-M"`)
	}
	addressText := strings.Map(normalizeAddressRune, fields[0])
	if address, err := netip.ParseAddr(addressText); err == nil {
		l.addPrefix(netip.PrefixFrom(address.WithZone(""), address.BitLen()))
		return nil
	}
	if prefix, err := netip.ParsePrefix(addressText); err == nil {
		l.addPrefix(prefix)
		return nil
	}
	// A joiner is part of some Persian names, and a stray invisible character in others.
	if withoutJoiners := strings.ReplaceAll(strings.ReplaceAll(fields[0], "\u200c", ""), "\u200d", ""); withoutJoiners != fields[0] {
		_ = l.addDomain(fields[0]) // No client sends this form if it is invalid.
		return l.addEntry(strings.Fields(withoutJoiners))
	}
	return l.addDomain(fields[0])
}

// normalizeAddressRune maps Persian and Arabic digits and their decimal separator to ASCII, which IDNA does not.
func normalizeAddressRune(character rune) rune {
	switch {
	case '\u06f0' <= character && character <= '\u06f9':
		return character - '\u06f0' + '0'
	case '\u0660' <= character && character <= '\u0669':
		return character - '\u0660' + '0'
	case character == '\u066b':
		return '.'
	}
	return character
}

func (l *DenyList) addDomain(entry string) error {
	// The mapping is a browser's, so that a name pasted with full-width letters, separate
	// accents or zero-width spaces equals the name that clients send.
	profile := idna.New(idna.MapForLookup(), idna.StrictDomainName(false), idna.ValidateLabels(false))
	domain, err := profile.ToASCII(strings.TrimPrefix(entry, "*."))
	domain, isValid := normalizeDomain(domain)
	// A numeric last label is a mistyped address or port, which would deny nothing.
	lastLabel := domain[strings.LastIndexByte(domain, '.')+1:]
	if err != nil || !isValid || strings.Trim(lastLabel, "0123456789-") == "" {
		return errors.New(`the entry is not a domain, an IP address, a CIDR prefix or "port N"`)
	}
	l.domains[domain] = struct{}{}
	if label, err := idna.Punycode.ToUnicode(lastLabel); err == nil && !strings.ContainsFunc(label, unicode.IsLetter) {
		return errMistypedAddress
	}
	return nil
}

func (l *DenyList) addPortRange(text string) error {
	firstText, lastText, isRange := strings.Cut(text, "-")
	if !isRange {
		lastText = firstText
	}
	first, firstErr := strconv.ParseUint(firstText, 10, 16)
	last, lastErr := strconv.ParseUint(lastText, 10, 16)
	if firstErr != nil || lastErr != nil || first > last {
		return errors.New("expected a port from 0 to 65535, or an ascending range of them")
	}
	l.portRanges = append(l.portRanges, [2]uint16{uint16(first), uint16(last)})
	return nil
}

func (l *DenyList) addPrefix(prefix netip.Prefix) {
	prefix = netpolicy.UnmapPrefix(prefix)
	l.prefixes[prefix.Masked()] = struct{}{}
	if !slices.Contains(l.prefixLengths, prefix.Bits()) {
		l.prefixLengths = append(l.prefixLengths, prefix.Bits())
	}
}

func (l *DenyList) containsPort(port uint16) bool {
	return slices.ContainsFunc(l.portRanges, func(bounds [2]uint16) bool { return bounds[0] <= port && port <= bounds[1] }) ||
		l.base != nil && l.base.containsPort(port)
}

// containsDomain takes a result of normalizeName.
func (l *DenyList) containsDomain(domain string) bool {
	if l.base != nil && l.base.containsDomain(domain) {
		return true
	}
	for ; domain != ""; _, domain, _ = strings.Cut(domain, ".") {
		if _, found := l.domains[domain]; found {
			return true
		}
	}
	return false
}

// containsAddress matches address and the IPv4 address that it embeds.
func (l *DenyList) containsAddress(address netip.Addr) bool {
	for _, form := range []netip.Addr{address, netpolicy.Normalize(address)} {
		for _, length := range l.prefixLengths {
			prefix, _ := form.Prefix(length) // An invalid length gives the zero Prefix, which is never listed.
			if _, found := l.prefixes[prefix]; found {
				return true
			}
		}
	}
	return l.base != nil && l.base.containsAddress(address)
}

// normalizeDomain is normalizeName for the name of a host.
func normalizeDomain(name string) (domain string, isValid bool) {
	domain, isValid = normalizeName(name)
	return domain, isValid && strings.Trim(domain, "abcdefghijklmnopqrstuvwxyz0123456789-_.") == ""
}

// normalizeName removes the final dot of a DNS name, and lowers only its ASCII letters, as name servers do.
func normalizeName(name string) (domain string, isValid bool) {
	domain = lookup.FoldCase(strings.TrimSuffix(name, "."))
	return domain, len(domain) <= maxDomainLength && !slices.Contains(strings.Split(domain, "."), "")
}
