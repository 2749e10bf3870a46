// Package s3xml parses the XML documents of S3 requests against their shapes, and writes those of responses. It does no I/O.
package s3xml

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/http1"
)

const (
	// maxXMLTagSize bounds a tag with its attributes. encoding/xml allocates up to 50 times their size.
	maxXMLTagSize = 1 << 10
	// maxXMLTextSize bounds a text, comment or CDATA section. It admits a key in which every byte is escaped.
	maxXMLTextSize   = 16 << 10
	maxXMLAttributes = 4
)

var errXMLTokenTooLong = errors.New("a tag exceeds " + strconv.Itoa(maxXMLTagSize) + " bytes, or a text " + strconv.Itoa(maxXMLTextSize))

// Element is a node of a request document that has its shape. Its accessors accept a nil receiver.
type Element struct {
	name, text string
	children   []*Element
}

func NewMalformedError(format string, arguments ...any) error {
	return &object.Error{Code: object.CodeMalformedXML, Message: fmt.Sprintf(format, arguments...)}
}

// tokenSource gives the decoder the bytes of document before limit.
type tokenSource struct {
	*bytes.Reader
	document []byte
	limit    int
	// isText hides character references and non-ASCII bytes from the decoder. decodeXMLText checks them.
	isText bool
}

func (s *tokenSource) ReadByte() (byte, error) {
	if len(s.document)-s.Len() > s.limit {
		return 0, errXMLTokenTooLong
	}
	character, err := s.Reader.ReadByte()
	if s.isText && (character >= utf8.RuneSelf || character == '&' && s.Len() > 0 && s.document[len(s.document)-s.Len()] == '#') {
		return '_', nil
	}
	return character, err
}

// xmlParser refuses an element as soon as it departs from its shape, so the shape bounds the depth
// and the number of elements.
type xmlParser struct {
	source  tokenSource
	decoder *xml.Decoder
}

// Parse returns the root element, which has the shape content and one of rootNames. It ignores
// namespaces, and refuses other attributes and document type declarations.
func Parse(document []byte, content *Shape, rootNames ...string) (*Element, error) {
	document = bytes.TrimPrefix(document, []byte("\ufeff"))
	parser := &xmlParser{source: tokenSource{Reader: bytes.NewReader(document), document: document}}
	parser.decoder = xml.NewDecoder(&parser.source)
	roots := &Shape{requiresMember: true, isChoice: true}
	for _, name := range rootNames {
		roots.members = append(roots.members, makeOptional(name, content))
	}
	top, err := parser.parseElement("the document", roots)
	if err != nil {
		return nil, err
	}
	return top.children[0], nil
}

// readToken returns an xml.EndElement at the end of a well-formed document.
func (p *xmlParser) readToken() (xml.Token, error) {
	offset := int(p.decoder.InputOffset())
	p.source.limit = offset + maxXMLTextSize
	rest := p.source.document[offset:]
	p.source.isText = len(rest) > 0 && rest[0] != '<'
	if len(rest) > 1 && rest[0] == '<' && rest[1] != '!' {
		p.source.limit = offset + maxXMLTagSize
	}
	token, err := p.decoder.Token()
	switch {
	case errors.Is(err, io.EOF):
		return xml.EndElement{}, nil
	case err != nil:
		return nil, NewMalformedError("The body is not well-formed XML: %.200v", err)
	}
	if _, isCharacterData := token.(xml.CharData); isCharacterData && p.source.isText {
		text, err := decodeXMLText(string(p.source.document[offset:p.decoder.InputOffset()]))
		return xml.CharData(text), err
	}
	return token, nil
}

// parseElement consumes the content and the end tag of the element name.
func (p *xmlParser) parseElement(name string, content *Shape) (*Element, error) {
	parsed, counts := &Element{name: name}, make([]int, len(content.members))
	var text strings.Builder
	for {
		token, err := p.readToken()
		if err != nil {
			return nil, err
		}
		switch token := token.(type) {
		case xml.StartElement:
			child, err := p.parseChild(&token, name, content, counts)
			if err != nil {
				return nil, err
			}
			parsed.children = append(parsed.children, child)
		case xml.CharData:
			if content.isValidText != nil {
				text.Write(token)
			} else if len(bytes.Trim(token, " \t\r\n")) > 0 {
				return nil, NewMalformedError("The text %.64q is in %s, which holds only elements.", token, name)
			}
			if text.Len() > maxXMLTextSize {
				return nil, NewMalformedError("The text of %s exceeds %d bytes.", name, maxXMLTextSize)
			}
		case xml.Directive:
			return nil, NewMalformedError("The document has a document type declaration.")
		case xml.EndElement:
			parsed.text = text.String()
			return parsed, content.checkCompleteness(parsed, counts)
		}
	}
}

