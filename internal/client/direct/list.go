package direct

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/net/idna"
)

const (
	// MaxListBytes holds the largest public lists of a country's domains.
	MaxListBytes = 8 << 20
	// localEntry stands for the private IPv4 subnets of this host's interfaces.
	localEntry = "local"
	// surroundingMarks are what other scripts and word processors have for quotes, separators and the items of a list.
	surroundingMarks = "«»‹›“”„‘’،؛，；、•◦▪"
	maxNameLength    = 253
	// maxQuotedLength bounds the part of a line that its error repeats.
	maxQuotedLength = 80
	// No network has a prefix shorter than these. With host bits, such a prefix has lost its last digits.
	minIPv4PrefixBits, minIPv6PrefixBits = 8, 16
)

var (
	commentPattern = regexp.MustCompile(`#.*|(^|\s)(;|//|!).*`)
	// credentialsPattern matches a URL up to the end of its user and password, which an error must not repeat.
	credentialsPattern = regexp.MustCompile(`^(\w+://)?.*@`)
	// namePattern requires the last label to start with a letter, which excludes every spelling of an IP address.
	namePattern = regexp.MustCompile(`^([a-z0-9_-]{1,63}\.)*[a-z][a-z0-9-]{0,62}$`)
	// nameProfile admits underscores and the hyphens that real host names have.
	nameProfile = idna.New(idna.MapForLookup(), idna.StrictDomainName(false), idna.CheckHyphens(false))

	errNoDestination = errors.New(`expected one domain, IP address or address range, or "local"`)
	errStrayMark     = errors.New(`the name has a stray mark; write "*." before a name that starts with a hyphen`)
	errCutPrefix     = errors.New("the prefix length is too short for this address: the line may be cut")

	// mappedRange is ::ffff:0:0/96, which public lists of reserved ranges have. It does not mean all of IPv4.
	mappedRange = addressRange{netip.MustParseAddr("::ffff:0.0.0.0"), netip.MustParseAddr("::ffff:255.255.255.255")}
)

// ErrTooLarge reports a text above MaxListBytes.
var ErrTooLarge = fmt.Errorf("the list exceeds %d bytes", MaxListBytes)

// LineError reports the first line of a list that is not valid.
type LineError struct {
	// LineNumber starts at 1.
	LineNumber int
	Entry      string
	Err        error
}

func (e *LineError) Error() string {
	return fmt.Sprintf("line %d has %.*q: %v", e.LineNumber, maxQuotedLength, e.Entry, e.Err)
}

// addressRange includes both ends.
type addressRange struct{ first, last netip.Addr }

// List holds the destinations that bypass the tunnel. The zero value is empty. It is immutable once parsed.
type List struct {
	// domains is sorted, and ranges is sorted and disjoint.
	domains                          []string
	ranges                           []addressRange
	hasLocalNetwork, hasPublicRanges bool
	entryCount                       int
	cutLineErr                       error
}

// ParseList takes texts with one entry on each line. Its error is a *LineError or ErrTooLarge.
func ParseList(texts ...string) (*List, error) {
	list := &List{}
	for _, text := range texts {
		if len(text) > MaxListBytes {
			return nil, ErrTooLarge
		}
		lineNumber := 0
		for line := range strings.Lines(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text)) {
			lineNumber++
			if entry := extractEntry(line); entry == "" {
				continue
			} else if err := list.addEntry(entry); errors.Is(err, errCutPrefix) || errors.Is(err, errStrayMark) {
				list.cutLineErr = cmp.Or[error](list.cutLineErr, &LineError{lineNumber, entry, err})
			} else if err != nil {
				return nil, &LineError{lineNumber, credentialsPattern.ReplaceAllString(entry, "$1"), err}
			}
			list.entryCount++
		}
	}
	slices.Sort(list.domains)
	list.ranges = mergeRanges(list.ranges)
	return list, nil
}

// CheckList returns the error of ParseList or of List.CheckCutLines, for a text that the user is editing.
func CheckList(text string) error {
	list, err := ParseList(text)
	if err != nil {
		return err
	}
	return list.CheckCutLines()
}

// extractEntry removes a comment, and the spaces, direction marks, quotes, bullets and separators around the entry.
func extractEntry(line string) string {
	trimEntry := func(text string) string {
		return strings.TrimFunc(text, func(character rune) bool {
			return unicode.IsSpace(character) || unicode.Is(unicode.Cf, character) || strings.ContainsRune(`",`+surroundingMarks, character)
		})
	}
	return strings.TrimRight(trimEntry(commentPattern.ReplaceAllString(trimEntry(line), "")), ";")
}

