package object

import (
	"bytes"
	"io"
	"slices"
	"strconv"
	"strings"
	"testing"

	"ringstore/internal/base/checksum"
	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/domain/object/machine"
)

func (f *fixture) checkUploads(expected []string, partByteCount int) {
	f.t.Helper()
	uploads, err := f.gateway.ListUploads(f.target)
	checkCode(f.t, err, "")
	hasID := func(upload UploadInfo, id string) bool { return upload.UploadID == id }
	checkEqual(f.t, "lists_uploads", slices.EqualFunc(uploads, expected, hasID), true)
	usage := new(f.readValue()).SumHiddenUsage()
	checkEqual(f.t, "usage", [...]int64{usage.UploadCount, usage.PartByteCount}, [...]int64{int64(len(expected)), int64(partByteCount)})
}

func TestManyOpenUploadsOfOneKey(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		const uploadCount, partSize = 600, 3
		ids, parts := make([]string, uploadCount), make([]CompletedPart, uploadCount)
		for index := range ids {
			ids[index] = f.createUpload(checksum.None)
		}
		sched.ForEach(f.runtime, uploadCount, 8, func(index int) { parts[index] = f.uploadPart(ids[index], 1, f.makeData(partSize)) })
		f.checkUploads(ids, uploadCount*partSize)
		checkEqual(t, "referenced_count", f.classifyBlobs()[Referenced], uploadCount+len(f.readValue().UploadPages))
		checkEqual(t, "removal_kind_count", len(f.executeRemovals()), 0)

		for _, index := range []int{0, uploadCount / 2, uploadCount - 1} {
			for range 2 {
				_, err := f.completeUpload(ids[index], parts[index])
				checkCode(t, err, "")
			}
			checkEqual(t, "tag_count", len(f.checkHead("", "").Tags), 1)
			checkCode(t, f.gateway.AbortUpload(f.target, ids[index]), CodeNoSuchUpload)
		}
		checkCode(t, f.gateway.AbortUpload(f.target, ids[1]), "")
		_, err := f.completeUpload(ids[1], parts[1])
		checkCode(t, err, CodeNoSuchUpload)
		f.checkUploads(slices.Concat(ids[2:uploadCount/2], ids[uploadCount/2+1:uploadCount-1]), (uploadCount-4)*partSize)
		checkEqual(t, "referenced_count", f.classifyBlobs()[Referenced], uploadCount-4+2+len(f.readValue().UploadPages))

		f.deleteVersion("")
		f.updateBucket(setRule(lifecycle.Rule{AbortUploadDays: 1}))
		f.runtime.Sleep(2 * lifecycleDay)
		checkEqual(t, "expired_count", f.executeRemovals()[ExpireUpload], uploadCount-4)
		checkEqual(t, "is_live", f.readRecord().IsLive(), false)
	})
}

func TestConcurrentUploadsLoseNoPartWhileTheySpill(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		const uploadCount = 64
		f.updateBucket(setVersioning(VersioningEnabled))
		f.gateway.minPartSize = 1
		sched.ForEach(f.runtime, uploadCount, 16, func(index int) {
			attributes := Attributes{Headers: []Header{{Name: strconv.Itoa(index), Value: strings.Repeat("a", 4000)}}}
			upload, err := f.gateway.CreateUpload(CreateUploadInput{Target: f.target, Attributes: attributes})
			checkCode(t, err, "")
			data := f.makeData(4)
			parts := []CompletedPart{f.uploadPart(upload.UploadID, 1, data[:2]), f.uploadPart(upload.UploadID, 2, data[2:])}
			if index%2 == 0 {
				output, err := f.completeUpload(upload.UploadID, parts...)
				checkCode(t, err, "")
				checkEqual(t, "header", f.checkContents(GetInput{VersionID: output.VersionID}, data).Headers[0], attributes.Headers[0])
			}
		})
		usage := new(f.readValue()).SumHiddenUsage()
		checkEqual(t, "usage", [...]int64{usage.UploadCount, usage.PartByteCount}, [...]int64{uploadCount / 2, 4 * uploadCount / 2})
	})
}

func TestPutBesideUploadsWithLargestAttributes(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		f.updateBucket(setVersioning(VersioningEnabled))
		f.gateway.streamingThreshold = 1
		var ids []string
		for range 8 {
			upload, err := f.gateway.CreateUpload(CreateUploadInput{Target: f.target, Attributes: makeLargestAttributes()})
			checkCode(t, err, "")
			ids = append(ids, upload.UploadID)
			_, err = f.gateway.Put(PutInput{Target: f.target, Payload: makePayload([]byte("streamed")), Attributes: makeLargestAttributes()})
			checkCode(t, err, "")
		}
		f.checkUploads(ids, 0)
	})
}

func TestUnreadableUploadPageClosesNoUpload(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		h, err := f.node.openKey(f.key)
		checkCode(t, err, "")
		value := machine.Value{UploadPages: []machine.UploadPageRef{{Page: machine.PageRef{Blob: makePut(1).Version.Blob, VersionCount: 1}}}}
		_, _, err = h.findUpload(&value, catalog.UploadID{1})
		checkCode(t, err, CodeServiceUnavailable)
		_, err = h.readAllUploads(&value)
		checkCode(t, err, CodeServiceUnavailable)
	})
}

// callbackReader calls its function when it is read, and is empty.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

func TestPartThatEndsAfterItsUploadIsRefused(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		for _, size := range []int{0, 10, maxBufferedSize + 1} {
			for _, isCompleted := range []bool{false, true} {
				id := f.createUpload(checksum.None)
				first, data := f.uploadPart(id, 1, []byte("first")), f.makeData(size)
				closeUpload := func() {
					if isCompleted {
						_, err := f.completeUpload(id, first)
						checkCode(t, err, "")
					} else {
						checkCode(t, f.gateway.AbortUpload(f.target, id), "")
					}
				}
				reader := io.MultiReader(bytes.NewReader(data[:size/2]), callbackReader(closeUpload), bytes.NewReader(data[size/2:]))
				payload := Payload{Reader: reader, Size: int64(size)}
				_, err := f.gateway.UploadPart(UploadPartInput{Target: f.target, UploadID: id, PartNumber: 2, Payload: payload})
				checkCode(t, err, CodeNoSuchUpload)
				checkEqual(t, "cleared_part_count", f.executeRemovals()[ClearPart], 1)
			}
		}
	})
}
