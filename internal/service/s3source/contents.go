package s3source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"ringstore/internal/base/checksum"
	"ringstore/internal/base/encryption"
	"ringstore/internal/base/sched"
	"ringstore/internal/domain/importer"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/lifecycle"
	gateway "ringstore/internal/service/s3"
)

const (
	partQueryConcurrency = 8
	// defaultPartSize applies to a large version whose own parts are unknown.
	defaultPartSize = 64 << 20
)

// etagPattern matches the MD5 of an object, or that of its parts with their number.
var etagPattern = regexp.MustCompile(`^[0-9a-f]{32}(?:-([1-9][0-9]{0,4}))?$`)

func (s *Source) formatVersionID(version object.SourceVersion) *string {
	if s.isUnversioned {
		return nil
	}
	return aws.String(string(version.ID))
}

// classifyError applies to the requests for one version. Only an S3 error code or header proves its absence, because a proxy without a
// route answers 404 or 405 too. Other errors, such as those of expired credentials, count as transient.
func (s *Source) classifyError(err error) error {
	switch status, code := getStatusCode(err), getErrorCode(err); {
	case code == "NoSuchKey", code == "NoSuchVersion", isDeleteMarkerResponse(err):
		if s.identity != "" {
			// Another cluster with a bucket of that name lacks the version too.
			if identityErr := s.checkIdentity(); identityErr != nil {
				return identityErr
			}
		}
		if isDeleteMarkerResponse(err) {
			return fmt.Errorf("%w: %w", importer.ErrDeleteMarker, err)
		}
		if deletedAt, parseErr := strconv.ParseInt(findErrorHeader(err, gateway.DeletedAtHeader), 10, 64); parseErr == nil {
			return &importer.DeletedError{Time: deletedAt}
		}
		if expiredAt, parseErr := strconv.ParseInt(findErrorHeader(err, gateway.ExpiredAtHeader), 10, 64); parseErr == nil {
			return &importer.DeletedError{Time: expiredAt, IsExpiry: true}
		}
		return fmt.Errorf("%w: %w", importer.ErrVanished, err)
	case status == http.StatusBadRequest && code == "InvalidRequest", code == "InvalidObjectState":
		return fmt.Errorf("%w: %w", importer.ErrUnreadable, err)
	}
	return err
}

// findErrorHeader returns "" unless err has a response with the header name.
func findErrorHeader(err error, name string) string {
	if failure, found := errors.AsType[*smithyhttp.ResponseError](err); found && failure.Response != nil {
		return failure.Response.Header.Get(name)
	}
	return ""
}

func isDeleteMarkerResponse(err error) bool {
	return findErrorHeader(err, "x-amz-delete-marker") == "true"
}

// getHeaders fails unless the response describes version. Not every store evaluates If-Match.
func (s *Source) getHeaders(metadata middleware.Metadata, name string, version object.SourceVersion) (http.Header, error) {
	headers := awsmiddleware.GetRawResponse(metadata).(*smithyhttp.Response).Header
	etag := strings.Trim(headers.Get("etag"), `"`)
	if etag == version.ETag {
		return headers, nil
	}
	err := fmt.Errorf("the response has etag=%.64q, and the listing has %.64q", etag, version.ETag)
	// Only a null version can be replaced. Any other such response, like a proxy's own page, is a failure.
	if etag != "" && version.ID == object.NullVersion && s.isReplaced(name, version) {
		err = fmt.Errorf("%w: %w", importer.ErrVanished, err)
	}
	return nil, err
}

// isReplaced reports whether a new listing lacks version.
func (s *Source) isReplaced(name string, version object.SourceVersion) bool {
	page, err := s.ListVersions(name, importer.Marker{})
	return err == nil && !slices.ContainsFunc(page.Entries, func(entry importer.Entry) bool {
		return entry.Name == name && entry.Version.ID == version.ID && entry.Version.ETag == version.ETag
	})
}

