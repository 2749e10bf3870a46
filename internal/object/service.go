// Package object implements S3's object operations as updates of records and immutable blobs.
package object

import (
	"io"

	"ringstore/internal/catalog"
)

// Service runs object operations at a gateway. It is safe for concurrent use.
type Service struct{}

// Body is the selected bytes of one version.
type Body struct{}

var errPending = newError(CodeInternalError, "not implemented")

// WriteTo writes the bytes once. An error after the first byte must abort the response.
func (b *Body) WriteTo(io.Writer) (int64, error) { return 0, errPending }

// Bytes returns all bytes if they are in memory (always, up to 1 MiB). They are valid until Close.
func (b *Body) Bytes() ([]byte, bool) { return nil, false }

// Close releases the buffers.
func (b *Body) Close() {}

// GetConfiguration returns the decoded documents of bucket from a cache.
func (s *Service) GetConfiguration(bucket *catalog.Bucket) (*Configuration, error) {
	return DecodeConfiguration(bucket)
}

// Put stores a new version.
func (s *Service) Put(input PutInput) (PutOutput, error) { return PutOutput{}, errPending }

// Get returns a version with its Body.
func (s *Service) Get(input GetInput) (GetOutput, error) { return GetOutput{}, errPending }

// Head is Get without a Body. Its Info also answers GetObjectTagging and GetObjectAttributes.
func (s *Service) Head(input GetInput) (GetOutput, error) { return GetOutput{}, errPending }

// HeadWithParts is Head with one page of the parts of a multipart version, for GetObjectAttributes.
func (s *Service) HeadWithParts(input GetInput, selection PartPage) (GetOutput, PartList, error) {
	return GetOutput{}, PartList{}, errPending
}

// Delete removes a version or adds a delete marker. A missing key or version is a success.
func (s *Service) Delete(input DeleteInput) (DeleteOutput, error) { return DeleteOutput{}, errPending }

// Copy stores the bytes of the source as a new version.
func (s *Service) Copy(input CopyInput) (CopyOutput, error) { return CopyOutput{}, errPending }

// CreateUpload opens a multipart upload.
func (s *Service) CreateUpload(input CreateUploadInput) (UploadInfo, error) {
	return UploadInfo{}, errPending
}

// UploadPart stores one part.
func (s *Service) UploadPart(input UploadPartInput) (PartInfo, error) { return PartInfo{}, errPending }

// UploadPartCopy stores a range of the source as one part.
func (s *Service) UploadPartCopy(input UploadPartCopyInput) (UploadPartCopyOutput, error) {
	return UploadPartCopyOutput{}, errPending
}

// CompleteUpload closes an upload and adds its version.
func (s *Service) CompleteUpload(input CompleteUploadInput) (PutOutput, error) {
	return PutOutput{}, errPending
}

// AbortUpload closes an upload.
func (s *Service) AbortUpload(target Target, uploadID string) error { return errPending }

// ListParts returns one page of the parts of an open upload.
func (s *Service) ListParts(target Target, uploadID string, selection PartPage) (ListPartsOutput, error) {
	return ListPartsOutput{}, errPending
}

// PutTags replaces the tags of a version and returns its ID. Empty tags is DeleteObjectTagging.
func (s *Service) PutTags(target Target, versionID VersionID, tags []Tag) (VersionID, error) {
	return "", errPending
}

// GetRetention returns the retention of a version.
func (s *Service) GetRetention(target Target, versionID VersionID) (Retention, error) {
	return Retention{}, errPending
}

// PutRetention replaces the retention of a version.
func (s *Service) PutRetention(target Target, versionID VersionID, retention Retention, bypassGovernance bool) error {
	return errPending
}

// GetLegalHold reports whether a version is under legal hold.
func (s *Service) GetLegalHold(target Target, versionID VersionID) (bool, error) {
	return false, errPending
}

// PutLegalHold sets or clears the legal hold of a version.
func (s *Service) PutLegalHold(target Target, versionID VersionID, isOn bool) error {
	return errPending
}

// ListVersions returns at most maxCount versions of one key that are older than marker, or from the
// newest on if marker is "".
func (s *Service) ListVersions(target Target, marker VersionID, maxCount int) (VersionList, error) {
	return VersionList{}, errPending
}

// IsBucketEmpty reports whether bucket has no version or delete marker. revision is that of the
// change to catalog.BucketDeleting.
func (s *Service) IsBucketEmpty(bucket catalog.BucketID, revision catalog.Revision) (bool, error) {
	return false, errPending
}

// maxBufferedSize is the limit of a body that is held in memory.
const maxBufferedSize = 1 << 20
