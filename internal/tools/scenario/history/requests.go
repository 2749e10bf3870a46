package history

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

const (
	// idField is the name of the metadata entry and of the tag that hold the ID of a write.
	idField  = "write"
	partSize = 5 << 20
)

var errNotCompleted = errors.New("CompleteMultipartUpload was not sent")

// request holds what is needed to send an operation.
type request struct {
	*operation
	client      *s3.Client
	key, source *keyHistory
	// target is the write with the ID TargetID, or nil.
	target *operation
	size   int
}

func classifyError(kind operationKind, err error) outcome {
	if err == nil {
		return outcomeOK
	}
	switch GetErrorCode(err) {
	case "NoSuchKey", "NoSuchVersion", "MethodNotAllowed":
		if kind == kindCopy {
			return outcomeRefused
		}
		return outcomeNotFound
	case "PreconditionFailed":
		return outcomeConditionFailed
	case "SlowDown":
		return outcomeRefused
	}
	response, hasResponse := errors.AsType[*smithyhttp.ResponseError](err)
	failure, isNetworkFailure := errors.AsType[*net.OpError](err)
	isClientError := hasResponse && response.HTTPStatusCode() >= http.StatusBadRequest &&
		response.HTTPStatusCode() < http.StatusInternalServerError
	if isClientError {
		return outcomeUnexpected
	}
	if isNetworkFailure && failure.Op == "dial" || errors.Is(err, errNotCompleted) {
		return outcomeRefused
	}
	return outcomeUnknown
}

// parseID returns 0, which no write has, for a malformed text.
func parseID(text string) int64 {
	id, _ := strconv.ParseInt(text, 10, 64)
	return id
}

func (r *request) formatID() string { return strconv.FormatInt(r.ID, 10) }

func (r *request) makeMetadata() map[string]string { return map[string]string{idField: r.formatID()} }

func (r *request) makeTagging() *string { return new(idField + "=" + r.formatID()) }

func (r *request) makeConditions() (ifMatch, ifNoneMatch *string) {
	if r.target != nil {
		ifMatch = new(strconv.Quote(r.target.ETag))
	} else if r.IfAbsent {
		ifNoneMatch = new("*")
	}
	return ifMatch, ifNoneMatch
}

func (r *request) getTargetVersion() *string {
	if r.target == nil {
		return nil
	}
	return &r.target.VersionID
}

func (r *request) generateBody() []byte {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(r.ID))
	body := make([]byte, r.size)
	// Read never fails.
	_, _ = rand.NewChaCha8(seed).Read(body)
	r.Digest = fmt.Sprintf("%x", md5.Sum(body))
	return body
}

var senders = map[operationKind]func(*request, context.Context) error{
	kindPut: (*request).putObject, kindMultipart: (*request).uploadMultipart, kindCopy: (*request).copyObject,
	kindDelete: (*request).deleteObject, kindDeleteVersion: (*request).deleteObject, kindPutTag: (*request).putTag,
	kindGet: (*request).getObject, kindGetVersion: (*request).getObject, kindGetTag: (*request).getTag,
}

func (r *request) putObject(ctx context.Context) error {
	input := &s3.PutObjectInput{
		Bucket: &r.key.Bucket, Key: &r.key.Name, Body: bytes.NewReader(r.generateBody()), Metadata: r.makeMetadata(), Tagging: r.makeTagging(),
	}
	input.IfMatch, input.IfNoneMatch = r.makeConditions()
	output, err := r.client.PutObject(ctx, input)
	if err == nil {
		r.ETag, r.VersionID = unquoteETag(output.ETag), aws.ToString(output.VersionId)
	}
	return err
}

func (r *request) uploadMultipart(ctx context.Context) error {
	bucket, name := &r.key.Bucket, &r.key.Name
	upload, err := r.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
		Bucket: bucket, Key: name, Metadata: r.makeMetadata(), Tagging: r.makeTagging(),
	})
	if err != nil {
		return errors.Join(errNotCompleted, err)
	}
	var parts []types.CompletedPart
	for body := range slices.Chunk(r.generateBody(), partSize) {
		number := new(int32(len(parts) + 1))
		part, err := r.client.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: bucket, Key: name, UploadId: upload.UploadId, PartNumber: number, Body: bytes.NewReader(body),
		})
		if err != nil {
			return errors.Join(errNotCompleted, err)
		}
		parts = append(parts, types.CompletedPart{PartNumber: number, ETag: part.ETag})
	}
	input := &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: name, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	}
	input.IfMatch, input.IfNoneMatch = r.makeConditions()
	output, err := r.client.CompleteMultipartUpload(ctx, input)
	if err != nil {
		// The abort races a completion without a reply, whose object must be whole or absent whatever the abort returns.
		_, _ = r.client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: bucket, Key: name, UploadId: upload.UploadId})
		return err
	}
	r.ETag, r.VersionID = unquoteETag(output.ETag), aws.ToString(output.VersionId)
	return nil
}

func (r *request) copyObject(ctx context.Context) error {
	output, err := r.client.CopyObject(ctx, &s3.CopyObjectInput{
		Bucket: &r.key.Bucket, Key: &r.key.Name, CopySource: new(r.source.Bucket + "/" + r.source.Name),
		Metadata: r.makeMetadata(), MetadataDirective: types.MetadataDirectiveReplace, Tagging: r.makeTagging(),
		TaggingDirective: types.TaggingDirectiveReplace,
	})
	if err != nil {
		return err
	}
	if output.CopyObjectResult == nil {
		return io.ErrUnexpectedEOF
	}
	r.ETag, r.VersionID = unquoteETag(output.CopyObjectResult.ETag), aws.ToString(output.VersionId)
	r.Digest = r.ETag
	return nil
}

func (r *request) deleteObject(ctx context.Context) error {
	output, err := r.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &r.key.Bucket, Key: &r.key.Name, VersionId: r.getTargetVersion()})
	if err == nil {
		r.VersionID = aws.ToString(output.VersionId)
	}
	return err
}

func (r *request) getObject(ctx context.Context) error {
	output, err := r.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &r.key.Bucket, Key: &r.key.Name, VersionId: r.getTargetVersion()})
	if err != nil {
		return err
	}
	defer output.Body.Close()
	digest := md5.New()
	if _, err := io.Copy(digest, output.Body); err != nil {
		return err
	}
	r.ObservedID, r.Digest, r.ETag = parseID(output.Metadata[idField]), fmt.Sprintf("%x", digest.Sum(nil)), unquoteETag(output.ETag)
	return nil
}

func (r *request) putTag(ctx context.Context) error {
	tagging := &types.Tagging{TagSet: []types.Tag{{Key: new(idField), Value: new(r.formatID())}}}
	_, err := r.client.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{Bucket: &r.key.Bucket, Key: &r.key.Name, Tagging: tagging})
	return err
}

func (r *request) getTag(ctx context.Context) error {
	output, err := r.client.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: &r.key.Bucket, Key: &r.key.Name})
	if err == nil && len(output.TagSet) == 1 {
		r.ObservedID = parseID(aws.ToString(output.TagSet[0].Value))
	}
	return err
}
