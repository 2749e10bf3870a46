package formats_test

import (
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"ringstore/internal/testing/testutil"
)

const (
	customerKeyBucket, keyServiceBucket = "sse-c", "sse-kms"
	customerKey                         = "throwawayCustomerKeyOfTheArchive"
	openUploadKey, openUploadSize       = "open", 100
)

// selectClient returns a client that sends customerKey, as through a trusted proxy with TLS, if bucket needs it.
func (s *site) selectClient(bucket string) *s3.Client {
	if bucket != customerKeyBucket {
		return s.client
	}
	return s3.New(s.client.Options(), s3.WithAPIOptions(addCustomerKeyHeaders))
}

func addCustomerKeyHeaders(stack *middleware.Stack) error {
	if !slices.Contains([]string{"PutObject", "GetObject", "CreateMultipartUpload", "UploadPart", "CompleteMultipartUpload"}, stack.ID()) {
		return nil
	}
	const prefix = "X-Amz-Server-Side-Encryption-Customer-"
	digest := md5.Sum([]byte(customerKey))
	return errors.Join(
		smithyhttp.SetHeaderValue("X-Forwarded-Proto", "https")(stack),
		smithyhttp.SetHeaderValue(prefix+"Algorithm", "AES256")(stack),
		smithyhttp.SetHeaderValue(prefix+"Key", base64.StdEncoding.EncodeToString([]byte(customerKey)))(stack),
		smithyhttp.SetHeaderValue(prefix+"Key-Md5", base64.StdEncoding.EncodeToString(digest[:]))(stack),
	)
}

// writeExternalKeyObjects stores SSE-C and SSE-KMS objects of up to two chunks, multipart objects and open uploads.
func writeExternalKeyObjects(t *testing.T, s *site) {
	s.createBucket(t, customerKeyBucket, false)
	s.createBucket(t, keyServiceBucket, false)
	rule := types.ServerSideEncryptionRule{ApplyServerSideEncryptionByDefault: &types.ServerSideEncryptionByDefault{
		SSEAlgorithm: types.ServerSideEncryptionAwsKms, KMSMasterKeyID: new("reels"),
	}}
	testutil.MustSucceed(s.client.PutBucketEncryption(t.Context(), &s3.PutBucketEncryptionInput{
		Bucket:                            new(keyServiceBucket),
		ServerSideEncryptionConfiguration: &types.ServerSideEncryptionConfiguration{Rules: []types.ServerSideEncryptionRule{rule}},
	}))
	for _, bucket := range []string{customerKeyBucket, keyServiceBucket} {
		for _, size := range []int{0, 1000, 65 << 10} {
			s.putVersion(t, bucket, fmt.Sprint("size-", size), size)
		}
		client := s.selectClient(bucket)
		uploadParts(t, client, bucket, openUploadKey, openUploadSize)
		testutil.MustSucceed(client.CompleteMultipartUpload(t.Context(), uploadParts(t, client, bucket, "multipart", 1000)))
	}
}

// checkExternalKeyUploads requires that the stored uploads can be completed, and keep their kind of encryption.
func checkExternalKeyUploads(t *testing.T, s *site) {
	ctx, key := t.Context(), new(openUploadKey)
	for bucket, expected := range map[string]string{customerKeyBucket: "customer=true kms=false", keyServiceBucket: "customer=false kms=true"} {
		client := s.selectClient(bucket)
		uploadID := testutil.MustSucceed(client.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: &bucket})).Uploads[0].UploadId
		part := testutil.MustSucceed(client.ListParts(ctx, &s3.ListPartsInput{Bucket: &bucket, Key: key, UploadId: uploadID})).Parts[0]
		testutil.MustSucceed(client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
			Bucket: &bucket, Key: key, UploadId: uploadID,
			MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: part.PartNumber, ETag: part.ETag}}},
		}))
		object := testutil.MustSucceed(client.GetObject(ctx, &s3.GetObjectInput{Bucket: &bucket, Key: key}))
		actual := fmt.Sprintf("customer=%t kms=%t %s", object.SSECustomerKeyMD5 != nil, object.SSEKMSKeyId != nil,
			testutil.MustSucceed(io.ReadAll(object.Body)))
		expected += " " + string(testutil.MustSucceed(io.ReadAll(makeBody(openUploadKey, openUploadSize))))
		testutil.RequireNoError(t, compareText("the completed upload of bucket="+bucket, actual, expected))
	}
}
