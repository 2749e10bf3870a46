package s3

import (
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"ringstore/internal/object"
)

const (
	maxXMLDepth = 8
	// maxXMLElements admits 10,000 parts that each have a number, an ETag and all checksums.
	maxXMLElements = 100_000
)

// element is a node of a request document. Its accessors accept a nil receiver and mark what they
// return as used. checkUsed then refuses every unknown, repeated or invalid element, so that no part
// of a document is accepted and ignored.
type element struct {
	name     string
	text     []byte
	children []*element
	isUsed   bool
}

func newMalformedXMLError(format string, arguments ...any) error {
	return newError(object.CodeMalformedXML, format, arguments...)
}

// parseXML ignores namespaces and attributes, and refuses document type declarations.
func parseXML(document []byte, rootNames ...string) (*element, error) {
	decoder := xml.NewDecoder(bytes.NewReader(document))
	top := &element{}
	path := []*element{top}
	for elementCount := 0; ; {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, newMalformedXMLError("The body is not well-formed XML: %.200v", err)
		}
		switch parent := path[len(path)-1]; token := token.(type) {
		case xml.StartElement:
			if elementCount++; len(path) > maxXMLDepth || elementCount > maxXMLElements {
				return nil, newMalformedXMLError("The document exceeds %d levels or %d elements.", maxXMLDepth, maxXMLElements)
			}
			child := &element{name: token.Name.Local}
			parent.children, path = append(parent.children, child), append(path, child)
		case xml.EndElement:
			path = path[:len(path)-1]
		case xml.CharData:
			parent.text = append(parent.text, token...)
		case xml.Directive:
			return nil, newMalformedXMLError("The document has a document type declaration.")
		}
	}
	if len(top.children) != 1 || !slices.Contains(rootNames, top.children[0].name) {
		return nil, newMalformedXMLError("The document must have the single root element %s.", rootNames[0])
	}
	return top.children[0], nil
}

func (e *element) checkUsed() error {
	for _, child := range e.children {
		if !child.isUsed {
			return newMalformedXMLError("The element %.64q in %s is unknown, repeated or invalid.", child.name, e.name)
		}
		if err := child.checkUsed(); err != nil {
			return err
		}
	}
	return nil
}

// findChild returns the first child with the name, or nil.
func (e *element) findChild(name string) *element {
	if e != nil {
		for _, child := range e.children {
			if child.name == name {
				child.isUsed = true
				return child
			}
		}
	}
	return nil
}

func (e *element) findChildren(name string) (found []*element) {
	if e != nil {
		for _, child := range e.children {
			if child.name == name {
				child.isUsed, found = true, append(found, child)
			}
		}
	}
	return found
}

// getText returns the exact text of a child, or "" if it is absent.
func (e *element) getText(name string) string {
	if child := e.findChild(name); child != nil {
		return string(child.text)
	}
	return ""
}

// getToken is getText without surrounding white space.
func (e *element) getToken(name string) string { return strings.TrimSpace(e.getText(name)) }

func (e *element) listTokens(name string) (tokens []string) {
	for _, child := range e.findChildren(name) {
		tokens = append(tokens, strings.TrimSpace(string(child.text)))
	}
	return tokens
}

// parseChild returns nil if the child is absent or invalid. An invalid child stays unused.
func parseChild[Value any](parent *element, name string, parse func(string) (Value, error)) *Value {
	child := parent.findChild(name)
	if child == nil {
		return nil
	}
	value, err := parse(strings.TrimSpace(string(child.text)))
	if child.isUsed = err == nil; !child.isUsed {
		return nil
	}
	return &value
}

func (e *element) findInteger(name string) *int64 {
	return parseChild(e, name, func(text string) (int64, error) { return strconv.ParseInt(text, 10, 64) })
}

func (e *element) findInteger32(name string) *int32 {
	return parseChild(e, name, func(text string) (int32, error) {
		value, err := strconv.ParseInt(text, 10, 32)
		return int32(value), err
	})
}

func (e *element) getBoolean(name string) bool {
	return dereference(parseChild(e, name, strconv.ParseBool))
}

// findTime accepts RFC 3339 and HTTP dates: the SDKs use both.
func (e *element) findTime(name string) *time.Time {
	return parseChild(e, name, func(text string) (time.Time, error) {
		if parsed := parseHTTPTime(text); !parsed.IsZero() {
			return parsed, nil
		}
		return time.Parse(time.RFC3339, text)
	})
}

// dereference returns the zero Value for nil.
func dereference[Value any](pointer *Value) (value Value) {
	if pointer != nil {
		value = *pointer
	}
	return value
}
