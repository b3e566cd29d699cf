package lookup

import (
	"bytes"

	"github.com/miekg/dns"
)

// maxEncodedNameSize is the limit of RFC 1035, section 2.3.4.
const maxEncodedNameSize = 255

// DotSubstitute is the byte that stands for a dot inside a label, in a name without escapes.
// The zero value substitutes nothing.
type DotSubstitute byte

// isValid excludes letters, because name servers ignore their case.
func (s DotSubstitute) isValid() bool {
	const lowerCaseBit = 0x20
	return s != 0 && s != '.' && (s|lowerCaseBit < 'a' || s|lowerCaseBit > 'z')
}

// splitLabels takes a name with the escapes of package dns.
func splitLabels(name string) (labels [][]byte) {
	encoded := make([]byte, maxEncodedNameSize)
	if _, err := dns.PackDomainName(name, encoded, 0, nil, false); err != nil {
		return nil
	}
	for length := int(encoded[0]); length > 0; length = int(encoded[0]) {
		labels, encoded = append(labels, encoded[1:1+length]), encoded[1+length:]
	}
	return labels
}

// joinLabels is the inverse of splitLabels. It returns "" if a label is empty or too long, or the name is.
func joinLabels(labels [][]byte) string {
	const maxLabelLength = 63
	var encoded []byte
	for _, label := range labels {
		if len(label) == 0 || len(label) > maxLabelLength {
			return ""
		}
		encoded = append(append(encoded, byte(len(label))), label...)
	}
	name, _, _ := dns.UnpackDomainName(append(encoded, 0), 0) // It is empty after an error.
	return name
}

// swapInLabels exchanges s and the dot, in place.
func (s DotSubstitute) swapInLabels(labels [][]byte) [][]byte {
	for _, label := range labels {
		for index, character := range label {
			if s != 0 && (character == '.' || character == byte(s)) {
				label[index] ^= '.' ^ byte(s)
			}
		}
	}
	return labels
}

// unescapeName returns the bytes of name, and the substitute for the dots in its labels: one that it lacks, or 0.
func unescapeName(name string) (_ string, substitute DotSubstitute, isValid bool) {
	labels := splitLabels(name)
	if characters := bytes.Join(labels, nil); bytes.IndexByte(characters, '.') >= 0 {
		for substitute = 1; !substitute.isValid() || bytes.IndexByte(characters, byte(substitute)) >= 0; substitute++ {
			if substitute == 0 {
				return "", 0, false // The name contains every candidate.
			}
		}
	}
	return string(bytes.Join(substitute.swapInLabels(labels), []byte("."))) + ".", substitute, true
}

// EscapeName returns domain, which has no final dot, as a name for package dns. That is empty if domain is no valid name.
func (s DotSubstitute) EscapeName(domain string) string {
	return joinLabels(s.swapInLabels(bytes.Split([]byte(domain), []byte("."))))
}

// SwapDots exchanges s and the dot in the target of record, in place. Of the types that an exit
// passes on, only MX and SRV have one. A second call undoes it.
func (s DotSubstitute) SwapDots(record dns.RR) {
	switch record := record.(type) {
	case *dns.MX:
		record.Mx = joinLabels(s.swapInLabels(splitLabels(record.Mx)))
	case *dns.SRV:
		record.Target = joinLabels(s.swapInLabels(splitLabels(record.Target)))
	}
}

// FoldCase lowers only the ASCII letters of name, as name servers do. Every other byte stays.
func FoldCase(name string) string {
	lowered := []byte(name)
	for index, character := range lowered {
		if 'A' <= character && character <= 'Z' {
			lowered[index] += 'a' - 'A'
		}
	}
	return string(lowered)
}
