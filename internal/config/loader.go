package config

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"

	"github.com/spf13/pflag"
)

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
			} else if text := os.Getenv(mergedField.getVariableName()); text != "" {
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
	for _, setting := range listFields(reflect.ValueOf(target).Elem(), "") {
		// The decoder would store `timeout = 30` as 30 nanoseconds.
		if number, isNumber := findValue(document, setting.key).(int64); isNumber {
			if err := setting.Set(fmt.Sprint(number)); err != nil {
				return fmt.Errorf("%s: %s: %w", path, setting.key, err)
			}
		}
		if setting.isPath() && setting.value.String() != "" && !filepath.IsAbs(setting.value.String()) {
			setting.value.SetString(filepath.Join(filepath.Dir(path), setting.value.String()))
		}
	}
	return nil
}

// findValue returns the value at a dotted key, or nil.
func findValue(table map[string]any, key string) any {
	name, rest, isNested := strings.Cut(key, ".")
	if !isNested {
		return table[name]
	}
	nested, _ := table[name].(map[string]any)
	return findValue(nested, rest)
}
