package s3source

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"ringstore/internal/domain/importer"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/machine"
	gateway "ringstore/internal/service/s3"
	"ringstore/internal/testing/testutil"
)

func TestHeadersOfRingstoreSourceAreRead(t *testing.T) {
	version := object.SourceVersion{ID: "id", ETag: strings.Repeat("a", 32)}
	source := startSource(t, func(writer http.ResponseWriter, _ *http.Request) {
		for name, value := range map[string]string{
			"etag": version.ETag, lockModeHeader: "COMPLIANCE", retainUntilHeader: "1970-01-01T00:00:02Z",
			gateway.CompleteAttributesHeader: "true", gateway.OpaqueETagHeader: "true", gateway.ConfirmedTagsHeader: "true",
			gateway.LockTimeHeader: "1000", gateway.GovernanceUntilHeader: "3000", gateway.AgeOffsetHeader: "4",
			gateway.ConfirmedLockHeader: "true",
		} {
			writer.Header().Set(name, value)
		}
	})
	contents := testutil.MustSucceed(source.ReadMetadata("key", version))
	expected := object.Lock{Retention: object.Retention{Mode: object.Compliance, RetainUntil: 2000}, GovernanceUntil: 3000}
	if !contents.IsETagOpaque || !contents.HasConfirmedTags || contents.LockTime.UnixMilli() != 1000 || contents.Attributes.Lock != expected {
		t.Fatalf("contents=%+v, expected an opaque ETag, confirmed tags, lock_time_ms=1000 and lock=%+v", contents, expected)
	}
	if contents.AgeOffset != 4 || !contents.HasConfirmedLock {
		t.Errorf("age_offset=%d has_confirmed_lock=%t, expected 4 and true", contents.AgeOffset, contents.HasConfirmedLock)
	}
}

func TestOnlyItsHeadersProveDeletionOrExpiry(t *testing.T) {
	for _, name := range []string{"x-other", gateway.DeletedAtHeader, gateway.ExpiredAtHeader} {
		source := startSource(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set(name, "5000")
			writer.WriteHeader(http.StatusNotFound)
			fmt.Fprint(writer, "<Error><Code>NoSuchVersion</Code></Error>")
		})
		_, err := source.ReadMetadata("key", object.SourceVersion{ID: "id"})
		deleted, found := errors.AsType[*importer.DeletedError](err)
		expected := importer.DeletedError{Time: 5000, IsExpiry: name == gateway.ExpiredAtHeader}
		if !errors.Is(err, importer.ErrVanished) || found != (name != "x-other") || found && *deleted != expected {
			t.Errorf("error=%v for header=%s", err, name)
		}
	}
}

func TestDefaultContentTypeExceedsNoLimit(t *testing.T) {
	disposition := strings.Repeat("a", machine.MaxHeadersSize-len("content-disposition"))
	attributes := object.Attributes{
		Headers: gateway.SelectStoredHeaders(http.Header{"Content-Type": {"binary/octet-stream"}, "Content-Disposition": {disposition}}),
	}
	if err := attributes.Validate(); err != nil || len(attributes.Headers) != 1 {
		t.Fatalf("header_count=%d error=%v, expected one valid header", len(attributes.Headers), err)
	}
}
