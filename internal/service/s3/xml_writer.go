package s3

import (
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"ringstore/internal/cluster/catalog"
)

const (
	xmlDeclaration = `<?xml version="1.0" encoding="UTF-8"?>` + "\n"
	s3Namespace    = ` xmlns="http://s3.amazonaws.com/doc/2006-03-01/"`
)

// xmlWriter builds a response. encoding/xml is not used because it replaces the control characters of keys.
type xmlWriter struct {
	data      []byte
	openNames []string
}

func newXMLWriter(root, attributes string) *xmlWriter {
	writer := &xmlWriter{append(make([]byte, 0, 1024), xmlDeclaration...), make([]string, 0, 4)}
	writer.openElementWithAttributes(root, attributes)
	return writer
}

func newResultWriter(root string) *xmlWriter { return newXMLWriter(root, s3Namespace) }

func (w *xmlWriter) openElement(name string) { w.openElementWithAttributes(name, "") }

func (w *xmlWriter) openElementWithAttributes(name, attributes string) {
	w.data = append(append(append(append(w.data, '<'), name...), attributes...), '>')
	w.openNames = append(w.openNames, name)
}

func (w *xmlWriter) closeElement() {
	last := len(w.openNames) - 1
	w.data = append(append(append(w.data, "</"...), w.openNames[last]...), '>')
	w.openNames = w.openNames[:last]
}

// finish closes all open elements and returns the document.
func (w *xmlWriter) finish() []byte {
	for len(w.openNames) > 0 {
		w.closeElement()
	}
	return w.data
}

// writeText writes control characters as character references, as S3 does.
func (w *xmlWriter) writeText(text string) {
	if !utf8.ValidString(text) {
		text = strings.ToValidUTF8(text, string(utf8.RuneError))
	}
	start := 0
	for index := range len(text) {
		character := text[index]
		if character >= ' ' && character != '<' && character != '>' && character != '&' {
			continue
		}
		w.data, start = append(w.data, text[start:index]...), index+1
		switch character {
		case '<':
			w.data = append(w.data, "&lt;"...)
		case '>':
			w.data = append(w.data, "&gt;"...)
		case '&':
			w.data = append(w.data, "&amp;"...)
		default:
			w.data = append(strconv.AppendUint(append(w.data, "&#x"...), uint64(character), 16), ';')
		}
	}
	w.data = append(w.data, text[start:]...)
}

func (w *xmlWriter) addText(name, text string) {
	w.openElement(name)
	w.writeText(text)
	w.closeElement()
}

// addRequestKey repeats a key of the request. The element is empty if XML 1.0 cannot hold key: clients could not parse
// the result of an operation that has taken effect, and any substitute would name another key.
func (w *xmlWriter) addRequestKey(key string) {
	if !isXMLText(key) {
		key = ""
	}
	w.addText("Key", key)
}

// addOptionalText omits an empty text.
func (w *xmlWriter) addOptionalText(name, text string) {
	if text != "" {
		w.addText(name, text)
	}
}

func (w *xmlWriter) addInteger(name string, value int64) {
	w.openElement(name)
	w.data = strconv.AppendInt(w.data, value, 10)
	w.closeElement()
}

// addPositiveInteger omits 0.
func (w *xmlWriter) addPositiveInteger(name string, value int64) {
	if value > 0 {
		w.addInteger(name, value)
	}
}

func (w *xmlWriter) addBoolean(name string, value bool) { w.addText(name, strconv.FormatBool(value)) }

func (w *xmlWriter) addTime(name string, moment time.Time) {
	w.openElement(name)
	w.data = moment.UTC().AppendFormat(w.data, xmlTimeFormat)
	w.closeElement()
}

func (w *xmlWriter) addETag(etag string) {
	w.openElement("ETag")
	w.data = append(append(append(w.data, "&quot;"...), etag...), "&quot;"...)
	w.closeElement()
}

func (w *xmlWriter) addTenant(name string, tenant *catalog.Tenant) {
	w.openElement(name)
	w.addInteger("ID", int64(tenant.ID))
	w.addText("DisplayName", tenant.Name)
	w.closeElement()
}
