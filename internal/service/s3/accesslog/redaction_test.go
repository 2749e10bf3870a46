package accesslog

import (
	"net/url"
	"strings"
	"testing"
)

func TestLineHoldsNoSecretOfAMiscopiedURL(t *testing.T) {
	const query = "versionId=v&X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Signature=SECRET&x-amz-server-side-encryption-customer-key=SECRET%3D" +
		"&X-Amz-Security-Token=SECRET&later-addition=SECRET"
	spellings := []string{url.QueryEscape(query), url.QueryEscape(url.QueryEscape(query))}
	for _, separator := range []string{"&", "&amp;", "&#38;", ";", `\u0026`, "%26", "?", " "} {
		spellings = append(spellings, strings.ReplaceAll(query, "&", separator))
	}
	for _, spelling := range spellings {
		for _, referer := range []string{
			"https://host/key?" + spelling, "https://viewer/" + url.QueryEscape("https://host/key?"+spelling), "https://user:SECRET@host/#" + spelling,
		} {
			entry := BucketEntry{Method: "GET", RawPath: "/bucket/key", RawQuery: spelling, Referer: referer}
			if line := string(entry.appendLine(nil)); strings.Contains(line, "SECRET") {
				t.Errorf("line=%s", line)
			}
		}
	}
	const harmless = "list-type=2&prefix=a%2Fb&uploads&acl="
	if redacted := redactQuery(harmless); redacted != harmless {
		t.Errorf("query=%q, expected %q", redacted, harmless)
	}
}
