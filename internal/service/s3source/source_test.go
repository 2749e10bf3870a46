package s3source

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"ringstore/internal/base/checksum"
	"ringstore/internal/domain/importer"
	"ringstore/internal/domain/object"
	"ringstore/internal/testing/testutil"
)

const exampleMD5 = "0123456789abcdef0123456789abcdef"

func startSource(t *testing.T, handler http.HandlerFunc) *Source {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return testutil.MustSucceed(Open(Address{Endpoint: server.URL, Bucket: "bucket", Region: "region", AccessKey: "a", SecretKey: "b"}))
}

func TestListingOrdersVersionsAndDeleteMarkers(t *testing.T) {
	// An entry is the kind, the key, the second of its date, and the version ID, which is 0 for the latest.
	for name, entries := range map[string]string{
		"interleaved with equal dates": "Va10 Da11 Va12 Da13 Db10 Vb11",
		"grouped by kind":              "Va90 Va72 Vb11 Da81 Da63 Db10",
	} {
		source := startSource(t, func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(writer, "<ListVersionsResult>")
			for entry := range strings.FieldsSeq(entries) {
				fmt.Fprintf(writer, "<%s><Key>%c</Key><LastModified>2020-01-01T00:00:0%cZ</LastModified><VersionId>%c</VersionId>"+
					"<IsLatest>%t</IsLatest></%[1]s>", map[byte]string{'V': "Version", 'D': "DeleteMarker"}[entry[0]],
					entry[1], entry[2], entry[3], entry[3] == '0')
			}
			fmt.Fprint(writer, "<IsTruncated>false</IsTruncated></ListVersionsResult>")
		})
		var actual []string
		for _, entry := range testutil.MustSucceed(source.ListVersions("", importer.Marker{})).Entries {
			actual = append(actual, entry.Name+string(entry.Version.ID))
		}
		if expected := strings.Fields("a0 a1 a2 a3 b0 b1"); !slices.Equal(actual, expected) {
			t.Errorf("%s: entries=%v, expected %v", name, actual, expected)
		}
	}
}

func TestListingAsksForMarkerOrigins(t *testing.T) {
	source := startSource(t, func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprintf(writer, "<ListVersionsResult><DeleteMarker><IsExpiry>%s</IsExpiry><Key>key</Key><VersionId>id</VersionId>"+
			"<LastModified>2020-01-01T00:00:00Z</LastModified></DeleteMarker><IsTruncated>false</IsTruncated></ListVersionsResult>",
			request.Header.Get("x-ringstore-marker-origins"))
	})
	if entries := testutil.MustSucceed(source.ListVersions("", importer.Marker{})).Entries; len(entries) != 1 || !entries[0].Version.IsExpiry {
		t.Fatalf("entries=%+v, expected the marker of an expiry", entries)
	}
}

func TestTruncatedListingNeedsMarker(t *testing.T) {
	source := startSource(t, func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, "<ListVersionsResult><IsTruncated>true</IsTruncated></ListVersionsResult>")
	})
	if page, err := source.ListVersions("", importer.Marker{}); err == nil {
		t.Fatalf("page=%+v counts as the last one", page)
	}
}

func TestReplacedVersionIsNotRead(t *testing.T) {
	source := startSource(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("etag", `"replaced"`)
		fmt.Fprint(writer, formatListing("key", "<IsTruncated>false</IsTruncated>"))
	})
	if _, _, err := source.OpenVersion("key", object.SourceVersion{ID: object.NullVersion, ETag: "listed"}); !errors.Is(err, importer.ErrVanished) {
		t.Fatalf("error=%v, expected %v", err, importer.ErrVanished)
	}
}

func TestStoreWithoutPartNumbersAndRanges(t *testing.T) {
	version := object.SourceVersion{ID: "id", ETag: exampleMD5 + "-2", Size: 8}
	source := startSource(t, func(writer http.ResponseWriter, request *http.Request) {
		if query := request.URL.Query(); query.Has("tagging") || query.Has("object-lock") {
			writer.WriteHeader(http.StatusNotImplemented)
			return
		}
		writer.Header().Set("etag", version.ETag)
		fmt.Fprint(writer, "contents")
	})
	contents, _, err := source.OpenVersion("key", version)
	if err != nil || !contents.IsETagOpaque || !slices.Equal(contents.PartSizes, []int64{8}) {
		t.Fatalf("contents=%+v error=%v, expected one part and an opaque ETag", contents, err)
	}
	if data := testutil.MustSucceed(io.ReadAll(testutil.MustSucceed(contents.OpenRange(0, 8)))); string(data) != "contents" {
		t.Errorf("data=%q, expected the whole object", data)
	}
	if _, err := contents.OpenRange(4, 4); err == nil {
		t.Error("the whole object counts as a range")
	}
}

func TestInspectionNeedsPermissionForLocks(t *testing.T) {
	source := startLockedSource(t, "legal-hold", http.StatusForbidden, "")
	if _, err := source.Inspect(t.Context()); getStatusCode(err) != http.StatusForbidden {
		t.Fatalf("error=%v, expected status=403", err)
	}
}

func TestOnlyAnS3ErrorProvesThatVersionHasVanished(t *testing.T) {
	for _, testCase := range []struct {
		status                       int
		code, deleteMarker, identity string
		hasVanished                  bool
	}{
		{404, "NoSuchVersion", "", "", true}, {404, "NoSuchKey", "", "linked", true}, {405, "MethodNotAllowed", "true", "", true},
		{404, "", "", "", false}, {405, "", "", "", false}, {412, "", "", "", false}, {200, "", "", "", false},
		{404, "NoSuchBucket", "", "", false}, {404, "NoSuchVersion", "", "other-cluster", false},
	} {
		source := startSource(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPost {
				fmt.Fprint(writer, "linked")
				return
			}
			writer.Header().Set("x-amz-delete-marker", testCase.deleteMarker)
			writer.WriteHeader(testCase.status)
			if testCase.code != "" {
				fmt.Fprintf(writer, "<Error><Code>%s</Code></Error>", testCase.code)
			}
		})
		source.identity = testCase.identity
		version := object.SourceVersion{ID: "id", ETag: exampleMD5}
		_, _, openErr := source.OpenVersion("key", version)
		_, metadataErr := source.ReadMetadata("key", version)
		for _, err := range []error{openErr, metadataErr} {
			if err == nil || errors.Is(err, importer.ErrVanished) != testCase.hasVanished {
				t.Errorf("case=%+v error=%v", testCase, err)
			}
		}
	}
}

func TestMissingRouteDiscardsNoPartSizes(t *testing.T) {
	source := startSource(t, http.NotFound)
	if sizes, err := source.queryPartSizes("key", object.SourceVersion{ID: "id", Size: 8}, make([]checksum.Algorithm, 2)); err == nil {
		t.Fatalf("part_sizes=%v, expected an error", sizes)
	}
}
