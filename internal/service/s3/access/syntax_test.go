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
		"{}\n\nx":                            "line 3, column 1: invalid character 'x'",
		strings.Repeat(" ", MaxPolicySize+1): "has 20481 bytes, and the limit is 20480",
	} {
		if _, err := ParsePolicy([]byte(text), "bucket", nil); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("text=%.40q: error=%v, expected it to contain %q", text, err, expected)
		}
	}
}
