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

// ignoreAbsence accepts the answers of a store that lacks a feature or its configuration.
func ignoreAbsence(err error) error {
	absent := []int{http.StatusBadRequest, http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusNotImplemented}
	if slices.Contains(absent, getStatusCode(err)) {
		return nil
	}
	return err
}

// Inspect also fails if the credentials lack a permission whose absence would make the store omit tags or locks silently.
func (s *Source) Inspect(ctx context.Context) (properties Properties, _ error) {
	versioning, err := s.client.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: s.bucket})
	if err != nil && getStatusCode(err) != http.StatusNotImplemented {
		return properties, err
	}
	properties.IsUnversioned = err != nil || versioning.Status == ""
	properties.IsSuspended = err == nil && versioning.Status == types.BucketVersioningStatusSuspended
	inspected := *s
	inspected.isUnversioned = properties.IsUnversioned
	if !properties.IsUnversioned {
		lock, err := s.client.GetObjectLockConfiguration(ctx, &s3.GetObjectLockConfigurationInput{Bucket: s.bucket})
		if ignoreAbsence(err) != nil {
			return properties, err
		}
		properties.HasLock = err == nil && lock.ObjectLockConfiguration != nil && lock.ObjectLockConfiguration.ObjectLockEnabled != ""
	}
	page, err := inspected.listPage(ctx, "", importer.Marker{})
	index := slices.IndexFunc(page.Entries, func(entry importer.Entry) bool { return !entry.Version.IsDeleteMarker })
	if index < 0 {
		return properties, err
	}
	name, id := &page.Entries[index].Name, inspected.formatVersionID(page.Entries[index].Version)
	_, tagsErr := s.client.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: s.bucket, Key: name, VersionId: id})
	var retentionErr, holdErr error
	if properties.HasLock {
		_, retentionErr = s.client.GetObjectRetention(ctx, &s3.GetObjectRetentionInput{Bucket: s.bucket, Key: name, VersionId: id})
		_, holdErr = s.client.GetObjectLegalHold(ctx, &s3.GetObjectLegalHoldInput{Bucket: s.bucket, Key: name, VersionId: id})
	}
	if err := errors.Join(ignoreAbsence(tagsErr), ignoreAbsence(retentionErr), ignoreAbsence(holdErr)); err != nil {
		return properties, fmt.Errorf("read the tags and the lock of key=%q: %w", *name, err)
	}
	return properties, nil
}
