package s3source

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"sync/atomic"
	"testing"

	"ringstore/internal/domain/importer"
	"ringstore/internal/domain/object"
	"ringstore/internal/testing/testutil"
)

const maintenancePage = "<html><body>Maintenance</body></html>"

func formatListing(key, otherElements string) string {
	return "<ListVersionsResult><EncodingType>url</EncodingType><Version><Key>" + url.QueryEscape(key) + "</Key></Version>" + otherElements +
		"</ListVersionsResult>"
}

// startLockedSource serves a version whose response omits its lock and tags. It answers subresource with status and body.
func startLockedSource(t *testing.T, subresource string, status int, body string) *Source {
	documents := map[string]string{
		"versioning":  "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>",
		"object-lock": "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>",
		"versions":    formatListing("key", "<IsTruncated>false</IsTruncated>"),
		"retention":   "<Retention><Mode>COMPLIANCE</Mode><RetainUntilDate>1970-01-01T00:00:01.5Z</RetainUntilDate></Retention>",
		"legal-hold":  "<LegalHold><Status>ON</Status></LegalHold>",
		"tagging":     "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>",
	}
	return startSource(t, func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("etag", exampleMD5)
		if request.URL.Query().Has(subresource) {
			writer.WriteHeader(status)
			fmt.Fprint(writer, body)
			return
		}
		for name := range request.URL.Query() {
			fmt.Fprint(writer, documents[name])
		}
	})
}

func TestOmittedLockAndTagsAreRequested(t *testing.T) {
	version := object.SourceVersion{ID: "id", ETag: exampleMD5}
	contents, release, err := startLockedSource(t, "", 0, "").OpenVersion("key", version)
	testutil.RequireNoError(t, err)
	release()
	lock := contents.Attributes.Lock
	if lock.LegalHold != object.LegalHoldOn || lock.Retention.RetainUntil != 1500 || len(contents.Attributes.Tags) != 1 {
		t.Errorf("attributes=%+v, expected a hold, a retention and a tag", contents.Attributes)
	}
	for _, subresource := range []string{"object-lock", "retention", "legal-hold", "tagging"} {
		for status, body := range map[int]string{403: "<Error><Code>AccessDenied</Code></Error>", 200: maintenancePage, 404: "", 405: ""} {
			if contents, _, err := startLockedSource(t, subresource, status, body).OpenVersion("key", version); err == nil {
				t.Errorf("subresource=%s status=%d: attributes=%+v, expected an error", subresource, status, contents.Attributes)
			}
		}
	}
	source := startLockedSource(t, "retention", 404, "<Error><Code>NoSuchObjectLockConfiguration</Code></Error>")
	if lock := testutil.MustSucceed(source.ReadMetadata("key", version)).Attributes.Lock; lock.Retention.Mode != object.NoRetention {
		t.Errorf("lock=%+v, expected no retention", lock)
	}
}

func TestOtherDocumentIsNoEvidence(t *testing.T) {
	for _, body := range []string{"", maintenancePage, "<ListVersionsResult/>", "<ListBucketResult/>", "<Error><Code>InternalError</Code></Error>"} {
		source := startSource(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("etag", `"page"`)
			fmt.Fprint(writer, body)
		})
		if properties, err := source.Inspect(t.Context()); err == nil {
			t.Errorf("body=%q: properties=%+v", body, properties)
		}
		for _, source.isUnversioned = range []bool{false, true} {
			if page, err := source.ListVersions("", importer.Marker{}); err == nil {
				t.Errorf("body=%q: page=%+v", body, page)
			}
			_, _, err := source.OpenVersion("key", object.SourceVersion{ID: object.NullVersion, ETag: exampleMD5})
			if err == nil || errors.Is(err, importer.ErrVanished) {
				t.Errorf("body=%q: error=%v, expected a transient one", body, err)
			}
		}
	}
}

func TestKeyMarkerIsDecodedOnlyIfEncoded(t *testing.T) {
	for _, key := range []string{"hour=10%3A00/a", "a+b", "a b", "100%", "a%25"} {
		for marker, expected := range map[string]string{
			key: key, url.QueryEscape(key): key, url.QueryEscape(key + "[cache]"): key + "[cache]", "z%41": "",
		} {
			source := startSource(t, func(writer http.ResponseWriter, _ *http.Request) {
				fmt.Fprint(writer, formatListing(key, "<IsTruncated>true</IsTruncated><NextKeyMarker>"+marker+"</NextKeyMarker>"))
			})
			if page, err := source.ListVersions("", importer.Marker{}); page.Next.Name != expected || (err == nil) != (expected != "") {
				t.Errorf("key=%q marker=%q: next=%q error=%v, expected %q", key, marker, page.Next.Name, err, expected)
			}
		}
	}
}

func TestThrottledRequestIsRepeated(t *testing.T) {
	var requestCount atomic.Int32
	source := startSource(t, func(writer http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) == 1 {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		fmt.Fprint(writer, formatListing("key", "<IsTruncated>false</IsTruncated>"))
	})
	testutil.MustSucceed(source.ListVersions("", importer.Marker{}))
}
