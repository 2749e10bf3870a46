package object

import (
	"bytes"
	"crypto/md5"
	"errors"
	"fmt"
	"slices"
	"testing"

	"ringstore/internal/base/checksum"
	"ringstore/internal/base/encryption"
	"ringstore/internal/base/encryption/encryptiontest"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/domain/object/machine"
)

func (f *fixture) enableEncryption() *encryptiontest.Keyring {
	keyring := &encryptiontest.Keyring{Secret: "secret"}
	f.gateway.SetKeyring(keyring)
	return keyring
}

func (f *fixture) checkGetCode(expected Code) {
	f.t.Helper()
	_, err := f.gateway.Get(GetInput{Target: f.target})
	checkCode(f.t, err, expected)
}

// readStoredParts returns the blobs of the current version as a node without keys reads them.
func (f *fixture) readStoredParts() (stored [][]byte) {
	f.t.Helper()
	h, version, err := f.node.openVersion(Target{Bucket: f.target.Bucket, Name: f.target.Name}, "")
	checkCode(f.t, err, "")
	parts, err := h.readVersionParts(version)
	checkCode(f.t, err, "")
	for index := range parts {
		data, err := h.blobs.ReadAll(f.key, parts[index].Blob, nil)
		checkCode(f.t, err, "")
		stored = append(stored, data)
	}
	return stored
}

// checkEncryptedContents reads often enough to fill the caches and then use them.
func (f *fixture) checkEncryptedContents(data []byte) {
	f.t.Helper()
	for range 3 {
		checkEqual(f.t, "size", f.checkContents(GetInput{}, data).Size, int64(len(data)))
	}
	if len(data) == 0 {
		return
	}
	for range 3 {
		first := int64(f.runtime.Uint64() % uint64(len(data)))
		last := first + int64(f.runtime.Uint64()%uint64(int64(len(data))-first))
		f.checkContents(GetInput{Range: &Range{first, last}}, data[first:last+1])
	}
	stored := slices.Concat(f.readStoredParts()...)
	checkEqual(f.t, "stores_plaintext", bytes.Contains(stored, data[:16]) || bytes.Contains(stored, data[len(data)-16:]), false)
}

func TestEncryptedVersionsRoundTrip(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		keyring := f.enableEncryption()
		for _, size := range []int{0, 100, encryption.ChunkSize, encryption.ChunkSize + 1, machine.MaxSmallBlobSize + 1, 8 << 20, 8<<20 + 1} {
			for _, customerKey := range []*encryption.Key{nil, {1}} {
				data := f.makeData(size)
				f.target.Encryption.CustomerKey = customerKey
				input := PutInput{Target: f.target, Payload: makePayload(data)}
				if customerKey != nil {
					input.Payload.Size = UnknownSize
				}
				output, err := f.gateway.Put(input)
				checkCode(t, err, "")
				checkEqual(t, "is_etag_md5", output.ETag == fmt.Sprintf("%x", md5.Sum(data)), customerKey == nil)
				keyring.Generation++
				f.checkEncryptedContents(data)
			}
		}
	})
}

func TestEveryEncryptedPartHasItsOwnKey(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		const partSize = 100_001
		f.gateway.LowerSizeLimits(partSize, maxBufferedSize)
		f.target.Encryption.CustomerKey = &encryption.Key{1}
		upload, err := f.gateway.CreateUpload(CreateUploadInput{Target: f.target})
		checkCode(t, err, "")
		uploadPart := func(key *encryption.Key, number int, data []byte, expected Code) CompletedPart {
			input := UploadPartInput{Target: f.target, UploadID: upload.UploadID, PartNumber: number, Payload: makePayload(data)}
			input.Encryption.CustomerKey = key
			part, err := f.gateway.UploadPart(input)
			checkCode(t, err, expected)
			return CompletedPart{Number: number, ETag: part.ETag}
		}
		data, key := f.makeData(partSize), f.target.Encryption.CustomerKey
		uploadPart(nil, 1, data, CodeInvalidRequest)
		uploadPart(&encryption.Key{2}, 1, data, CodeInvalidRequest)
		parts := []CompletedPart{uploadPart(key, 1, data[1:], ""), uploadPart(key, 2, data, ""), uploadPart(key, 3, nil, "")}
		checkEqual(t, "part_byte_count", f.readValue().Uploads[0].PartByteCount, int64(2*partSize-1))
		completion := CompleteUploadInput{Target: f.target, UploadID: upload.UploadID, Parts: parts}
		_, err = f.gateway.CompleteUpload(completion)
		checkCode(t, err, CodeEntityTooSmall)
		parts[0] = uploadPart(key, 1, data, "")
		completion.Encryption.CustomerKey = &encryption.Key{2}
		_, err = f.gateway.CompleteUpload(completion)
		checkCode(t, err, CodeInvalidRequest)
		completion.Encryption.CustomerKey = nil
		_, err = f.gateway.CompleteUpload(completion)
		checkCode(t, err, "")
		f.checkEncryptedContents(slices.Concat(data, data))
		f.checkContents(GetInput{PartNumber: 2}, data)
		stored := f.readStoredParts()
		checkEqual(t, "are_ciphertexts_equal", bytes.Equal(stored[0], stored[1]), false)
	})
}

