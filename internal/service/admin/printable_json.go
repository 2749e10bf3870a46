package admin

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"
)

// WritePrintableJSON writes document and a newline, on one line if indent is empty. Clients choose keys, so it also escapes
// what encoding/json leaves for a terminal to interpret: DEL, C1 controls, and bidirectional and other invisible characters.
func WritePrintableJSON(writer io.Writer, document any, indent string) error {
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	encoder.SetIndent("", indent)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(document); err != nil {
		return err
	}
	printable := make([]byte, 0, encoded.Len())
	for _, character := range encoded.String() {
		if character == '\n' || unicode.IsPrint(character) {
			printable = utf8.AppendRune(printable, character)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			printable = fmt.Appendf(printable, `\u%04x`, unit)
		}
	}
	_, err := writer.Write(printable)
	return err
}
