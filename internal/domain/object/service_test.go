package object

import (
	"bytes"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"ringstore/internal/base/checksum"
	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/transport/rpc"
)

func TestPutGetDelete(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		attributes := Attributes{Headers: []Header{{Name: "content-type", Value: "video/mp4"}}, Tags: []Tag{{Key: "a", Value: "b"}}}
		for _, size := range []int{0, 1, 4096, 64<<10 + 1, machine.MaxSmallBlobSize + 1, maxBufferedSize, maxBufferedSize + 1, 9<<20 + 3} {
			for _, declaredSize := range []int64{int64(size), UnknownSize} {
				data := f.makeData(size)
				payload := makePayload(data)
				payload.Size, payload.Checksum = declaredSize, computeDigests(data, checksum.CRC64NVME).Checksum
				put, err := f.gateway.Put(PutInput{Target: f.target, Payload: payload, Attributes: attributes})
				checkCode(t, err, "")
				checkEqual(t, "etag", put.ETag, fmt.Sprintf("%x", md5.Sum(data)))
				output := f.checkContents(GetInput{}, data)
				checkEqual(t, "last_modified", output.LastModified, put.LastModified)
				checkEqual(t, "checksum", output.BodyChecksum.String(), payload.Checksum.String())
				checkEqual(t, "has_attributes", slices.Equal(output.Headers, attributes.Headers) && slices.Equal(output.Tags, attributes.Tags), true)
				if size > 1 {
					output = f.checkContents(GetInput{Range: &Range{1, -1}}, data[1:])
					checkEqual(t, "range_checksum_algorithm", output.BodyChecksum.Algorithm, checksum.None)
				}
			}
		}
		for range 2 {
			checkEqual(t, "delete_output", f.deleteVersion(""), DeleteOutput{})
			f.checkHead("", CodeNoSuchKey)
		}
	})
}

func TestRefusedPutHasNoEffect(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		f.putObject([]byte("original"))
		for _, size := range []int{100, maxBufferedSize + 100} {
			for _, testCase := range []struct {
				change   func(*PutInput)
				expected Code
			}{
				{func(input *PutInput) { input.Payload.Size++ }, CodeIncompleteBody},
				{func(input *PutInput) { input.Payload.Size-- }, CodeIncompleteBody},
				{func(input *PutInput) { input.Payload.Size = MaxPutSize + 1 }, CodeEntityTooLarge},
				{func(input *PutInput) { input.Payload.MD5 = make([]byte, md5.Size) }, CodeBadDigest},
				{func(input *PutInput) { input.Payload.Checksum = computeDigests(nil, checksum.SHA256).Checksum }, CodeBadDigest},
				{func(input *PutInput) {
					input.Payload.Checksum.Algorithm = checksum.CRC32
					input.Payload.GetTrailerDigest = func() ([]byte, error) { return make([]byte, 4), nil }
				}, CodeBadDigest},
				{func(input *PutInput) { input.Conditions.IfNoneMatch = "*" }, CodePreconditionFailed},
				{func(input *PutInput) { input.Attributes.Lock.LegalHold = LegalHoldOn }, CodeInvalidRequest},
				{func(input *PutInput) { input.Attributes.Tags = []Tag{{Key: "a"}, {Key: "a"}} }, CodeInvalidTag},
				{func(input *PutInput) {
					input.Attributes.Headers = []Header{{Name: "x-amz-meta-a", Value: strings.Repeat("a", 2048)}}
				}, CodeMetadataTooLarge},
				{func(input *PutInput) { input.Name = strings.Repeat("a", 1025) }, CodeKeyTooLong},
				{func(input *PutInput) { input.Name += "\xff" }, CodeInvalidArgument},
			} {
				input := PutInput{Target: f.target, Payload: makePayload(f.makeData(size))}
				testCase.change(&input)
				_, err := f.gateway.Put(input)
				checkCode(t, err, testCase.expected)
			}
			errSignature, payload := errors.New("signature mismatch"), makePayload(f.makeData(size))
			payload.Reader = io.MultiReader(payload.Reader, iotest.ErrReader(errSignature))
			_, err := f.gateway.Put(PutInput{Target: f.target, Payload: payload})
			checkEqual(t, "error", err, errSignature)
		}
		f.checkContents(GetInput{}, []byte("original"))
	})
}