func TestUploadWithChecksumRequiresCustomerKey(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		key := &encryption.Key{1}
		f.target.Encryption.CustomerKey = key
		upload, err := f.gateway.CreateUpload(CreateUploadInput{Target: f.target, ChecksumAlgorithm: checksum.CRC32})
		checkCode(t, err, "")
		part, err := f.gateway.UploadPart(UploadPartInput{Target: f.target, UploadID: upload.UploadID, PartNumber: 1, Payload: makePayload(f.makeData(9))})
		checkCode(t, err, "")
		completion := CompleteUploadInput{Target: f.target, UploadID: upload.UploadID, Parts: []CompletedPart{{Number: 1, ETag: part.ETag}}}
		listAndComplete := func(key *encryption.Key, expectedListCode, expectedCompletionCode Code) {
			completion.Encryption.CustomerKey = key
			_, err := f.gateway.ListParts(completion.Target, upload.UploadID, PartPage{MaxParts: 1})
			checkCode(t, err, expectedListCode)
			_, err = f.gateway.CompleteUpload(completion)
			checkCode(t, err, expectedCompletionCode)
		}
		listAndComplete(nil, CodeInvalidRequest, CodeInvalidRequest)
		listAndComplete(&encryption.Key{2}, CodeInvalidRequest, CodeInvalidRequest)
		listAndComplete(key, "", "")
		listAndComplete(&encryption.Key{2}, CodeNoSuchUpload, CodeInvalidRequest)
		listAndComplete(key, CodeNoSuchUpload, "")
	})
}

func TestCopyOntoItselfChangesTheEncryption(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		data := f.makeData(copyChunkSize + 100)
		f.putObject(data)
		f.enableEncryption()
		f.checkContents(GetInput{}, data)
		for _, next := range []Encryption{{IsRequired: true}, {CustomerKey: &encryption.Key{1}}, {CustomerKey: &encryption.Key{2}}, {}} {
			source := CopySource{Target: f.target}
			f.target.Encryption = next
			_, err := f.gateway.Copy(CopyInput{Target: f.target, Source: source})
			checkCode(t, err, "")
			f.checkEncryptedContents(data)
		}
	})
}

func TestMissingOrWrongKeyFailsAndChangesNothing(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		keyring, data := f.enableEncryption(), f.makeData(100)
		checkPutCode := func(request Encryption, expected Code) {
			input := PutInput{Target: f.target, Payload: makePayload([]byte("other"))}
			input.Encryption = request
			_, err := f.gateway.Put(input)
			checkCode(t, err, expected)
		}
		f.putObject(data)
		keyring.Secret = "other"
		f.checkGetCode(CodeServiceUnavailable)
		keyring.Err = errors.New("unavailable")
		f.checkGetCode(CodeServiceUnavailable)
		f.checkHead("", "")
		checkPutCode(Encryption{}, CodeSlowDown)
		keyring.Err = encryption.ErrNoKeys
		f.checkGetCode(CodeServiceUnavailable)
		checkPutCode(Encryption{IsRequired: true}, CodeNotImplemented)
		f.gateway.SetKeyring(nil)
		f.checkGetCode(CodeServiceUnavailable)
		f.enableEncryption()
		f.checkContents(GetInput{}, data)

		f.target.Encryption.CustomerKey = &encryption.Key{1}
		f.checkGetCode(CodeInvalidRequest)
		f.putObject(data)
		f.checkEncryptedContents(data)
		f.target.Encryption.CustomerKey = &encryption.Key{2}
		f.checkGetCode(CodeAccessDenied)
		f.target.Encryption.CustomerKey = nil
		f.checkGetCode(CodeInvalidRequest)
	})
}
