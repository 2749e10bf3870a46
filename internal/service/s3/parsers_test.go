package s3

import (
	"encoding/base64"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/s3xml"
	"ringstore/internal/testing/testutil"
)

func FuzzRange(f *testing.F) {
	for _, text := range []string{
		"bytes=0-0", "bytes=5-", "bytes=-5", "bytes=-", "bytes=5-4", "bytes=0-1,3-4", "bytes=+1-2", "bytes=0-99999999999999999999",
	} {
		f.Add(text)
	}
	grammar, openRange := regexp.MustCompile(`^bytes=(\d+-\d*|-\d+)$`), regexp.MustCompile(`^bytes=(0-\d+|\d+-|-\d+)$`)
	f.Fuzz(func(t *testing.T, text string) {
		parsed := parseRange(text)
		if parsed == nil && openRange.MatchString(text) ||
			parsed != nil && (!grammar.MatchString(text) || parsed.Last >= 0 && parsed.Last-parsed.First+1 <= 0) {
			t.Fatalf("parseRange(%q) = %+v", text, parsed)
		}
	})
}

func TestCopySourceEncodings(t *testing.T) {
	for _, text := range []string{
		"bucket/a%20b%2B%3D%26/c?versionId=v", "/bucket/a+b%2B=&/c?versionId=v", "bucket%2Fa b%2B=&%2Fc?versionId=v",
	} {
		bucketName, key, versionID, err := parseCopySource(text)
		testutil.RequireNoError(t, err)
		checkEqual(t, text, [3]string{bucketName, key, string(versionID)}, [3]string{"bucket", "a b+=&/c", "v"})
	}
}

func discardResult[Result any](_ Result, err error) error { return err }

// FuzzDocuments checks that every parser refuses with status 400, and that accepted tags survive the writer.
func FuzzDocuments(f *testing.F) {
	for _, document := range []string{
		`<Tagging><TagSet><Tag><Key>a&lt;&#xD;</Key><Value><![CDATA[&]]></Value></Tag></TagSet></Tagging>`,
		`<Delete><Quiet>true</Quiet><Object><Key>a</Key><Size>1</Size><LastModifiedTime>2020-01-01T00:00:00Z</LastModifiedTime></Object></Delete>`,
		`<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>&quot;a&quot;</ETag><ChecksumCRC32>AAAAAA==</ChecksumCRC32></Part></CompleteMultipartUpload>`,
		`<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter><And><Prefix/></And></Filter><Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>`,
		`<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>`,
		`<Retention><Mode>GOVERNANCE</Mode><RetainUntilDate>2030-01-01T00:00:00Z</RetainUntilDate></Retention>`,
		`{"expiration":"2030-01-01T00:00:00Z","conditions":[{"bucket":"a"},["content-length-range",0,1]]}`,
	} {
		f.Add([]byte(document))
	}
	f.Fuzz(func(t *testing.T, document []byte) {
		tags, taggingErr := parseTagging(document)
		_, _, deletionsErr := parseDeletions(document)
		_, _, policyErr := parseFormPolicy(base64.StdEncoding.EncodeToString(document))
		for index, err := range []error{
			taggingErr, deletionsErr, policyErr, discardResult(parseCompletedParts(document)), discardResult(parseLifecycle(document)),
			validateCORS(document), discardResult(parseRetention(document)),
		} {
			if err != nil && convertError(err).Code.HTTPStatus() != 400 {
				t.Fatalf("parser_index=%d: %v", index, err)
			}
		}
		if taggingErr == nil && len(tags) > 0 {
			if decoded, err := parseTagging(formatTagging(tags[:1]).Finish()); err != nil || !slices.Equal(decoded, tags[:1]) {
				t.Fatalf("tags=%q err=%v, expected %q", decoded, err, tags[:1])
			}
		}
	})
}

func TestMalformedDocuments(t *testing.T) {
	const entry = "<Object><Key>a</Key></Object>"
	for name, document := range map[string]string{
		"empty":            "",
		"truncated":        "<Delete>" + entry,
		"entity":           `<!DOCTYPE a [<!ENTITY b "c">]><Delete>` + entry + "</Delete>",
		"unknown element":  "<Delete>" + entry + "<Recursive/></Delete>",
		"repeated element": "<Delete><Object><Key>a</Key><Key>b</Key></Object></Delete>",
		"invalid number":   "<Delete><Object><Key>a</Key><Size>x</Size></Object></Delete>",
		"two roots":        strings.Repeat("<Delete>"+entry+"</Delete>", 2),
		"deep nesting":     "<Delete>" + strings.Repeat("<a>", 1<<20),
		"too many objects": "<Delete>" + strings.Repeat(entry, s3xml.MaxDeleteCount+1) + "</Delete>",
	} {
		if _, _, err := parseDeletions([]byte(document)); object.GetCode(err) != object.CodeMalformedXML {
			t.Errorf("%s: err=%v, expected MalformedXML", name, err)
		}
	}
}

func TestHTTPTimeMatchesItsFormat(t *testing.T) {
	const step = 1000*time.Hour + 61*time.Second
	for moment := time.Unix(0, 0).In(time.FixedZone("", 3600)); moment.Year() < 2200; moment = moment.Add(step) {
		checkEqual(t, "formatted time", formatHTTPTime(moment), moment.UTC().Format(httpTimeFormat))
	}
}
