package s3xml

import (
	"strconv"
	"strings"
	"unicode/utf8"
)

// xmlTextReplacer decodes the predefined entities and the line ends of XML 1.0.
var xmlTextReplacer = strings.NewReplacer("&lt;", "<", "&gt;", ">", "&amp;", "&", "&apos;", "'", "&quot;", `"`, "\r\n", "\n", "\r", "\n")

// IsValidText reports whether a well-formed XML 1.0 document can hold text.
func IsValidText(text string) bool {
	return utf8.ValidString(text) && !strings.ContainsFunc(text, func(character rune) bool {
		return character < ' ' && !strings.ContainsRune("\t\n\r", character) || character == 0xfffe || character == 0xffff
	})
}

// decodeXMLText decodes the source of a text whose named entities encoding/xml has checked. That package turns a reference to
// a surrogate into U+FFFD, which names another key, and refuses characters that keys contain and Writer writes.
func decodeXMLText(source string) ([]byte, error) {
	if !utf8.ValidString(source) {
		return nil, NewMalformedError("The text %.64q is not valid UTF-8.", source)
	}
	text := make([]byte, 0, len(source))
	for {
		literal, reference, hasReference := strings.Cut(source, "&#")
		text = append(text, xmlTextReplacer.Replace(literal)...)
		if !hasReference {
			return text, nil
		}
		number, rest, isTerminated := strings.Cut(reference, ";")
		digits, isHexadecimal := strings.CutPrefix(number, "x")
		base := 10
		if isHexadecimal {
			base = 16
		}
		codePoint, err := strconv.ParseUint(digits, base, 31)
		if err != nil || !isTerminated || !utf8.ValidRune(rune(codePoint)) {
			return nil, NewMalformedError("The reference %.16q names no Unicode character.", "&#"+number)
		}
		text, source = utf8.AppendRune(text, rune(codePoint)), rest
	}
}
