package access

import (
	"strings"
	"testing"
)

func TestSyntaxErrorHasPosition(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                   "line 1, column 1: unexpected end",
		`{"Statement":`:                      "line 1, column 13: unexpected end",
		"{\n  // comment\n}":                 "line 2, column 3: invalid character '/'",
		"{\r\n\"Id\":\"é\",}":                "line 2, column 10: invalid character '}'",
		"{\n\u201cId\u201d:1}":               "line 2, column 1: the typographic quote U+201C",
		"{\"Id\":\u00a01}":                   "line 1, column 7: the non-ASCII space U+00A0",
		"{\"Id\":\"a\u201d,\n}":              "the typographic quote U+201D",
		"\xFF\xFE{\x00}\x00":                 "UTF-16",
		"{\x00}\x00":                         "UTF-16",
		"{}\n\nx":                            "line 3, column 1: invalid character 'x'",
		strings.Repeat(" ", MaxPolicySize+1): "has 20481 bytes, and the limit is 20480",
	} {
		if _, err := ParsePolicy([]byte(text), "bucket", nil); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("text=%.40q: error=%v, expected it to contain %q", text, err, expected)
		}
	}
}
