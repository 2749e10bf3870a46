package history

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"golang.org/x/sync/errgroup"

	"ringstore/internal/service/admin"
)

const (
	attemptTimeout = 30 * time.Second
	retryTimeout   = 2 * time.Minute
	retryInterval  = 100 * time.Millisecond
	concurrency    = 256
)

// Gateways holds one S3 client for each endpoint. None of them retries a request.
type Gateways []*s3.Client

// NewGateways returns the clients of endpoints, each of which is a URL or HOST:PORT.
func NewGateways(endpoints []string, region, accessKey, secretKey string) (gateways Gateways) {
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 16, IdleConnTimeout: 20 * time.Second}}
	credentials := aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
		return aws.Credentials{AccessKeyID: accessKey, SecretAccessKey: secretKey}, nil
	})
	for _, endpoint := range endpoints {
		if !strings.Contains(endpoint, "://") {
			endpoint = "http://" + endpoint
		}
		gateways = append(gateways, s3.New(s3.Options{
			BaseEndpoint: &endpoint, Region: region, Credentials: credentials, UsePathStyle: true, HTTPClient: client, Retryer: aws.NopRetryer{},
		}))
	}
	return gateways
}

// RetryRequest calls send with random gateways until it succeeds or retryTimeout passes.
func (g Gateways) RetryRequest(ctx context.Context, send func(context.Context, *s3.Client) error) error {
	ctx, cancel := context.WithTimeout(ctx, retryTimeout)
	defer cancel()
	return admin.PollUntil(ctx, retryInterval, func() (bool, error) {
		attempt, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		err := send(attempt, g[rand.IntN(len(g))])
		return err == nil, err
	})
}

// CreateBucket succeeds also if the caller already owns the bucket.
func (g Gateways) CreateBucket(ctx context.Context, name, policy string) error {
	return g.RetryRequest(ctx, func(ctx context.Context, client *s3.Client) error {
		configuration := &types.CreateBucketConfiguration{LocationConstraint: types.BucketLocationConstraint(policy)}
		_, err := client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &name, CreateBucketConfiguration: configuration})
		if err != nil && GetErrorCode(err) != "BucketAlreadyOwnedByYou" {
			return fmt.Errorf("create bucket=%q: %w", name, err)
		}
		return nil
	})
}

// ListETags returns the ETag of each key that starts with prefix.
func (g Gateways) ListETags(ctx context.Context, bucket, prefix string) (map[string]string, error) {
	etags, input := map[string]string{}, &s3.ListObjectsV2Input{Bucket: &bucket, Prefix: &prefix}
	return etags, g.RetryRequest(ctx, func(ctx context.Context, client *s3.Client) error {
		for {
			page, err := client.ListObjectsV2(ctx, input)
			if err != nil {
				return err
			}
			for _, listed := range page.Contents {
				etags[aws.ToString(listed.Key)] = unquoteETag(listed.ETag)
			}
			input.ContinuationToken = page.NextContinuationToken
			if !aws.ToBool(page.IsTruncated) {
				return nil
			}
		}
	})
}

// listVersionIDs returns the versions, without delete markers, of each key that starts with prefix.
func (g Gateways) listVersionIDs(ctx context.Context, bucket, prefix string) (map[string][]string, error) {
	ids, input := map[string][]string{}, &s3.ListObjectVersionsInput{Bucket: &bucket, Prefix: &prefix}
	return ids, g.RetryRequest(ctx, func(ctx context.Context, client *s3.Client) error {
		for {
			page, err := client.ListObjectVersions(ctx, input)
			if err != nil {
				return err
			}
			for _, listed := range page.Versions {
				name := aws.ToString(listed.Key)
				ids[name] = append(ids[name], aws.ToString(listed.VersionId))
			}
			input.KeyMarker, input.VersionIdMarker = page.NextKeyMarker, page.NextVersionIdMarker
			if !aws.ToBool(page.IsTruncated) {
				return nil
			}
		}
	})
}

func unquoteETag(etag *string) string { return strings.Trim(aws.ToString(etag), `"`) }

// GetErrorCode returns the S3 error code of err, or "".
func GetErrorCode(err error) string {
	if failure, found := errors.AsType[smithy.APIError](err); found {
		return failure.ErrorCode()
	}
	return ""
}

// ProcessEach calls process for items concurrently. The first error cancels the other calls.
func ProcessEach[Item any](ctx context.Context, items []Item, process func(context.Context, Item) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for _, item := range items {
		if groupContext.Err() == nil {
			group.Go(func() error { return process(groupContext, item) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