func TestRangesAndReadConditions(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		put := f.putObject([]byte("0123456789"))
		f.checkContents(GetInput{Range: &Range{2, 4}}, []byte("234"))
		f.checkContents(GetInput{Range: &Range{8, 99}}, []byte("89"))
		f.checkContents(GetInput{Range: &Range{-1, 3}}, []byte("789"))
		f.checkContents(GetInput{Range: &Range{-1, 99}}, []byte("0123456789"))
		earlier := put.LastModified.Add(-time.Second)
		for _, testCase := range []struct {
			input         GetInput
			expected      Code
			isNotModified bool
		}{
			{GetInput{Range: &Range{10, -1}}, CodeInvalidRange, false},
			{GetInput{Range: &Range{-1, 0}}, CodeInvalidRange, false},
			{GetInput{PartNumber: 2}, CodeInvalidPartNumber, false},
			{GetInput{VersionID: "malformed"}, CodeInvalidArgument, false},
			{GetInput{Conditions: ReadConditions{IfMatch: "other"}}, CodePreconditionFailed, false},
			{GetInput{Conditions: ReadConditions{IfUnmodifiedSince: earlier}}, CodePreconditionFailed, false},
			{GetInput{Conditions: ReadConditions{IfMatch: put.ETag, IfUnmodifiedSince: earlier}}, "", false},
			{GetInput{Conditions: ReadConditions{IfNoneMatch: `W/"` + put.ETag + `"`}}, "", true},
			{GetInput{Conditions: ReadConditions{IfModifiedSince: put.LastModified}}, "", true},
			{GetInput{Conditions: ReadConditions{IfNoneMatch: "other", IfModifiedSince: put.LastModified}}, "", false},
		} {
			testCase.input.Target = f.target
			output, err := f.gateway.Head(testCase.input)
			checkCode(t, err, testCase.expected)
			checkEqual(t, "is_not_modified", output.IsNotModified, testCase.isNotModified)
		}
	})
}

func TestCachedBlobIsNeverStale(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		for range 3 {
			data := f.makeData(4096)
			_, err := f.node.Put(PutInput{Target: f.target, Payload: makePayload(data)})
			checkCode(t, err, "")
			for readIndex := range 3 {
				f.checkContents(GetInput{}, data)
				cached := f.gateway.smallBlobs.findBlob(f.key)
				checkEqual(t, "is_cached", cached != nil && bytes.Equal(cached.data, data), readIndex > 0)
			}
		}
		_, err := f.node.Delete(DeleteInput{Target: f.target})
		checkCode(t, err, "")
		_, err = f.gateway.Get(GetInput{Target: f.target})
		checkCode(t, err, CodeNoSuchKey)
	})
}

func TestBlobCacheIsBounded(t *testing.T) {
	t.Parallel()
	var blobs blobCache
	data := make([]byte, machine.MaxSmallBlobSize)
	for index := range 400 {
		key := catalog.MakeObjectKey(1, strconv.Itoa(index/2))
		checkEqual(t, "is_cached", blobs.findBlob(key) != nil, false)
		blobs.recordMiss(key, [16]byte{1, byte(index / 2)}, data)
	}
	size := 0
	for index := range 200 {
		if cached := blobs.findBlob(catalog.MakeObjectKey(1, strconv.Itoa(index))); cached != nil {
			size += len(cached.data)
		}
	}
	if size > blobs.entries.Size() || blobs.entries.Size() > blobCacheCapacity || size < blobCacheCapacity/2 {
		t.Errorf("size=%d accounted_size=%d capacity=%d", size, blobs.entries.Size(), blobCacheCapacity)
	}
}

func TestConditionalPutLosesNoIncrement(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		const incrementCount = 24
		f.putObject(nil)
		sched.ForEach(f.runtime, incrementCount, 6, func(int) {
			for {
				current := f.checkHead("", "")
				payload := makePayload(make([]byte, current.Size+1))
				if _, err := f.gateway.Put(PutInput{
					Target: f.target, Payload: payload, Conditions: WriteConditions{IfMatch: current.ETag},
				}); GetCode(err) != CodePreconditionFailed {
					checkCode(t, err, "")
					return
				}
			}
		})
		f.checkContents(GetInput{}, make([]byte, incrementCount))
	})
}

