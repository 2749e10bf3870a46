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

func TestNamesHoldNoSecretURL(t *testing.T) {
	for name, isRedacted := range map[string]bool{
		"http://host/b/k?X-Amz-Security-Token=SECRET&X-Amz-Signature=SECRET": true, "k%3Fx%3DSECRET%26Signature%253DSECRET": true,
		"k&X-Amz-Signature=SECRET": true, "k?x-amz-server-side-encryption-customer-key=SECRET": true,
		"year=2026/signature?id=SECRET": false,
	} {
		entry := Entry{Key: name, VersionID: name, SourceKey: name, SourceVersionID: name, Deletions: []Deletion{{name, name, "OK"}}}
		bucketEntry := BucketEntry{Method: "GET", Key: name, RawPath: name, VersionID: name}
		lines := string(bucketEntry.appendLine(entry.appendLine(nil)))
		if count := strings.Count(lines, "SECRET"); isRedacted && count > 0 || !isRedacted && count != 9 {
			t.Errorf("name=%q gives %s, expected is_redacted=%v", name, lines, isRedacted)
		}
	}
}
