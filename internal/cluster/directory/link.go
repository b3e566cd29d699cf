package directory

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"unicode"

	"golang.org/x/crypto/cryptobyte"
)

const (
	linkScheme = "pathfrost://"
	// linkAlphabet has no punctuation and one case, because chat programs
	// reinterpret underscores and keyboards change capitalization.
	linkAlphabet     = "abcdefghijklmnopqrstuvwxyz234567"
	linkChecksumSize = 4
	// base32 encodes groups of 5 bytes as 8 characters.
	groupBytes, groupCharacters = 5, 8
	// linkHeaderCharacters encode the format version and the length.
	linkHeaderCharacters = 5
)

// The errors of ParseLink.
var (
	// ErrMissingLink reports text without the scheme.
	ErrMissingLink = errors.New("link must start with " + linkScheme)
	// ErrIncompleteLink reports text that can be the start of a link.
	ErrIncompleteLink = errors.New("link is incomplete: copy all of it and paste it again")
	// ErrChangedLink reports a link that was damaged after it was made.
	ErrChangedLink = errors.New("link has a wrong checksum: a character is changed or missing, so copy it again")
	// ErrUnsupportedLink reports an intact link of another format version.
	ErrUnsupportedLink = errors.New("link has an unsupported format")
	// ErrMalformedLink reports an intact link with invalid content.
	ErrMalformedLink = errors.New("link body is malformed")
)

// Link is what a user pastes: enough to reach a broker and verify the directory.
// Clients and relays use the same link.
type Link struct {
	RootKey ed25519.PublicKey
	// MinVersion is the directory version that the link was made from. Older
	// directories are refused.
	MinVersion uint64
	// Bootstrap is the part of that directory which ListLinks selects.
	Bootstrap *Directory
}

// String returns the pasteable text: the scheme, then base32 of format version,
// length-prefixed body, checksum and zero padding to a whole group.
func (l *Link) String() string {
	var builder cryptobyte.Builder
	builder.AddUint8(formatVersion)
	builder.AddUint16LengthPrefixed(func(builder *cryptobyte.Builder) {
		builder.AddBytes(l.RootKey)
		builder.AddUint64(l.MinVersion)
		l.Bootstrap.addBootstrap(builder)
		l.Bootstrap.addOptionalFields(builder)
	})
	// The fields come from a parsed directory, so they fit their length prefixes.
	encoded := builder.BytesOrPanic()
	encoded = append(encoded, computeChecksum(encoded)...)
	for len(encoded)%groupBytes != 0 {
		encoded = append(encoded, 0)
	}
	return linkScheme + base32.NewEncoding(linkAlphabet).EncodeToString(encoded)
}

// GetFrontName returns the host of the first front, by which a user can recognize the link.
func (l *Link) GetFrontName() string {
	front, err := url.Parse(l.Bootstrap.Fronts[0].URL)
	if err != nil {
		return ""
	}
	return front.Host
}

// ParseLink returns the first of ParseLinks.
func ParseLink(text string) (*Link, error) {
	links, err := ParseLinks(text)
	if len(links) == 0 {
		return nil, err
	}
	return links[0], nil
}

// ParseLinks returns the newest valid link of each operator in pasted text, in the order of their first links.
// It ignores surrounding text, letter case, and whitespace, punctuation or invisible characters inside
// a link. The error is about the last of the invalid candidates that are most like a link. It accompanies
// the valid links if text also has a damaged one.
func ParseLinks(text string) (links []*Link, _ error) {
	text = strings.Map(func(character rune) rune {
		if unicode.IsSpace(character) || unicode.Is(unicode.Cf, character) {
			return -1
		}
		return unicode.ToLower(character)
	}, text)
	bestErr, bestProgress := ErrMissingLink, matchedScheme
	// A generic search of links would keep Link.String and its encoder in the volunteer page.
	indexByRootKey := map[string]int{}
	for _, candidate := range strings.Split(text, linkScheme)[1:] {
		link, progress, err := decodeLink(candidate)
		if err != nil {
			if progress >= bestProgress {
				bestErr, bestProgress = err, progress
			}
		} else if index, isKnown := indexByRootKey[string(link.RootKey)]; !isKnown {
			indexByRootKey[string(link.RootKey)], links = len(links), append(links, link)
		} else if link.MinVersion > links[index].MinVersion {
			links[index] = link
		}
	}
	if len(links) > 0 && bestProgress == matchedScheme {
		return links, nil
	}
	return links, bestErr
}

