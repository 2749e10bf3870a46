// Package sigv4 verifies and creates the signatures of S3 requests: Signature Version 4 in a header,
// a query, a chunked body or a POST form, and the older Version 2. It does not depend on an HTTP
// library.
package sigv4

import (
	"fmt"
	"net/url"
	"strings"
)

// MaxQueryParameters is the limit of parameters in one query string.
const MaxQueryParameters = 128

// Field is a header or a decoded query parameter.
type Field struct{ Name, Value string }

// IsValidHeader reports whether HTTP can carry f as a header.
func (f Field) IsValidHeader() bool {
	return !strings.ContainsFunc(f.Name, isNotTokenCharacter) && !strings.ContainsFunc(f.Value, isControlCharacter)
}

// Fields is a list in which a name may repeat.
type Fields []Field

// Find returns the first value of name.
func (f Fields) Find(name string) (value string, found bool) {
	for index := range f {
		if f[index].Name == name {
			return f[index].Value, true
		}
	}
	return "", false
}

// Get returns the first value of name, or "".
func (f Fields) Get(name string) string {
	value, _ := f.Find(name)
	return value
}

// Has reports whether name is present.
func (f Fields) Has(name string) bool {
	_, found := f.Find(name)
	return found
}

// Request is the part of an HTTP request that a signature covers.
type Request struct {
	Method string
	// RawPath is the path as it is on the wire, and Path is its decoded form.
	RawPath, Path string
	Query         Fields
	// Headers has lowercase names, and includes host and transfer-encoding.
	Headers Fields
	// HostBucket is the bucket that the host names in virtual-hosted style, or "".
	HostBucket string
}

// Error is a refusal. Code is the error code that S3 defines for it.
type Error struct{ Code, Message string }

func (e *Error) Error() string { return e.Code + ": " + e.Message }

func newError(code, format string, arguments ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// AppendQuery decodes rawQuery and appends its parameters to query. A semicolon is an ordinary character.
func AppendQuery(query Fields, rawQuery string) (Fields, error) {
	for pair := range strings.SplitSeq(rawQuery, "&") {
		if pair == "" {
			continue
		}
		if len(query) == MaxQueryParameters {
			return query, newError("InvalidURI", "The query has more than %d parameters.", MaxQueryParameters)
		}
		rawName, rawValue, _ := strings.Cut(pair, "=")
		name, nameErr := url.QueryUnescape(rawName)
		value, valueErr := url.QueryUnescape(rawValue)
		if nameErr != nil || valueErr != nil {
			return query, newError("InvalidURI", "The query parameter %.64q has an invalid percent-encoding.", rawName)
		}
		query = append(query, Field{name, value})
	}
	return query, nil
}

// AppendEscapedPath appends text with every byte percent-encoded except the unreserved ones and "/".
func AppendEscapedPath(destination []byte, text string) []byte {
	return appendEscaped(destination, text, true)
}

// AppendEscaped appends text with every byte percent-encoded except the unreserved ones.
func AppendEscaped(destination []byte, text string) []byte {
	return appendEscaped(destination, text, false)
}

func appendEscaped(destination []byte, text string, keepSlash bool) []byte {
	const digits = "0123456789ABCDEF"
	for index := range len(text) {
		if character := text[index]; isUnreserved(character) || keepSlash && character == '/' {
			destination = append(destination, character)
		} else {
			destination = append(destination, '%', digits[character>>4], digits[character&15])
		}
	}
	return destination
}

func isUnreserved(character byte) bool {
	return 'a' <= character && character <= 'z' || 'A' <= character && character <= 'Z' || '0' <= character && character <= '9' ||
		character == '-' || character == '_' || character == '.' || character == '~'
}
