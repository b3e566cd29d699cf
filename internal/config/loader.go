package config

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/pflag"
)

// ErrUnknownKey is returned by ValidateTable.
var ErrUnknownKey = errors.New("unknown key")

// Bind registers --config and one flag for each field of the struct type T. Call
// the returned function after flag parsing to get the merged configuration.
func Bind[T any](flags *pflag.FlagSet, defaults T) (load func() (T, error)) {
	path := flags.String("config", os.Getenv("PATHFROST_CONFIG"), "TOML configuration `file`")
	fromFlags := defaults
	flagFields := listFields(reflect.ValueOf(&fromFlags).Elem(), "")
	for _, flagField := range flagFields {
		flag := flags.VarPF(flagField, flagField.getFlagName(), "", flagField.help)
		if flagField.value.Kind() == reflect.Bool {
			flag.NoOptDefVal = "true"
		}
	}
	return func() (T, error) {
		merged := defaults
		if *path != "" {
			if err := LoadFile(*path, &merged); err != nil {
				return merged, err
			}
		}
		for index, mergedField := range listFields(reflect.ValueOf(&merged).Elem(), "") {
			if flags.Changed(mergedField.getFlagName()) {
				mergedField.value.Set(flagFields[index].value)
			} else if text, isSet := os.LookupEnv(mergedField.getVariableName()); text != "" || isSet && mergedField.canBeEmpty() {
				if err := mergedField.Set(text); err != nil {
					return merged, fmt.Errorf("%s: %w", mergedField.getVariableName(), err)
				}
			}
		}
		return merged, nil
	}
}

// LoadFile reads a role's TOML file over the struct that target points to, and
// resolves the relative paths in it against the file's directory.
func LoadFile(path string, target any) error {
	var document map[string]any
	for _, output := range []any{target, &document} {
		if err := ReadFile(path, output); err != nil {
			return err
		}
	}
	if err := parseIntegers(document, target); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	for _, setting := range listFields(reflect.ValueOf(target).Elem(), "") {
		if setting.isPath() && setting.value.String() != "" && !filepath.IsAbs(setting.value.String()) {
			setting.value.SetString(filepath.Join(filepath.Dir(path), setting.value.String()))
		}
	}
	return nil
}

// ValidateTable returns an error that starts with the offending key unless a file
// with the content of table would load into the struct type of defaults.
func ValidateTable(table map[string]any, defaults any) error {
	for _, key := range slices.Sorted(maps.Keys(table)) {
		text, err := toml.Marshal(map[string]any{key: table[key]})
		if err != nil {
			return fmt.Errorf("%s: %w", key, err)
		}
		target := reflect.New(reflect.TypeOf(defaults)).Interface()
		err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(target)
		if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
			return fmt.Errorf("%s: %w", strings.Join(unknown.Errors[0].Key(), "."), ErrUnknownKey)
		} else if err != nil {
			return fmt.Errorf("%s: %w", key, err)
		}
	}
	return parseIntegers(table, reflect.New(reflect.TypeOf(defaults)).Interface())
}

// parseIntegers sets each field that has an integer in document as a flag would.
// The decoder would store `timeout = 30` as 30 nanoseconds.
func parseIntegers(document map[string]any, target any) error {
	for _, setting := range listFields(reflect.ValueOf(target).Elem(), "") {
		if number, isNumber := findValue(document, setting.key).(int64); isNumber {
			if err := setting.Set(fmt.Sprint(number)); err != nil {
				return fmt.Errorf("%s: %w", setting.key, err)
			}
		}
	}
	return nil
}

// findValue returns the value at a dotted key, or nil. Like the decoder, it ignores case.
func findValue(table map[string]any, key string) any {
	name, rest, isNested := strings.Cut(key, ".")
	for candidate, value := range table {
		if !strings.EqualFold(candidate, name) {
			continue
		}
		nested, _ := value.(map[string]any)
		if isNested {
			return findValue(nested, rest)
		}
		return value
	}
	return nil
}

// Overlay returns base, a configuration struct, with the keys of the TOML document
// text replaced. It does not modify the lists of base. An unknown key is an error.
func Overlay[T any](base T, text string) (T, error) {
	err := overlayValue(reflect.ValueOf(&base).Elem(), text)
	return base, err
}

func overlayValue(target reflect.Value, text string) error {
	decoded := reflect.New(target.Type())
	var document map[string]any
	for _, output := range []any{decoded.Interface(), &document} {
		if err := DecodeText("settings", text, output); err != nil {
			return err
		}
	}
	decodedFields := listFields(decoded.Elem(), "")
	for index, setting := range listFields(target, "") {
		if findValue(document, setting.key) != nil {
			setting.value.Set(decodedFields[index].value)
		}
	}
	return nil
}

// ValidateDocument overlays text on a copy of defaults, a role's configuration, and
// returns the result of its Validate method, and then of its optional ValidateDeployment
// method, which finds the mistakes that must not stop an installed node.
func ValidateDocument(text string, defaults any) error {
	merged := reflect.New(reflect.TypeOf(defaults)).Elem()
	merged.Set(reflect.ValueOf(defaults))
	if err := overlayValue(merged, text); err != nil {
		return err
	}
	err := merged.Interface().(interface{ Validate() error }).Validate()
	if strict, isStrict := merged.Interface().(interface{ ValidateDeployment() error }); isStrict && err == nil {
		return strict.ValidateDeployment()
	}
	return err
}

// GetValue returns the value of a dotted key in a configuration struct, or nil.
func GetValue(settings any, key string) any {
	for _, setting := range listFields(reflect.ValueOf(settings), "") {
		if setting.key == key {
			return setting.value.Interface()
		}
	}
	return nil
}