// addEntry takes only the address of a cut prefix, and returns errCutPrefix. It also takes the name of an errStrayMark.
func (l *List) addEntry(entry string) error {
	if prefix, err := netip.ParsePrefix(entry); err == nil && isCutPrefix(prefix) {
		return cmp.Or(l.addEntry(prefix.Addr().String()), errCutPrefix)
	}
	if site, err := url.Parse(entry); err == nil && site.Host != "" {
		if site.RequestURI() != "/" || site.Port() != "" || site.User != nil {
			return errors.New("a direct route covers a whole host: write only its name")
		}
		entry = site.Hostname()
	}
	if addresses, isRange := parseRange(entry); isRange {
		l.ranges = append(l.ranges, addresses)
		l.hasPublicRanges = l.hasPublicRanges || !addresses.first.IsPrivate() || !addresses.last.IsPrivate()
		return nil
	}
	if strings.EqualFold(entry, localEntry) {
		l.hasLocalNetwork = true
		return nil
	}
	domain, isValid := normalizeName(strings.TrimPrefix(strings.TrimPrefix(entry, "*."), "."))
	if !isValid {
		return errNoDestination
	}
	// A column's heading must not become a top-level domain.
	if !strings.Contains(strings.TrimSuffix(entry, "."), ".") {
		return fmt.Errorf("write %q for a top-level domain, or start a comment with #", "."+domain)
	}
	l.domains = append(l.domains, domain)
	if strings.HasPrefix(entry, "-") || strings.ContainsFunc(entry, isStrayMark) {
		return errStrayMark
	}
	return nil
}

// isStrayMark is true of the characters that nameProfile encodes, but that no registry allows. It maps three dots.
func isStrayMark(character rune) bool {
	return character > unicode.MaxASCII && unicode.In(character, unicode.P, unicode.S) && !strings.ContainsRune("。．｡", character)
}

func isCutPrefix(prefix netip.Prefix) bool {
	minBits := minIPv6PrefixBits
	if prefix.Addr().Is4() {
		minBits = minIPv4PrefixBits
	} else if prefix.Addr().Is4In6() {
		minBits = prefix.Addr().BitLen() - 32
	}
	return prefix.Bits() < minBits && prefix != prefix.Masked()
}

// parseRange takes an address, a prefix, or two addresses with a hyphen between them.
func parseRange(entry string) (_ addressRange, isValid bool) {
	if prefix, err := netip.ParsePrefix(entry); err == nil {
		last := prefix.Addr().AsSlice()
		for bitIndex := prefix.Bits(); bitIndex < 8*len(last); bitIndex++ {
			last[bitIndex/8] |= 0x80 >> (bitIndex % 8)
		}
		lastAddress, _ := netip.AddrFromSlice(last)
		return newRange(prefix.Masked().Addr(), lastAddress)
	}
	firstText, lastText, hasLast := strings.Cut(entry, "-")
	if !hasLast {
		lastText = firstText
	}
	first, _ := netip.ParseAddr(strings.TrimSpace(firstText)) // newRange rejects the zero value.
	last, _ := netip.ParseAddr(strings.TrimSpace(lastText))
	return newRange(first, last)
}

// newRange leaves mappedRange in IPv6, where it matches nothing, because destinations are unmapped.
func newRange(first, last netip.Addr) (_ addressRange, isValid bool) {
	if first, last = first.WithZone(""), last.WithZone(""); (addressRange{first, last}) != mappedRange {
		first, last = first.Unmap(), last.Unmap()
	}
	return addressRange{first, last}, first.IsValid() && first.BitLen() == last.BitLen() && !last.Less(first)
}

func mergeRanges(ranges []addressRange) (merged []addressRange) {
	slices.SortFunc(ranges, func(a, b addressRange) int { return cmp.Or(a.first.Compare(b.first), a.last.Compare(b.last)) })
	for _, next := range ranges {
		if index := len(merged) - 1; index < 0 || merged[index].last.Less(next.first) {
			merged = append(merged, next)
		} else if merged[index].last.Less(next.last) {
			merged[index].last = next.last
		}
	}
	return merged
}

// normalizeName returns the lower-case ASCII form of a host name, without a final dot.
func normalizeName(name string) (_ string, isValid bool) {
	name, err := nameProfile.ToASCII(strings.ToValidUTF8(name, " ")) // The profile would encode an invalid byte.
	name = strings.TrimSuffix(name, ".")
	return name, err == nil && len(name) <= maxNameLength && namePattern.MatchString(name)
}

// CheckCutLines returns a *LineError for the first prefix that has lost digits, such as 192.0.2.0/2, or name with a
// stray mark. ParseList accepts the prefix as one address and the name as it is, so that a saved list opens.
func (l *List) CheckCutLines() error { return l.cutLineErr }

// CountEntries returns the number of lines that had an entry.
func (l *List) CountEntries() int { return l.entryCount }

// containsName reports whether name, or a domain above it, is listed.
func (l *List) containsName(name string) bool { return l.FindDomain(name) != "" }

// FindDomain returns the longest entry that covers name, in lower-case ASCII, or "".
func (l *List) FindDomain(name string) string {
	if len(l.domains) == 0 {
		return ""
	}
	for domain, hasLabel := normalizeName(name); hasLabel; _, domain, hasLabel = strings.Cut(domain, ".") {
		if _, isListed := slices.BinarySearch(l.domains, domain); isListed {
			return domain
		}
	}
	return ""
}

func (l *List) containsAddress(address netip.Addr) bool {
	index, _ := slices.BinarySearchFunc(l.ranges, address, func(listed addressRange, address netip.Addr) int { return listed.last.Compare(address) })
	return index < len(l.ranges) && !address.Less(l.ranges[index].first)
}
