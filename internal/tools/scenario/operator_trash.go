package scenario

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/admin"
)

const (
	trashedKeyCount = 16
	// versionCountPerState writes or deletes go to the keys under each versioning state.
	versionCountPerState = 3 * trashedKeyCount
)

// listedVersion is an entry of ListObjectVersions. The etag of a delete marker is "".
type listedVersion struct {
	key, id, etag string
	modifiedAt    int64
	isLatest      bool
}

func (o *operator) listVersions(bucket string) (versions []listedVersion, err error) {
	err = o.gateways.RetryRequest(o.ctx, func(ctx context.Context, client *s3.Client) error {
		page, err := client.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: &bucket})
		versions = nil
		if err != nil {
			return err
		}
		for _, v := range page.Versions {
			versions = append(versions, listedVersion{
				key: *v.Key, id: *v.VersionId, etag: *v.ETag, modifiedAt: v.LastModified.UnixMilli(), isLatest: aws.ToBool(v.IsLatest),
			})
		}
		for _, v := range page.DeleteMarkers {
			versions = append(versions, listedVersion{
				key: *v.Key, id: *v.VersionId, modifiedAt: v.LastModified.UnixMilli(), isLatest: aws.ToBool(v.IsLatest),
			})
		}
		return nil
	})
	return versions, err
}

// writeVersions fills bucket while its versioning has the given state.
func (o *operator) writeVersions(bucket string, state types.BucketVersioningStatus) error {
	err := o.gateways.RetryRequest(o.ctx, func(ctx context.Context, client *s3.Client) error {
		configuration := &types.VersioningConfiguration{Status: state}
		_, err := client.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{Bucket: &bucket, VersioningConfiguration: configuration})
		return err
	})
	for index := 0; err == nil && index < versionCountPerState; index++ {
		key, isDelete := fmt.Sprint("key-", o.random.IntN(trashedKeyCount)), o.random.IntN(5) == 0
		err = o.gateways.RetryRequest(o.ctx, func(ctx context.Context, client *s3.Client) (err error) {
			if isDelete {
				_, err = client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &bucket, Key: &key})
			} else {
				_, err = client.PutObject(ctx, &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: strings.NewReader(fmt.Sprint(state, index))})
			}
			return err
		})
	}
	return err
}

// restoreTrash purges a bucket with suspended versioning by mistake. The restore must be the inverse of that.
func (o *operator) restoreTrash() error {
	bucket, retention := o.makeName("trashed"), o.getMap().Settings.TrashRetention
	policy := ring.Policy(o.random.IntN(ring.PolicyCount))
	var expected []listedVersion
	return o.runSteps(
		o.planCommand("settings", "set", "trash-retention=1h"),
		func() error { return o.gateways.CreateBucket(o.ctx, bucket, policy.String()) },
		func() error { return o.writeVersions(bucket, types.BucketVersioningStatusEnabled) },
		func() error { return o.writeVersions(bucket, types.BucketVersioningStatusSuspended) },
		o.waitForEarlierCheckpoints,
		func() (err error) {
			expected, err = o.listVersions(bucket)
			return err
		},
		o.planCommand("purge", "order", "--bucket", bucket, "--yes"),
		func() error { return o.waitForTrash(bucket) },
		o.planCommand("removals", "pause"), o.planCommand("purge", "cancel", "--bucket", bucket),
		o.planCommand("trash", "restore", bucket, "--all"), o.planCommand("removals", "resume"),
		o.planCommand("settings", "set", "trash-retention="+retention.String()),
		o.waitForEarlierCheckpoints,
		func() error { return o.checkVersions(bucket, expected) },
	)
}

func (o *operator) waitForTrash(bucket string) error {
	return o.waitUntil("the purge has removed versions", func() error {
		var listing admin.TrashListing
		if err := o.query(&listing, "trash", "list", bucket); err != nil || listing.VersionCount >= trashedKeyCount {
			return err
		}
		return fmt.Errorf("bucket=%s has trashed_count=%d, expected %d", bucket, listing.VersionCount, trashedKeyCount)
	})
}

// checkVersions runs after a checkpoint, which waits for the listing index.
func (o *operator) checkVersions(bucket string, expected []listedVersion) error {
	actual, err := o.listVersions(bucket)
	if err != nil {
		return err
	}
	for _, version := range expected {
		if !slices.ContainsFunc(actual, func(other listedVersion) bool { return other.key == version.key && other.etag == version.etag }) {
			o.addViolation("lost-object", fmt.Sprintf("trash restore of bucket=%s did not bring back version=%+v", bucket, version))
		}
	}
	if !slices.Equal(actual, expected) {
		detail := fmt.Sprintf("bucket=%s lists versions=%.500s, expected %.500s", bucket, fmt.Sprint(actual), fmt.Sprint(expected))
		o.addViolation("inexact-restore", detail)
	}
	return nil
}
