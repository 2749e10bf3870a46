package s3source

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"ringstore/internal/domain/importer"
)

// Properties describes the bucket of a Source.
type Properties struct {
	// IsUnversioned means that the bucket has never had versioning. Some such stores lack ListObjectVersions.
	IsUnversioned, IsSuspended, HasLock bool
}

// getStatusCode returns 0 unless the store has answered.
func getStatusCode(err error) int {
	if failure, found := errors.AsType[*smithyhttp.ResponseError](err); found && failure.Response != nil {
		return failure.HTTPStatusCode()
	}
	return 0
}

// Inspect also fails if the credentials cannot list the bucket, or read the tags and the lock of its first version.
func (s *Source) Inspect(ctx context.Context) (properties Properties, _ error) {
	versioning, err := s.client.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: s.bucket}, expectDocument("VersioningConfiguration"))
	if err != nil && getStatusCode(err) != http.StatusNotImplemented {
		return properties, err
	}
	properties.IsUnversioned = err != nil || versioning.Status == ""
	properties.IsSuspended = err == nil && versioning.Status == types.BucketVersioningStatusSuspended
	inspected := *s
	inspected.isUnversioned = properties.IsUnversioned
	if !properties.IsUnversioned {
		if properties.HasLock, err = s.queryLockConfiguration(ctx); err != nil {
			return properties, err
		}
	}
	page, err := inspected.listPage(ctx, "", importer.Marker{})
	index := slices.IndexFunc(page.Entries, func(entry importer.Entry) bool { return !entry.Version.IsDeleteMarker })
	if index < 0 {
		return properties, err
	}
	first := page.Entries[index]
	_, tagsErr := inspected.readTags(first.Name, first.Version)
	err = errors.Join(tagsErr, inspected.addOmittedLockHeaders(ctx, first.Name, first.Version, http.Header{}))
	// The run reports any failure that concerns only this version.
	if getStatusCode(err) == http.StatusForbidden {
		return properties, fmt.Errorf("read the tags and the lock of key=%q: %w", first.Name, err)
	}
	return properties, nil
}
