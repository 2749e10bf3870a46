package object

import (
	"bytes"
	"cmp"
	"log/slog"
	"slices"

	"ringstore/internal/base/checksum"
	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object/machine"
)

// importedPartConcurrency is the number of parts of one version that an import transfers at a time.
const importedPartConcurrency = 4

// putParts transfers a version through a multipart upload, which a later attempt continues.
func (k *KeyImport) putParts(put *machine.PutCommand, listed SourceVersion, contents *SourceContents) error {
	h := &k.request
	upload, err := k.openUpload(&put.Version, contents)
	if err != nil {
		return err
	}
	parts, err := k.transferParts(upload, contents)
	if err != nil {
		return err
	}
	algorithm, checksumType := contents.selectChecksum()
	completed, err := makeMultipartVersion(upload.ID, parts, algorithm, checksumType)
	if err == nil {
		err = verifyParts(&completed, listed, contents)
	}
	if err == nil {
		version := &put.Version
		version.Size, version.MD5, version.Checksum = completed.Size, completed.MD5, completed.Checksum
		version.PartCount, version.Upload = completed.PartCount, completed.Upload
		version.Attributes.Envelope, version.Attributes.StorageClass = upload.Attributes.Envelope, upload.Attributes.StorageClass
		if completed.FormatETag() == listed.ETag {
			version.Attributes.Source.ETag = ""
		}
		_, err = h.commitManifest(put, &machine.OpenUpload{Attributes: version.Attributes}, parts)
	}
	if code := GetCode(err); code != "" && code != CodeImportStale && code.HTTPStatus() < 500 {
		k.abortUpload(upload.ID)
	}
	return err
}

func (c *SourceContents) selectChecksum() (checksum.Algorithm, checksum.Type) {
	return cmp.Or(c.Checksum.Algorithm, DefaultChecksumAlgorithm), cmp.Or(c.Checksum.Type(), checksum.FullObject)
}

// abortUpload leaves the upload to a later import or to the tenant if it fails.
func (k *KeyImport) abortUpload(id catalog.UploadID) {
	if err := k.request.abortUpload(id); err != nil {
		slog.Debug("abort the upload of an import", "key", k.request.key, "error", err)
	}
}

// openUpload returns the upload of an earlier attempt at version, or a new one.
func (k *KeyImport) openUpload(version *machine.Descriptor, contents *SourceContents) (*machine.OpenUpload, error) {
	h := &k.request
	value, err := h.readValue()
	if err != nil {
		return nil, err
	}
	uploads, err := h.readAllUploads(&value)
	if err != nil {
		return nil, err
	}
	// The upload has no lock, because its retention may have ended. Its identity always has an ID.
	upload := &machine.OpenUpload{Attributes: Attributes{StorageClass: version.Attributes.StorageClass, Source: new(*version.Attributes.Source)}}
	upload.Attributes.Source.ID = version.FormatID()
	algorithm, checksumType := contents.selectChecksum()
	if err := checkChecksumType(algorithm, checksumType); err != nil {
		return nil, err
	}
	// Each part of an upload without an algorithm keeps its own, and also gets the CRCs from which a full-object checksum follows.
	if contents.PartAlgorithms == nil || checksumType != checksum.FullObject {
		upload.ChecksumAlgorithm, upload.ChecksumType = algorithm, checksumType
	}
	index := slices.IndexFunc(uploads, func(open machine.OpenUpload) bool {
		return open.Attributes.Source != nil && *open.Attributes.Source == *upload.Attributes.Source &&
			open.ChecksumAlgorithm == upload.ChecksumAlgorithm && open.ChecksumType == upload.ChecksumType && k.hasCurrentEncryption(&open)
	})
	if index >= 0 {
		return &uploads[index], nil
	}
	if _, upload.Attributes.Envelope, err = h.generateDataKey(h.bucket.Tenant, h.encryption); err != nil {
		return nil, err
	}
	return upload, h.createUpload(upload)
}

// AbortStaleUploads aborts the uploads that imports had left open at OpenImport. It follows the last PutVersion.
func (k *KeyImport) AbortStaleUploads() {
	for _, upload := range k.value.Uploads {
		if upload.Attributes.Source != nil {
			k.abortUpload(upload.ID)
		}
	}
}

// transferParts returns all parts of upload, after it has stored the missing ones.
func (k *KeyImport) transferParts(upload *machine.OpenUpload, contents *SourceContents) ([]machine.Part, error) {
	h, sizes := &k.request, contents.PartSizes
	parts, offsets := make([]machine.Part, len(sizes)), make([]int64, len(sizes)+1)
	for index, size := range sizes {
		offsets[index+1] = offsets[index] + size
	}
	err := h.scanParts(upload.ID, upload.ID, 0, func(_ catalog.UploadID, stored *machine.Part) bool {
		if index := stored.Number - 1; index < len(sizes) && stored.Blob.ContentSize() == sizes[index] {
			parts[index] = *stored
		}
		return true
	})
	if err != nil {
		return nil, err
	}
	return parts, sched.TryEach(h.runtime, len(sizes), importedPartConcurrency, func(index int) error {
		if parts[index].Number != 0 {
			return nil
		}
		body, err := contents.OpenRange(offsets[index], sizes[index])
		if err != nil {
			return err
		}
		defer body.Close()
		payload := Payload{Reader: body, Size: sizes[index]}
		if upload.ChecksumAlgorithm == checksum.None {
			payload.Checksum.Algorithm = contents.PartAlgorithms[index]
		}
		stored, err := new(*h).putPart(upload, index+1, payload)
		if err == nil {
			parts[index] = *stored
		}
		return err
	})
}

func verifyParts(completed *machine.Descriptor, listed SourceVersion, contents *SourceContents) error {
	switch expected := contents.Checksum; {
	case completed.Size != listed.Size:
		return machine.NewError(CodeBadDigest, "the parts have size=%d, expected %d", completed.Size, listed.Size)
	case !contents.IsETagOpaque && completed.FormatETag() != listed.ETag:
		return machine.NewError(CodeBadDigest, "the parts have etag=%s, expected %s", completed.FormatETag(), listed.ETag)
	case expected.Algorithm != checksum.None && !bytes.Equal(completed.Checksum.Digest, expected.Digest):
		return machine.NewError(CodeBadDigest, "the parts have the %v checksum=%v, expected %v", expected.Algorithm, completed.Checksum, expected)
	}
	return nil
}
