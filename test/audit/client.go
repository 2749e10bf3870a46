package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

const (
	region         = "us-east-1"
	partSize       = 5 << 20
	dialTimeout    = 3 * time.Second
	requestTimeout = 30 * time.Second
)

// client sends each request once, to one endpoint, and returns it as an operation.
type client struct {
	endpoint    string
	credentials aws.Credentials
	httpClient  *http.Client
	s3          *s3.Client
	// isUnreachable is set while the last connection attempt has failed.
	isUnreachable atomic.Bool
}

// condition is the object that a conditional write requires. The zero value requires an absent key.
type condition struct{ digest, etag string }

func (c *condition) getHeaders() (ifMatch, ifNoneMatch *string) {
	switch {
	case c == nil:
		return nil, nil
	case c.digest == absentDigest:
		return nil, aws.String("*")
	}
	return &c.etag, nil
}

func newClient(endpoint string, credentials aws.Credentials) *client {
	c := &client{endpoint: endpoint, credentials: credentials}
	c.httpClient = &http.Client{
		Timeout: requestTimeout, Transport: &http.Transport{
			DialContext: c.dialEndpoint, MaxIdleConnsPerHost: 1024, IdleConnTimeout: 2 * time.Second,
		},
	}
	c.s3 = s3.New(s3.Options{
		BaseEndpoint: &endpoint,
		Region:       region,
		UsePathStyle: true,
		HTTPClient:   c.httpClient,
		Retryer:      aws.NopRetryer{},
		Credentials:  aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return credentials, nil }),
		// Validation by the SDK would report wrong bytes as a failed request.
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	})
	return c
}

func (c *client) dialEndpoint(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address)
	c.isUnreachable.Store(err != nil)
	return connection, err
}

func computeDigest(body []byte) string {
	sum := sha256.Sum256(body)
	return hex.EncodeToString(sum[:])
}

func (c *client) startOperation(kind operationKind, name objectName, body []byte, required *condition) operation {
	started := operation{Kind: kind, Endpoint: c.endpoint, objectName: name}
	if body != nil {
		started.Digest = computeDigest(body)
	}
	if required != nil {
		started.RequiredDigest, started.Variant = &required.digest, "conditional"
	}
	started.StartTime = getTimestamp()
	return started
}

func finishOperation(started operation, err error) operation {
	started.EndTime = getTimestamp()
	started.Outcome, started.ErrorCode = classifyError(err)
	isAbsent := started.ErrorCode == "404 NoSuchKey"
	switch {
	case started.isRead() && isAbsent:
		started.Outcome, started.ErrorCode = outcomeSuccess, ""
	case started.RequiredDigest != nil && (isAbsent || started.ErrorCode == "412 PreconditionFailed"):
		started.Outcome, started.ErrorCode = outcomeConditionFailed, ""
	case err != nil:
		started.ErrorMessage = err.Error()
	}
	return started
}

func classifyError(err error) (outcome, string) {
	var (
		apiError      smithy.APIError
		responseError *smithyhttp.ResponseError
		networkError  *net.OpError
	)
	switch {
	case err == nil:
		return outcomeSuccess, ""
	case errors.As(err, &apiError) && errors.As(err, &responseError):
		code := fmt.Sprintf("%d %s", responseError.HTTPStatusCode(), apiError.ErrorCode())
		if responseError.HTTPStatusCode()/100 == 4 || code == "503 SlowDown" {
			return outcomeRefused, code
		}
		return outcomeUnknown, code
	case errors.Is(err, context.Canceled):
		return outcomeUnknown, "canceled"
	case errors.As(err, &networkError) && networkError.Op == "dial":
		return outcomeRefused, "no connection"
	}
	return outcomeUnknown, "no response"
}