// headVersion describes the whole version if partNumber is nil.
func (s *Source) headVersion(name string, version object.SourceVersion, partNumber *int32) (http.Header, error) {
	output, err := s.client.HeadObject(context.Background(), &s3.HeadObjectInput{
		Bucket: s.bucket, Key: &name, VersionId: s.formatVersionID(version), PartNumber: partNumber, ChecksumMode: types.ChecksumModeEnabled,
	})
	if err != nil {
		return nil, s.classifyError(err)
	}
	return s.getHeaders(output.ResultMetadata, name, version)
}

// getRange omits the checksum unless the range is the whole version.
func (s *Source) getRange(name string, version object.SourceVersion, offset, length int64) (io.ReadCloser, http.Header, error) {
	input := &s3.GetObjectInput{Bucket: s.bucket, Key: &name, VersionId: s.formatVersionID(version)}
	var options []func(*s3.Options)
	var expectedRange string
	if length == version.Size {
		// With ChecksumMode, the SDK would compute each checksum a second time.
		options = append(options, s3.WithAPIOptions(smithyhttp.SetHeaderValue("x-amz-checksum-mode", "ENABLED")))
	} else {
		input.Range = aws.String(fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
		expectedRange = fmt.Sprintf("bytes %d-%d/%d", offset, offset+length-1, version.Size)
	}
	output, err := s.client.GetObject(context.Background(), input, options...)
	if err != nil {
		return nil, nil, s.classifyError(err)
	}
	headers, err := s.getHeaders(output.ResultMetadata, name, version)
	if actual := aws.ToString(output.ContentRange); err == nil && expectedRange != "" && actual != expectedRange {
		err = fmt.Errorf("the source returned content_range=%.64q, expected %q", actual, expectedRange)
	}
	if err != nil {
		output.Body.Close()
		return nil, nil, err
	}
	return output.Body, headers, nil
}

// ReadMetadata implements importer.Source.
func (s *Source) ReadMetadata(name string, version object.SourceVersion) (*object.SourceContents, error) {
	headers, err := s.headVersion(name, version, nil)
	if status := getStatusCode(err); status == http.StatusBadRequest || status == http.StatusNotFound || status == http.StatusMethodNotAllowed {
		// Only the response to a GET has an error code.
		var body io.ReadCloser
		if body, headers, err = s.getRange(name, version, 0, version.Size); err == nil {
			body.Close()
		}
	}
	if err != nil {
		return nil, err
	}
	return s.parseMetadata(name, version, headers)
}

// OpenVersion implements importer.Source.
func (s *Source) OpenVersion(name string, version object.SourceVersion) (*object.SourceContents, func(), error) {
	var partCount int
	if match := etagPattern.FindStringSubmatch(version.ETag); match != nil {
		partCount, _ = strconv.Atoi(match[1]) // The count is empty for an object without parts.
	}
	if partCount > 0 || version.Size > object.MaxPutSize {
		contents, err := s.openParts(name, version, partCount)
		return contents, func() {}, err
	}
	body, headers, err := s.getRange(name, version, 0, version.Size)
	if err != nil {
		return nil, nil, err
	}
	contents, err := s.parseMetadata(name, version, headers)
	if err != nil {
		body.Close()
		return nil, nil, err
	}
	if contents.Checksum.Type() == checksum.Composite {
		contents.Checksum = checksum.Value{}
	}
	contents.OpenRange = func(_, _ int64) (io.ReadCloser, error) { return body, nil }
	return contents, func() { body.Close() }, nil
}

func (s *Source) openParts(name string, version object.SourceVersion, partCount int) (*object.SourceContents, error) {
	contents, err := s.ReadMetadata(name, version)
	if err != nil {
		return nil, err
	}
	algorithms := make([]checksum.Algorithm, partCount)
	if contents.PartSizes, err = s.queryPartSizes(name, version, algorithms); err != nil {
		return nil, err
	}
	isOther := func(algorithm checksum.Algorithm) bool {
		return algorithm != checksum.None && algorithm != contents.Checksum.Algorithm
	}
	if contents.PartSizes != nil && slices.ContainsFunc(algorithms, isOther) {
		contents.PartAlgorithms = algorithms
	}
	if contents.PartSizes == nil {
		contents.IsETagOpaque, contents.PartSizes = true, splitEvenly(version.Size)
		if !contents.Checksum.Algorithm.SupportsType(checksum.FullObject) || contents.Checksum.Type() == checksum.Composite {
			contents.Checksum = checksum.Value{}
		}
	} else if algorithm := contents.Checksum.Algorithm; algorithm != checksum.None && !algorithm.SupportsType(checksum.FullObject) {
		contents.Checksum.PartCount = partCount
	}
	contents.OpenRange = func(offset, length int64) (io.ReadCloser, error) {
		if length == 0 {
			return http.NoBody, nil
		}
		body, _, err := s.getRange(name, version, offset, length)
		return body, err
	}
	return contents, nil
}

// queryPartSizes returns nil if the store does not reveal them, or if a bucket cannot hold such parts. It also fills algorithms,
// which has an element for each part.
func (s *Source) queryPartSizes(name string, version object.SourceVersion, algorithms []checksum.Algorithm) ([]int64, error) {
	partCount := len(algorithms)
	if partCount == 0 || partCount > object.MaxPartNumber {
		return nil, nil
	}
	sizes := make([]int64, partCount)
	sizes[0] = version.Size
	err := sched.TryEach(sched.System{}, partCount, partQueryConcurrency, func(index int) error {
		// Another store may not support the request, which the size of a single part does not need.
		if partCount == 1 && s.identity == "" {
			return nil
		}
		headers, err := s.headVersion(name, version, aws.Int32(int32(index+1)))
		if err == nil {
			sizes[index], err = strconv.ParseInt(headers.Get("content-length"), 10, 64)
		}
		for _, algorithm := range checksum.Algorithms {
			if headers.Get(algorithm.HeaderName()) != "" {
				algorithms[index] = algorithm
			}
		}
		return err
	})
	// After any other status, the next attempt learns whether the version or the route is gone.
	unsupported := []int{http.StatusBadRequest, http.StatusRequestedRangeNotSatisfiable, http.StatusNotImplemented}
	if slices.Contains(unsupported, getStatusCode(err)) {
		return nil, nil
	}
	var sum int64
	for _, size := range sizes {
		sum += size
	}
	if err != nil || sum != version.Size || slices.Min(sizes) < 0 || slices.Max(sizes) > object.MaxPutSize {
		return nil, err
	}
	return sizes, nil
}

func splitEvenly(size int64) []int64 {
	partSize := max(defaultPartSize, size/object.MaxPartNumber+1)
	fullCount := max(size-1, 0) / partSize
	return append(slices.Repeat([]int64{partSize}, int(fullCount)), size-fullCount*partSize)
}

func (s *Source) parseMetadata(name string, version object.SourceVersion, headers http.Header) (*object.SourceContents, error) {
	// The ETag of an object under SSE-KMS is no MD5, and some stores treat SSE-S3 alike.
	contents := &object.SourceContents{IsETagOpaque: !etagPattern.MatchString(version.ETag) || headers.Get(gateway.OpaqueETagHeader) == "true"}
	if mode := headers.Get("x-amz-server-side-encryption"); mode != "" {
		contents.IsETagOpaque = contents.IsETagOpaque || mode != string(types.ServerSideEncryptionAes256) || headers.Get("server") == "MinIO"
		contents.RequiredEncryption = s.selectRequiredEncryption(mode)
	}
	contents.HasConfirmedTags = headers.Get(gateway.ConfirmedTagsHeader) == "true"
	contents.HasConfirmedLock = headers.Get(gateway.ConfirmedLockHeader) == "true"
	// The result is 0 if the header is absent or malformed.
	ageOffset, _ := strconv.ParseUint(headers.Get(gateway.AgeOffsetHeader), 10, 32)
	contents.AgeOffset = uint32(ageOffset)
	attributes := &contents.Attributes
	attributes.Headers, attributes.StorageClass = gateway.SelectStoredHeaders(headers), lifecycle.ParseStorageClass(headers.Get("x-amz-storage-class"))
	isComplete, tagCount := headers.Get(gateway.CompleteAttributesHeader) == "true", headers.Get("x-amz-tagging-count")
	if !isComplete {
		if err := s.addOmittedLockHeaders(context.Background(), name, version, headers); err != nil {
			return nil, err
		}
	}
	var err error
	if attributes.Lock, err = parseLock(headers); err != nil {
		return nil, err
	}
	if err := parseRetentionDetails(headers, contents); err != nil {
		return nil, err
	}
	for _, algorithm := range checksum.Algorithms {
		if text := headers.Get(algorithm.HeaderName()); text != "" {
			if contents.Checksum, err = checksum.Parse(algorithm, text); err != nil {
				return nil, err
			}
		}
	}
	// A store omits the count if the requester may not read the tags.
	if tagCount != "0" && (tagCount != "" || !isComplete) {
		attributes.Tags, err = s.readTags(name, version)
	}
	return contents, err
}

// selectRequiredEncryption counts every mode other than SSE-S3 as one of a key service, such as aws:kms:dsse.
func (s *Source) selectRequiredEncryption(mode string) encryption.Mode {
	switch {
	case s.allowsWeakerEncryption:
		return encryption.ModeNone
	case mode == string(types.ServerSideEncryptionAes256):
		return encryption.ModeCluster
	}
	return encryption.ModeService
}

func parseLock(headers http.Header) (lock object.Lock, _ error) {
	switch status := headers.Get(legalHoldHeader); status {
	case "":
	case "ON":
		lock.LegalHold = object.LegalHoldOn
	case "OFF":
		lock.LegalHold = object.LegalHoldOff
	default:
		return lock, fmt.Errorf("legal_hold=%.32q is unknown", status)
	}
	switch mode := headers.Get(lockModeHeader); mode {
	case "":
		return lock, nil
	case "GOVERNANCE":
		lock.Retention.Mode = object.Governance
	case "COMPLIANCE":
		lock.Retention.Mode = object.Compliance
	default:
		return lock, fmt.Errorf("lock_mode=%.32q is unknown", mode)
	}
	until, err := time.Parse(time.RFC3339, headers.Get(retainUntilHeader))
	lock.Retention.RetainUntil = until.UnixMilli()
	return lock, err
}

// parseRetentionDetails reads the headers that ringstore adds to a retention. Any other store checks its dates against its Date.
func parseRetentionDetails(headers http.Header, contents *object.SourceContents) (err error) {
	if text := headers.Get(gateway.GovernanceUntilHeader); text != "" {
		if contents.Attributes.Lock.GovernanceUntil, err = strconv.ParseInt(text, 10, 64); err != nil {
			return err
		}
	}
	if text := headers.Get(gateway.LockTimeHeader); text != "" {
		unixMilliseconds, err := strconv.ParseInt(text, 10, 64)
		contents.LockTime = time.UnixMilli(unixMilliseconds)
		return err
	}
	// The time is zero if the header is absent or malformed.
	contents.LockTime, _ = http.ParseTime(headers.Get("date"))
	return nil
}

// readTags returns them in order of key, because some stores vary their order.
func (s *Source) readTags(name string, version object.SourceVersion) (tags []object.Tag, _ error) {
	output, err := s.client.GetObjectTagging(context.Background(), &s3.GetObjectTaggingInput{
		Bucket: s.bucket, Key: &name, VersionId: s.formatVersionID(version),
	}, expectDocument("Tagging"))
	if isAbsence(err) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("read the tags: %w", s.classifyError(err))
	}
	for _, tag := range output.TagSet {
		tags = append(tags, object.Tag{Key: aws.ToString(tag.Key), Value: aws.ToString(tag.Value)})
	}
	slices.SortFunc(tags, func(a, b object.Tag) int { return cmp.Compare(a.Key, b.Key) })
	return tags, nil
}
