package config

import (
	"os"
	"reflect"
	"strconv"
	"strings"

	"github.com/spf13/pflag"
)

// overridableKey is a top-level key whose value is a scalar or a list of strings.
type overridableKey struct {
	name, help string
	// target points to the field.
	target any
}

func (k overridableKey) getFlagName() string { return strings.ReplaceAll(k.name, "_", "-") }

func listOverridableKeys(file File) []overridableKey {
	var keys []overridableKey
	value := reflect.ValueOf(file).Elem()
	for _, field := range reflect.VisibleFields(value.Type()) {
		if help, found := field.Tag.Lookup("help"); found {
			name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
			keys = append(keys, overridableKey{name, help, value.FieldByIndex(field.Index).Addr().Interface()})
		}
	}
	return keys
}

// AddFlags defines a flag for each top-level key of file, such as --rpc-address for rpc_address.
func AddFlags(flags *pflag.FlagSet, file File) {
	for _, key := range listOverridableKeys(file) {
		switch key.target.(type) {
		case *bool:
			flags.Bool(key.getFlagName(), false, key.help)
		case *int:
			flags.Int(key.getFlagName(), 0, key.help)
		case *[]string:
			flags.String(key.getFlagName(), "", "comma-separated `list`: "+key.help)
		default:
			flags.String(key.getFlagName(), "", key.help)
		}
	}
}

func applyOverrides(file File, flags *pflag.FlagSet, v *validator) (overriddenKeys map[string]bool) {
	overriddenKeys = map[string]bool{}
	for _, key := range listOverridableKeys(file) {
		origin := "RINGSTORE_" + strings.ToUpper(key.name)
		text := os.Getenv(origin)
		if flags != nil && flags.Changed(key.getFlagName()) {
			origin, text = "--"+key.getFlagName(), flags.Lookup(key.getFlagName()).Value.String()
		} else if text == "" {
			continue
		}
		v.origins[key.name], overriddenKeys[key.name] = origin, true
		var err error
		switch target := key.target.(type) {
		case *string:
			*target = text
		case *[]string:
			*target = strings.FieldsFunc(text, func(character rune) bool { return character == ',' || character == ' ' })
		case *bool:
			*target, err = strconv.ParseBool(text)
			v.checkValue(err == nil, key.name, "%q is not true or false", text)
		case *int:
			*target, err = strconv.Atoi(text)
			v.checkValue(err == nil, key.name, "%q is not an integer", text)
		}
	}
	return overriddenKeys
}
