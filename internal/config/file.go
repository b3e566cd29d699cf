package config

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ReadText returns a file's text as UTF-8. It honours the byte order marks that
// Windows editors write, and turns every kind of line ending into a line feed.
func ReadText(path string) (string, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	return NormalizeText(content)
}

// NormalizeText is ReadText for a file's content.
func NormalizeText(content []byte) (string, error) {
	text, _, err := transform.String(unicode.BOMOverride(unicode.UTF8.NewDecoder()), string(content))
	return strings.ReplaceAll(strings.ReplaceAll(text, "\r\n", "\n"), "\r", "\n"), err
}

// ReadFile decodes a TOML file into target. An unknown key is an error, and
// errors name the file, the line and the key.
func ReadFile(path string, target any) error {
	text, err := ReadText(path)
	if err != nil {
		return err
	}
	return DecodeText(path, text, target)
}

// DecodeText is ReadFile for a document in memory; path names it in errors.
func DecodeText(path, text string, target any) error {
	err := toml.NewDecoder(strings.NewReader(text)).DisallowUnknownFields().Decode(target)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("%s:%d: unknown key %q", path, line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := malformed.Position()
		// The decoder would name only the first byte of a pasted no-break space or curly quote.
		if character := findCharacter(text, line, column); character >= utf8.RuneSelf {
			err = fmt.Errorf("%#U is allowed only within quotes: retype this line in ASCII", character)
		}
		return fmt.Errorf("%s:%d: %w\n%s", path, line, err, malformed.String())
	}
	var document any
	if err == nil {
		err = toml.Unmarshal([]byte(text), &document)
	}
	if err = cmp.Or(err, checkKeyCase(document)); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// checkKeyCase refuses two keys of one table that differ only in case. The decoder
// would store both in one field, and lose the first.
func checkKeyCase(value any) error {
	items, _ := value.([]any)
	table, _ := value.(map[string]any)
	keyByFoldedKey := map[string]string{}
	for _, key := range slices.Sorted(maps.Keys(table)) {
		if other, isUsed := keyByFoldedKey[strings.ToLower(key)]; isUsed {
			return fmt.Errorf("%q and %q are the same key: write it in lower case each time", other, key)
		}
		keyByFoldedKey[strings.ToLower(key)] = key
		items = append(items, table[key])
	}
	for _, item := range items {
		if err := checkKeyCase(item); err != nil {
			return err
		}
	}
	return nil
}

// findCharacter returns the character at a line and byte column that count from 1, or 0.
func findCharacter(text string, line, column int) rune {
	if lines := strings.Split(text, "\n"); line >= 1 && line <= len(lines) && column >= 1 && column <= len(lines[line-1]) {
		character, _ := utf8.DecodeRuneInString(lines[line-1][column-1:])
		return character
	}
	return 0
}
