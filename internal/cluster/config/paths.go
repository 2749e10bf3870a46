package config

import (
	"fmt"
	"path/filepath"
	"reflect"
	"strings"
)

// resolvePaths validates the paths in the struct value, and prepends directory to the relative ones for whose key isSelected
// returns true. keyPrefix names the table of value.
func (v *validator) resolvePaths(value reflect.Value, keyPrefix, directory string, isSelected func(key string) bool) {
	for _, field := range reflect.VisibleFields(value.Type()) {
		name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		key := keyPrefix + name
		switch target := value.FieldByIndex(field.Index).Addr().Interface().(type) {
		case *string:
			if _, isPath := field.Tag.Lookup("path"); isPath && *target != "" {
				v.checkPath(key, *target)
				if isSelected(key) && !filepath.IsAbs(*target) {
					*target = filepath.Join(directory, *target)
				}
			}
		case *[]Device:
			for index := range *target {
				v.resolvePaths(reflect.ValueOf(&(*target)[index]).Elem(), fmt.Sprintf("%s[%d].", key, index), directory, isSelected)
			}
		}
	}
}

// checkPath does not expand path, because a process of an earlier release has its data in the literal directory.
func (v *validator) checkPath(key, path string) {
	v.checkValue(!strings.ContainsAny(path[:1], "~$"), key,
		"%q starts with %s, which is not expanded; write an absolute path, or %q for a file of that name", path, path[:1], "./"+path)
	v.checkValue(strings.TrimSpace(path) == path, key, "%q starts or ends with a space", path)
}