func (c *client) createBucket(ctx context.Context, bucket, location string) error {
	input := &s3.CreateBucketInput{Bucket: &bucket}
	if location != "" {
		input.CreateBucketConfiguration = &types.CreateBucketConfiguration{LocationConstraint: types.BucketLocationConstraint(location)}
	}
	if _, err := c.s3.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: &bucket}); err == nil {
		return nil
	}
	_, err := c.s3.CreateBucket(ctx, input)
	return err
}

func (c *client) putObject(ctx context.Context, name objectName, body []byte, required *condition) operation {
	started := c.startOperation(kindPut, name, body, required)
	input := &s3.PutObjectInput{Bucket: &name.Bucket, Key: &name.Key, Body: bytes.NewReader(body)}
	input.IfMatch, input.IfNoneMatch = required.getHeaders()
	output, err := c.s3.PutObject(ctx, input)
	if err == nil {
		started.ETag, started.VersionID = aws.ToString(output.ETag), aws.ToString(output.VersionId)
	}
	return finishOperation(started, err)
}

// putMultipart records the interval of CompleteMultipartUpload only, because nothing may be visible before it.
func (c *client) putMultipart(ctx context.Context, name objectName, body []byte, required *condition) operation {
	input, err := c.uploadParts(ctx, name, body)
	started := c.startOperation(kindMultipart, name, body, required)
	if err != nil {
		failed := finishOperation(started, err)
		failed.Outcome = outcomeRefused
		return failed
	}
	input.IfMatch, input.IfNoneMatch = required.getHeaders()
	output, err := c.s3.CompleteMultipartUpload(ctx, input)
	if err == nil {
		started.ETag = aws.ToString(output.ETag)
	}
	return finishOperation(started, err)
}

func (c *client) uploadParts(ctx context.Context, name objectName, body []byte) (*s3.CompleteMultipartUploadInput, error) {
	upload, err := c.s3.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &name.Bucket, Key: &name.Key})
	if err != nil {
		return nil, err
	}
	var parts []types.CompletedPart
	for partBody := range slices.Chunk(body, partSize) {
		partNumber := aws.Int32(int32(len(parts) + 1))
		part, err := c.s3.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: &name.Bucket, Key: &name.Key, UploadId: upload.UploadId, PartNumber: partNumber, Body: bytes.NewReader(partBody),
		})
		if err != nil {
			return nil, err
		}
		parts = append(parts, types.CompletedPart{ETag: part.ETag, PartNumber: partNumber})
	}
	return &s3.CompleteMultipartUploadInput{
		Bucket: &name.Bucket, Key: &name.Key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	}, nil
}

func (c *client) deleteObject(ctx context.Context, name objectName) operation {
	started := c.startOperation(kindDelete, name, nil, nil)
	_, err := c.s3.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &name.Bucket, Key: &name.Key})
	return finishOperation(started, err)
}

func (c *client) getObject(ctx context.Context, kind operationKind, name objectName) operation {
	started := c.startOperation(kind, name, nil, nil)
	output, err := c.s3.GetObject(ctx, &s3.GetObjectInput{Bucket: &name.Bucket, Key: &name.Key})
	if err != nil {
		return finishOperation(started, err)
	}
	defer func() { _ = output.Body.Close() }()
	body, err := io.ReadAll(output.Body)
	started.Digest, started.ETag = computeDigest(body), aws.ToString(output.ETag)
	return finishOperation(started, err)
}

// listObjects lists the keys that start with prefix.Key.
func (c *client) listObjects(ctx context.Context, prefix objectName) operation {
	started := c.startOperation(kindListing, prefix, nil, nil)
	started.ListedETags = map[string]string{}
	pages := s3.NewListObjectsV2Paginator(c.s3, &s3.ListObjectsV2Input{Bucket: &prefix.Bucket, Prefix: &prefix.Key})
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return finishOperation(started, err)
		}
		for _, listed := range page.Contents {
			// Concatenation makes a key that is listed twice differ from every ETag.
			started.ListedETags[aws.ToString(listed.Key)] += aws.ToString(listed.ETag)
		}
	}
	return finishOperation(started, nil)
}
