package access

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"unicode/utf8"

	"ringstore/internal/base/textfile"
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
	// The decoder reports one byte, or the end of a string whose closing quote is typographic.
	_, size := utf8.DecodeRune(text[len(prefix):])
	suspect := text[len(prefix) : len(prefix)+size]
	if size > 0 && suspect[0] < ' ' || len(prefix) == 0 && !utf8.Valid(suspect) {
		suspect = text[bytes.LastIndexByte(prefix, '\n')+1 : min(len(prefix)+2, len(text))]
	}
	err = cmp.Or(textfile.CheckCharacters(string(suspect)), err)
	return fmt.Errorf("invalid JSON at line %d, column %d: %w", line, column, err)
}
