package access

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"unicode/utf8"
)

// checkSyntax returns an error with the line and column of the first character at which text is not JSON,
// or of its last character if it is truncated. Both count from 1.
func checkSyntax(text []byte) error {
	if bytes.HasPrefix(text, []byte("\uFEFF")) {
		return errors.New("the text starts with a byte order mark: save it as UTF-8 without one")
	}
	err := json.Unmarshal(text, new(json.RawMessage))
	syntaxErr, found := errors.AsType[*json.SyntaxError](err)
	if !found {
		return err
	}
	// Offset includes the invalid byte.
	prefix := text[:max(syntaxErr.Offset-1, 0)]
	line, column := bytes.Count(prefix, []byte("\n"))+1, utf8.RuneCount(prefix[bytes.LastIndexByte(prefix, '\n')+1:])+1
	return fmt.Errorf("invalid JSON at line %d, column %d: %w", line, column, err)
}