// parseChild increments the entry of counts that belongs to the child's member of parent.
func (p *xmlParser) parseChild(start *xml.StartElement, parentName string, parent *Shape, counts []int) (*Element, error) {
	index := slices.IndexFunc(parent.members, func(candidate member) bool { return candidate.name == start.Name.Local })
	if index < 0 {
		return nil, NewMalformedError("The element %.64q is not allowed in %s.", start.Name.Local, parentName)
	}
	found := &parent.members[index]
	counts[index]++
	if counts[index] > found.maxCount {
		return nil, NewMalformedError("The element %s occurs too often in %s: the limit is %d.", found.name, parentName, found.maxCount)
	}
	for attributeIndex, attribute := range start.Attr {
		isNamespace := attribute.Name.Space == "xmlns" || attribute.Name.Local == "xmlns"
		if attributeIndex == maxXMLAttributes || !isNamespace && (found.shape != granteeShape || attribute.Name.Local != "type") {
			return nil, NewMalformedError("The attribute %.64q is not allowed in %s.", attribute.Name.Local, found.name)
		}
	}
	return p.parseElement(found.name, found.shape)
}

func (s *Shape) checkCompleteness(parsed *Element, counts []int) error {
	switch {
	case s.isValidText != nil && !s.isValidText(parsed.text):
		return NewMalformedError("%s is %.64q, expected %s.", parsed.name, parsed.text, s.expectedText)
	case s != keyShape && !IsValidText(parsed.text):
		return NewMalformedError("%s is %.64q, expected only characters of XML 1.0.", parsed.name, parsed.text)
	case s.requiresMember && len(parsed.children) == 0:
		return NewMalformedError("There is no element in %s, expected for example %s.", parsed.name, s.members[0].name)
	case s.isChoice && len(parsed.children) > 1:
		return NewMalformedError("Both %s and %s are in %s, which holds one element.",
			parsed.children[0].name, parsed.children[1].name, parsed.name)
	}
	for index := range s.members {
		if counts[index] < s.members[index].minCount {
			return NewMalformedError("The element %s is missing in %s.", s.members[index].name, parsed.name)
		}
	}
	return nil
}

// FindChild returns the first child with the name, or nil.
func (e *Element) FindChild(name string) *Element {
	if e != nil {
		for _, child := range e.children {
			if child.name == name {
				return child
			}
		}
	}
	return nil
}

// Name returns the name without its namespace.
func (e *Element) Name() string { return e.name }

// Token returns the text of e without surrounding white space.
func (e *Element) Token() string { return strings.TrimSpace(e.text) }

// ChildCount returns the number of child elements.
func (e *Element) ChildCount() int { return len(e.children) }

// FindChildren returns all children with the name.
func (e *Element) FindChildren(name string) (found []*Element) {
	if e != nil {
		for _, child := range e.children {
			if child.name == name {
				found = append(found, child)
			}
		}
	}
	return found
}

// GetText returns the exact text of a child, or "" if it is absent.
func (e *Element) GetText(name string) string {
	if child := e.FindChild(name); child != nil {
		return child.text
	}
	return ""
}

// GetToken is GetText without surrounding white space.
func (e *Element) GetToken(name string) string { return strings.TrimSpace(e.GetText(name)) }

// findValue returns nil if the child is absent. The child's shape has checked its text with parse.
func findValue[Value any](parent *Element, name string, parse func(string) (Value, error)) *Value {
	value, err := parse(parent.GetToken(name))
	if err != nil {
		return nil
	}
	return &value
}

func (e *Element) FindInteger(name string) *int64 { return findValue(e, name, parseXMLInteger) }

func (e *Element) FindInteger32(name string) *int32 { return findValue(e, name, parseXMLInteger32) }

func (e *Element) FindTime(name string) *time.Time { return findValue(e, name, parseXMLTime) }

func (e *Element) GetBoolean(name string) bool {
	value := findValue(e, name, strconv.ParseBool)
	return value != nil && *value
}

func parseXMLInteger(text string) (int64, error) { return strconv.ParseInt(text, 10, 64) }

func parseXMLInteger32(text string) (int32, error) {
	value, err := strconv.ParseInt(text, 10, 32)
	return int32(value), err
}

// parseXMLTime accepts RFC 3339 and HTTP dates: the SDKs use both.
func parseXMLTime(text string) (time.Time, error) {
	if parsed := http1.ParseTime(text); !parsed.IsZero() {
		return parsed, nil
	}
	return time.Parse(time.RFC3339, text)
}
