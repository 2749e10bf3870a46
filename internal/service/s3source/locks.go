package s3source

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"ringstore/internal/domain/object"
)

const (
	legalHoldHeader   = "x-amz-object-lock-legal-hold"
	lockModeHeader    = "x-amz-object-lock-mode"
	retainUntilHeader = "x-amz-object-lock-retain-until-date"
)

// queryLockConfiguration reports whether the bucket has Object Lock.
func (s *Source) queryLockConfiguration(ctx context.Context) (bool, error) {
	output, err := s.client.GetObjectLockConfiguration(ctx, &s3.GetObjectLockConfigurationInput{Bucket: s.bucket},
		expectDocument("ObjectLockConfiguration"))
	if isAbsence(err) || getStatusCode(err) == http.StatusBadRequest && getErrorCode(err) == "InvalidRequest" {
		return false, nil
	}
	return err == nil && output.ObjectLockConfiguration != nil && output.ObjectLockConfiguration.ObjectLockEnabled != "", err
}

// addOmittedLockHeaders asks for each part of the lock that headers lacks, because a store omits what the requester may not read.
func (s *Source) addOmittedLockHeaders(ctx context.Context, name string, version object.SourceVersion, headers http.Header) error {
	if s.isUnversioned || s.lacksLock || headers.Get(lockModeHeader) != "" && headers.Get(legalHoldHeader) != "" {
		return nil
	}
	// A bucket can gain Object Lock, and never loses it.
	if !s.hasLock.Load() {
		if hasLock, err := s.queryLockConfiguration(ctx); !hasLock {
			return err
		}
		s.hasLock.Store(true)
	}
	id := s.formatVersionID(version)
	if headers.Get(lockModeHeader) == "" {
		output, err := s.client.GetObjectRetention(ctx, &s3.GetObjectRetentionInput{Bucket: s.bucket, Key: &name, VersionId: id},
			expectDocument("Retention"))
		if err != nil && !isAbsence(err) {
			return fmt.Errorf("read the retention: %w", s.classifyError(err))
		}
		if err == nil && output.Retention != nil {
			headers.Set(lockModeHeader, string(output.Retention.Mode))
			headers.Set(retainUntilHeader, aws.ToTime(output.Retention.RetainUntilDate).Format(time.RFC3339Nano))
		}
	}
	if headers.Get(legalHoldHeader) == "" {
		output, err := s.client.GetObjectLegalHold(ctx, &s3.GetObjectLegalHoldInput{Bucket: s.bucket, Key: &name, VersionId: id},
			expectDocument("LegalHold"))
		if err != nil && !isAbsence(err) {
			return fmt.Errorf("read the legal hold: %w", s.classifyError(err))
		}
		// Some stores answer OFF for a version that has never had a hold.
		if err == nil && output.LegalHold != nil && output.LegalHold.Status == "ON" {
			headers.Set(legalHoldHeader, "ON")
		}
	}
	return nil
}
