package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
	"github.com/spf13/pflag"

	"ringstore/internal/base/textfile"
	"ringstore/internal/transport/pki"
)

const maxFileSize = 1 << 20

// Load fills the zero value file from its defaults, the TOML file at path, the RINGSTORE_KEY environment
// variables, and the flags that AddFlags defined, in rising precedence. path may be empty and flags nil.
// Each error names its key, and the line, variable or flag that set it.
func Load(path string, file File, flags *pflag.FlagSet) error {
	file.setDefaults()
	v := &validator{path: "no configuration file", origins: map[string]string{}}
	if path != "" {
		content, err := readFile(path)
		if err != nil {
			return fmt.Errorf("read the configuration: %w", err)
		}
		if err := toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().Decode(file); err != nil {
			return describeDecodeError(path, content, err)
		}
		v.path, v.origins = path, locateKeys(path, content)
	}
	overriddenKeys := applyOverrides(file, flags, v)
	v.resolvePaths(reflect.ValueOf(file).Elem(), "", filepath.Dir(path), func(key string) bool { return path != "" && !overriddenKeys[key] })
	return v.validateFile(file)
}

// Save atomically writes file to path with mode 0600.
func Save(path string, file File) error {
	content, err := toml.Marshal(file)
	if err != nil {
		return fmt.Errorf("encode path=%q: %w", path, err)
	}
	return pki.WriteSecretFile(path, content)
}

func readFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxFileSize+1))
	if len(content) > maxFileSize {
		return nil, fmt.Errorf("path=%q exceeds the limit of %d bytes", path, maxFileSize)
	}
	if err != nil {
		return nil, err
	}
	return textfile.Decode(content)
}

func describeDecodeError(path string, content []byte, err error) error {
	if missing, found := errors.AsType[*toml.StrictMissingError](err); found {
		var errs []error
		for _, unknown := range missing.Errors {
			line, _ := unknown.Position()
			errs = append(errs, fmt.Errorf("%s:%d: unknown key %q", path, line, strings.Join(unknown.Key(), ".")))
		}
		return errors.Join(errs...)
	}
	if malformed, found := errors.AsType[*toml.DecodeError](err); found {
		line, _ := malformed.Position()
		path = fmt.Sprintf("%s:%d", path, line)
		if key := malformed.Key(); len(key) > 0 {
			path += ": " + strings.Join(key, ".")
		}
		if lines := strings.Split(string(content), "\n"); line >= 1 && line <= len(lines) {
			if cause := textfile.CheckCharacters(lines[line-1]); cause != nil {
				err = fmt.Errorf("%w (%w)", cause, err)
			}
		}
	}
	return fmt.Errorf("%s: %w", path, err)
}

// locateKeys maps each key and array table of the valid document content to "path:line".
func locateKeys(path string, content []byte) map[string]string {
	origins, tableCounts, prefix := map[string]string{}, map[string]int{}, ""
	var parser unstable.Parser
	for parser.Reset(content); parser.NextExpression(); {
		expression := parser.Expression()
		keyParts := expression.Key()
		keyParts.Next()
		name := strings.ToLower(string(keyParts.Node().Data))
		key := prefix + name
		if expression.Kind != unstable.KeyValue {
			key = fmt.Sprintf("%s[%d]", name, tableCounts[name])
			prefix = key + "."
			tableCounts[name]++
		}
		origins[key] = fmt.Sprintf("%s:%d", path, parser.Shape(keyParts.Node().Raw).Start.Line)
	}
	return origins
}