// decodeProgress tells a damaged link from a mention of the scheme in a sentence.
type decodeProgress int

const (
	matchedScheme decodeProgress = iota
	matchedVersion
	matchedChecksum
)

// decodeLink decodes the lowercase text that follows the scheme.
func decodeLink(text string) (*Link, decodeProgress, error) {
	characters := strings.Map(func(character rune) rune {
		if strings.ContainsRune(linkAlphabet, character) {
			return character
		}
		return -1
	}, text)
	link, progress, err := decodeCharacters(characters)
	if errors.Is(err, ErrIncompleteLink) && (hasMistypedLetter(text) || lacksInnerCharacter(characters)) {
		err = ErrChangedLink
	}
	return link, progress, err
}

// hasMistypedLetter reports whether a digit that is not in linkAlphabet is inside a link, and not in a time
// that follows it. Package regexp would add 140 kB to the volunteer page.
func hasMistypedLetter(text string) bool {
	for index := groupCharacters; index+groupCharacters < len(text); index++ {
		neighbors := text[index-groupCharacters:index] + text[index+1:index+1+groupCharacters]
		if strings.IndexByte("0189", text[index]) >= 0 && strings.Trim(neighbors, linkAlphabet) == "" {
			return true
		}
	}
	return false
}

// lacksInnerCharacter reports whether characters, which are fewer than their length field demands,
// are a whole link without one character other than the last.
func lacksInnerCharacter(characters string) bool {
	canInsertAt := func(index int) bool {
		return strings.ContainsFunc(linkAlphabet, func(inserted rune) bool {
			_, progress, _ := decodeCharacters(characters[:index] + string(inserted) + characters[index:])
			return progress == matchedChecksum
		})
	}
	if _, _, err := decodeCharacters(characters + "a"); !errors.Is(err, ErrIncompleteLink) {
		return !canInsertAt(len(characters))
	}
	// A character that is missing from the length field changes the length.
	for index := range min(len(characters), linkHeaderCharacters) {
		if canInsertAt(index) {
			return true
		}
	}
	return false
}

// decodeCharacters takes only characters of linkAlphabet.
func decodeCharacters(text string) (_ *Link, progress decodeProgress, _ error) {
	encoded, err := base32.NewEncoding(linkAlphabet).DecodeString(text[:len(text)-len(text)%groupCharacters])
	if err != nil {
		return nil, progress, fmt.Errorf("decode link: %w", err)
	}

	input := cryptobyte.String(encoded)
	var version uint8
	var body cryptobyte.String
	var checksum []byte
	if input.ReadUint8(&version) && version == formatVersion {
		progress = matchedVersion
	}
	if !input.ReadUint16LengthPrefixed(&body) || !input.ReadBytes(&checksum, linkChecksumSize) {
		return nil, progress, ErrIncompleteLink
	}
	if !bytes.Equal(checksum, computeChecksum(encoded[:len(encoded)-len(input)-linkChecksumSize])) {
		return nil, progress, ErrChangedLink
	}
	if version != formatVersion {
		return nil, matchedChecksum, fmt.Errorf("%w version %d, and this release reads version %d: update Pathfrost", ErrUnsupportedLink, version, formatVersion)
	}
	link := &Link{Bootstrap: &Directory{}}
	if !body.ReadBytes((*[]byte)(&link.RootKey), ed25519.PublicKeySize) || !body.ReadUint64(&link.MinVersion) || !link.Bootstrap.readBootstrap(&body) ||
		!link.Bootstrap.readOptionalFields(&body) {
		return nil, matchedChecksum, ErrMalformedLink
	}
	if len(link.Bootstrap.Fronts) == 0 {
		return nil, matchedChecksum, fmt.Errorf("%w: it lists no front", ErrMalformedLink)
	}
	return link, matchedChecksum, nil
}

func computeChecksum(data []byte) []byte {
	digest := sha256.Sum256(data)
	return digest[:linkChecksumSize]
}
