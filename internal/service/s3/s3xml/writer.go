package s3xml

import (
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"ringstore/internal/service/s3/sigv4"
)

const (
	// Declaration starts every document.
	Declaration = `<?xml version="1.0" encoding="UTF-8"?>` + "\n"
	// TimeFormat is the layout of a time in a response.
	TimeFormat = "2006-01-02T15:04:05.000Z"
	// Namespace is the attribute of a result's root element.
	Namespace = ` xmlns="http://s3.amazonaws.com/doc/2006-03-01/"`
)

// Writer builds a response. encoding/xml is not used because it replaces the control characters of keys.
type Writer struct {
	data      []byte
	openNames []string
}

func NewWriter(root, attributes string) *Writer {
	return NewWriterInBuffer(make([]byte, 0, 1024), root, attributes)
}

// NewWriterInBuffer is NewWriter for a document that overwrites memory, as long as it fits.
func NewWriterInBuffer(memory []byte, root, attributes string) *Writer {
	writer := &Writer{append(memory[:0], Declaration...), make([]string, 0, 4)}
	writer.OpenElementWithAttributes(root, attributes)
	return writer
}

func NewResultWriter(root string) *Writer { return NewWriter(root, Namespace) }

// NewStoredWriter returns a Writer whose Finish returns document.
func NewStoredWriter(document []byte) *Writer { return &Writer{data: document} }

func (w *Writer) OpenElement(name string) { w.OpenElementWithAttributes(name, "") }

func (w *Writer) OpenElementWithAttributes(name, attributes string) {
	w.data = append(append(append(append(w.data, '<'), name...), attributes...), '>')
	w.openNames = append(w.openNames, name)
}

func (w *Writer) CloseElement() {
	last := len(w.openNames) - 1
	w.data = append(append(append(w.data, "</"...), w.openNames[last]...), '>')
	w.openNames = w.openNames[:last]
}

// Finish closes all open elements and returns the document.
func (w *Writer) Finish() []byte {
	for len(w.openNames) > 0 {
		w.CloseElement()
	}
	return w.data
}

// WriteText writes control characters as character references, as S3 does.
func (w *Writer) WriteText(text string) {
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

// WriteEscapedPath writes key with the URL encoding of a listing.
func (w *Writer) WriteEscapedPath(key string) { w.data = sigv4.AppendEscapedPath(w.data, key) }

func (w *Writer) AddText(name, text string) {
	w.OpenElement(name)
	w.WriteText(text)
	w.CloseElement()
}

// AddRequestKey repeats a key of the request. The element is empty if XML 1.0 cannot hold key: clients could not parse
// the result of an operation that has taken effect, and any substitute would name another key.
func (w *Writer) AddRequestKey(key string) {
	if !IsValidText(key) {
		key = ""
	}
	w.AddText("Key", key)
}

// AddOptionalText omits an empty text.
func (w *Writer) AddOptionalText(name, text string) {
	if text != "" {
		w.AddText(name, text)
	}
}

func (w *Writer) AddInteger(name string, value int64) {
	w.OpenElement(name)
	w.data = strconv.AppendInt(w.data, value, 10)
	w.CloseElement()
}

// AddPositiveInteger omits 0.
func (w *Writer) AddPositiveInteger(name string, value int64) {
	if value > 0 {
		w.AddInteger(name, value)
	}
}

func (w *Writer) AddBoolean(name string, value bool) { w.AddText(name, strconv.FormatBool(value)) }

func (w *Writer) AddTime(name string, moment time.Time) {
	w.OpenElement(name)
	w.data = moment.UTC().AppendFormat(w.data, TimeFormat)
	w.CloseElement()
}

func (w *Writer) AddETag(etag string) {
	w.OpenElement("ETag")
	w.data = append(append(append(w.data, "&quot;"...), etag...), "&quot;"...)
	w.CloseElement()
}