func TestCopy(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		source := CopySource{Target: Target{Bucket: f.otherBucket, Name: "source", Authorizer: f.target.Authorizer}}
		headers, tags := []Header{{Name: "x-amz-meta-a", Value: "b"}}, []Tag{{Key: "new"}}
		for _, size := range []int{0, 100, copyChunkSize + 100} {
			data := f.makeData(size)
			put, err := f.gateway.Put(PutInput{Target: source.Target, Payload: makePayload(data), Attributes: Attributes{Headers: headers}})
			checkCode(t, err, "")
			copied, err := f.gateway.Copy(CopyInput{Target: f.target, Source: source, ReplacesTags: true, Attributes: Attributes{Tags: tags}})
			checkCode(t, err, "")
			checkEqual(t, "etag", copied.ETag, put.ETag)
			output := f.checkContents(GetInput{}, data)
			checkEqual(t, "has_attributes", slices.Equal(output.Headers, headers) && slices.Equal(output.Tags, tags), true)
		}
		source.Conditions.IfNoneMatch = "*"
		_, err := f.gateway.Copy(CopyInput{Target: f.target, Source: source})
		checkCode(t, err, CodePreconditionFailed)

		f.putObject([]byte("self"))
		previous := f.listReferences().Blobs[0].ID
		_, err = f.gateway.Copy(CopyInput{Target: f.target, Source: CopySource{Target: f.target}})
		checkCode(t, err, CodeInvalidRequest)
		_, err = f.gateway.Copy(CopyInput{Target: f.target, Source: CopySource{Target: f.target}, ReplacesHeaders: true})
		checkCode(t, err, "")
		f.checkContents(GetInput{}, []byte("self"))
		checkEqual(t, "shares_blob", bytes.Equal(f.listReferences().Blobs[0].ID[:], previous[:]), false)
	})
}

func TestIsBucketEmpty(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		checkEmptiness := func(expected bool) {
			t.Helper()
			f.updateBucket(setState(catalog.BucketDeleting))
			isEmpty, err := f.gateway.IsBucketEmpty(f.target.Bucket, f.gateway.maps.Current().Revision)
			checkCode(t, err, "")
			checkEqual(t, "is_empty", isEmpty, expected)
			f.updateBucket(setState(catalog.BucketActive))
		}
		f.updateBucket(setVersioning(VersioningEnabled))
		f.uploadPart(f.createUpload(checksum.None), 1, []byte("part"))
		checkEmptiness(true)
		put := f.putObject(nil)
		checkEmptiness(false)
		marker := f.deleteVersion("")
		f.deleteVersion(put.VersionID)
		checkEmptiness(false)
		f.deleteVersion(marker.VersionID)
		checkEmptiness(true)
	})
}

func TestSmallColdGetReadsNoFragment(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.ColdBucket, func(f *fixture) {
		const size = 32 << 10
		holder := f.cluster.Node(ring.NodeID(f.locateKey().Current[0])).Disk.Blobs
		holder.EnablePlainCopies(100 * size)
		readCount := 0
		f.cluster.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			if method.Name == "blob.read" {
				readCount++
			}
			return 0, false
		}
		for range 64 {
			data := f.makeData(size)
			f.putObject(data)
			f.checkContents(GetInput{}, data)
		}
		_, err := f.gateway.Copy(CopyInput{Target: f.target, Source: CopySource{Target: f.target}, ReplacesHeaders: true})
		checkEqual(t, "copy_error", err, nil)
		checkEqual(t, "read_count", readCount, 0)
		checkEqual(t, "holds_only_current_version", holder.PlainCopyStatistics().Size/size, 1)
	})
}

// changingAuthorizer runs change before its first decision, which follows the start of the request.
type changingAuthorizer struct{ change func() }

func (a *changingAuthorizer) Authorize(m *catalog.Map) (catalog.Access, error) {
	if change := a.change; change != nil {
		a.change = nil
		change()
	}
	return catalog.Access{Tenant: 1, Revision: m.Revision}, nil
}

func TestAnswerFollowsRefreshedConfiguration(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		setDuringNextRequest := func(name string, document []byte) {
			f.target.Authorizer = &changingAuthorizer{func() {
				f.updateBucket(func(bucket *catalog.Bucket) { bucket.Configurations[name] = document })
			}}
		}
		setDuringNextRequest(LifecycleDocument, machine.Encode(&lifecycle.Configuration{Rules: []lifecycle.Rule{{IsEnabled: true, ExpirationDays: 1}}}))
		if f.putObject([]byte("content")).Expiration == nil {
			t.Error("the PUT has no expiration, expected that of the new rule")
		}
		setDuringNextRequest(VersioningDocument, machine.Encode(VersioningEnabled))
		if id := f.checkHead("", "").VersionID; id != "null" {
			t.Errorf("version_id=%q, expected null", id)
		}
		setDuringNextRequest(LockDocument, EncodeInitialLock())
		if _, err := f.gateway.readLock(f.target, ""); err != nil {
			t.Errorf("error=%v, expected the empty lock", err)
		}
	})
}
