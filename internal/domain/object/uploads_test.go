package object

import (
	"crypto/md5"
	"fmt"
	"slices"
	"testing"
	"time"

	"ringstore/internal/base/checksum"
	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func (f *fixture) createUpload(algorithm checksum.Algorithm) string {
	f.t.Helper()
	upload, err := f.gateway.CreateUpload(CreateUploadInput{
		Target: f.target, ChecksumAlgorithm: algorithm, Attributes: Attributes{Tags: []Tag{{Key: "upload"}}},
	})
	checkCode(f.t, err, "")
	return upload.UploadID
}

func (f *fixture) uploadPart(uploadID string, number int, data []byte) CompletedPart {
	f.t.Helper()
	stored, err := f.gateway.UploadPart(UploadPartInput{f.target, uploadID, number, makePayload(data), nil})
	checkCode(f.t, err, "")
	return CompletedPart{number, `"` + stored.ETag + `"`, stored.Checksum}
}

func (f *fixture) completeUpload(uploadID string, parts ...CompletedPart) (PutOutput, error) {
	return f.gateway.CompleteUpload(CompleteUploadInput{Target: f.target, UploadID: uploadID, Parts: parts})
}

func TestMultipartUpload(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		data, id := f.makeData(MinPartSize+100), f.createUpload(checksum.CRC64NVME)
		f.putObject(data[MinPartSize-7:])
		replaced := f.uploadPart(id, 2, []byte("replaced"))
		first, small := f.uploadPart(id, 2, data[:MinPartSize]), f.uploadPart(id, 5, nil)
		copied, err := f.gateway.UploadPartCopy(UploadPartCopyInput{f.target, id, MaxPartNumber, CopySource{Target: f.target}, &Range{7, 106}, nil})
		checkCode(t, err, "")
		last := CompletedPart{Number: MaxPartNumber, ETag: copied.ETag}

		listed, err := f.gateway.ListParts(f.target, id, PartPage{Marker: 2, MaxParts: 1})
		checkCode(t, err, "")
		checkEqual(t, "lists_second_part", len(listed.Parts) == 1 && listed.Parts[0].Number == 5 && listed.IsTruncated, true)

		parts := []CompletedPart{first, last}
		for _, testCase := range []struct {
			input    CompleteUploadInput
			expected Code
		}{
			{CompleteUploadInput{}, CodeMalformedXML},
			{CompleteUploadInput{Parts: []CompletedPart{last, first}}, CodeInvalidPartOrder},
			{CompleteUploadInput{Parts: []CompletedPart{replaced}}, CodeInvalidPart},
			{CompleteUploadInput{Parts: []CompletedPart{{Number: 3, ETag: first.ETag}}}, CodeInvalidPart},
			{CompleteUploadInput{Parts: []CompletedPart{{2, first.ETag, replaced.Checksum}}}, CodeInvalidPart},
			{CompleteUploadInput{Parts: []CompletedPart{first, small, last}}, CodeEntityTooSmall},
			{CompleteUploadInput{Parts: parts, Checksum: first.Checksum}, CodeBadDigest},
			{CompleteUploadInput{Parts: parts, Size: new(int64(1))}, CodeInvalidRequest},
			{CompleteUploadInput{Parts: parts, Conditions: WriteConditions{IfNoneMatch: "*"}}, CodePreconditionFailed},
			{CompleteUploadInput{Parts: parts, Checksum: computeDigests(data, checksum.CRC64NVME).Checksum, Size: new(int64(len(data)))}, ""},
			{CompleteUploadInput{Parts: parts}, ""},
			{CompleteUploadInput{Parts: parts[:1]}, CodeNoSuchUpload},
		} {
			testCase.input.Target, testCase.input.UploadID = f.target, id
			_, err := f.gateway.CompleteUpload(testCase.input)
			checkCode(t, err, testCase.expected)
		}

		output := f.checkContents(GetInput{}, data)
		firstMD5, lastMD5 := md5.Sum(data[:MinPartSize]), md5.Sum(data[MinPartSize:])
		checkEqual(t, "etag", output.ETag, fmt.Sprintf("%x-2", md5.Sum(slices.Concat(firstMD5[:], lastMD5[:]))))
		checkEqual(t, "tag_count", len(output.Tags), 1)
		f.checkContents(GetInput{Range: &Range{MinPartSize - 3, MinPartSize + 2}}, data[MinPartSize-3:MinPartSize+3])
		checkEqual(t, "part_checksum", f.checkContents(GetInput{PartNumber: 2}, data[MinPartSize:]).BodyChecksum.String(),
			copied.Checksum.String())
		_, list, err := f.gateway.HeadWithParts(GetInput{Target: f.target}, PartPage{Marker: 1, MaxParts: 1})
		checkCode(t, err, "")
		checkEqual(t, "lists_last_part", len(list.Parts) == 1 && list.Parts[0].Number == 2 && list.Parts[0].Size == 100 && !list.IsTruncated, true)
		checkCode(t, f.gateway.AbortUpload(f.target, id), CodeNoSuchUpload)
		_, err = f.gateway.UploadPart(UploadPartInput{f.target, id, 1, makePayload(nil), nil})
		checkCode(t, err, CodeNoSuchUpload)
	})
}

// Each round races two Completes, an Abort, a new upload of the part and a garbage collector.
func TestCompleteRaces(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		const roundCount = 30
		f.updateBucket(setVersioning(VersioningEnabled))
		completedCount := 0
		for range roundCount {
			id, data := f.createUpload(checksum.None), f.makeData(100)
			original := f.uploadPart(id, 1, data)
			var outputs [2]PutOutput
			var errs [4]error
			sched.ForEach(f.runtime, 5, 5, func(index int) {
				f.runtime.Sleep(f.cluster.World.DrawDuration([...]time.Duration{2, 2, 12, 2, 12}[index] * time.Millisecond))
				switch index {
				case 0, 1:
					outputs[index], errs[index] = f.completeUpload(id, original)
				case 2:
					errs[index] = f.gateway.AbortUpload(f.target, id)
				case 3:
					_, errs[index] = f.gateway.UploadPart(UploadPartInput{f.target, id, 1, makePayload([]byte("other")), nil})
				default:
					f.classifyBlobs()
				}
			})
			for _, err := range errs {
				if err != nil && GetCode(err) != CodeInvalidPart {
					checkCode(t, err, CodeNoSuchUpload)
				}
			}
			isCompleted := errs[0] == nil || errs[1] == nil
			checkEqual(t, "is_aborted", errs[2] == nil, !isCompleted)
			for index, output := range outputs {
				if errs[index] == nil {
					checkEqual(t, "version_id", output.VersionID, f.checkContents(GetInput{}, data).VersionID)
				}
			}
			if isCompleted {
				completedCount++
			}
			checkEqual(t, "version_count", len(f.listVersions()), completedCount)
			f.executeRemovals()
		}
		if completedCount == 0 || completedCount == roundCount {
			t.Fatalf("completed_count=%d of round_count=%d, expected both outcomes", completedCount, roundCount)
		}
		f.classifyBlobs()
	})
}

// uploadShortParts uploads data as parts of two bytes, and lowers the minimum part size to match.
func (f *fixture) uploadShortParts(data []byte) (uploadID string, parts []CompletedPart) {
	f.gateway.minPartSize = 2
	uploadID, parts = f.createUpload(checksum.CRC64NVME), make([]CompletedPart, len(data)/2)
	sched.ForEach(f.runtime, len(parts), 32, func(index int) { parts[index] = f.uploadPart(uploadID, index+1, data[2*index:][:2]) })
	return uploadID, parts
}

func TestCompleteOfManyPartsWithTwoNodesDown(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		data := f.makeData(2 * (register.MaxBatchSize + 10))
		id, parts := f.uploadShortParts(data)
		for _, device := range f.locateKey().Target()[:2] {
			f.cluster.Kill(ring.NodeID(device))
		}
		listed, err := f.gateway.ListParts(f.target, id, PartPage{MaxParts: MaxPartNumber})
		checkCode(t, err, "")
		checkEqual(t, "has_full_page", len(listed.Parts) == MaxPageSize && listed.IsTruncated, true)
		_, err = f.completeUpload(id, parts...)
		checkCode(t, err, "")
		checkEqual(t, "checksum", f.checkContents(GetInput{}, data).Checksum.String(), computeDigests(data, checksum.CRC64NVME).Checksum.String())
	})
}

// The gateway loses all updates after its first, as in a crash.
func TestInterruptedPartIsNeverUncounted(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		const partSize = 100
		uploadID, updateCount := f.createUpload(checksum.None), 0
		f.cluster.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			if method.Name != "register.update" {
				return 0, false
			}
			updateCount++
			return 0, updateCount > 1
		}
		_, err := f.gateway.UploadPart(UploadPartInput{
			Target: f.target, UploadID: uploadID, PartNumber: 1, Payload: makePayload(f.makeData(partSize)),
		})
		checkCode(t, err, CodeServiceUnavailable)
		f.checkUploads([]string{uploadID}, partSize)
	})
}

// cancelingAuthorizer cancels its request after one commit.
type cancelingAuthorizer struct {
	registertest.Authorizer
	checkCount int
}

func (a *cancelingAuthorizer) CheckCanceled() error {
	a.checkCount++
	if a.checkCount > 1 {
		return machine.NewError(CodeSlowDown, "the request is canceled")
	}
	return nil
}

func TestRefusalOfCountedPartHasUnknownOutcome(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		input := UploadPartInput{Target: f.target, UploadID: f.createUpload(checksum.None), PartNumber: 1, Payload: makePayload(f.makeData(1))}
		input.Authorizer = &cancelingAuthorizer{}
		_, err := f.gateway.UploadPart(input)
		checkCode(t, err, CodeServiceUnavailable)
		f.checkUploads([]string{input.UploadID}, 1)
	})
}

func TestRepeatedCompleteNeedsSamePartNumbers(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		id, payload := f.createUpload(checksum.None), makePayload(f.makeData(100))
		uploaded := testutil.MustSucceed(f.gateway.UploadPart(UploadPartInput{Target: f.target, UploadID: id, PartNumber: 3, Payload: payload}))
		completeWithPart := func(number int) error {
			parts := []CompletedPart{{Number: number, ETag: uploaded.ETag}}
			_, err := f.gateway.CompleteUpload(CompleteUploadInput{Target: f.target, UploadID: id, Parts: parts})
			return err
		}
		checkCode(t, completeWithPart(3), "")
		checkCode(t, completeWithPart(3), "")
		checkCode(t, completeWithPart(4), CodeNoSuchUpload)
	})
}

func TestRepeatedCompleteNeedsWriteRule(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		id, payload := f.createUpload(checksum.None), makePayload(f.makeData(100))
		uploaded := testutil.MustSucceed(f.gateway.UploadPart(UploadPartInput{Target: f.target, UploadID: id, PartNumber: 1, Payload: payload}))
		completeUpload := func() error {
			parts := []CompletedPart{{Number: 1, ETag: uploaded.ETag}}
			_, err := f.gateway.CompleteUpload(CompleteUploadInput{Target: f.target, UploadID: id, Parts: parts})
			return err
		}
		// The repetition cannot know whether this request has succeeded.
		checkCode(t, completeUpload(), "")
		f.killHolders(2)
		f.cluster.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			return 0, method.Name == "blob.put"
		}
		checkCode(t, completeUpload(), CodeServiceUnavailable)
		f.cluster.Network.Intercept = nil
		checkCode(t, completeUpload(), "")
		f.checkLiveCopies()
	})
}

func TestVersionOmitsUploadHeaders(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		headers := []Header{{Name: "content-type", Value: "video/mp4"}, {Name: UploadHeaderPrefix + "x-amz-acl", Value: "private"}}
		upload, err := f.gateway.CreateUpload(CreateUploadInput{Target: f.target, Attributes: Attributes{Headers: headers}})
		checkCode(t, err, "")
		_, err = f.completeUpload(upload.UploadID, f.uploadPart(upload.UploadID, 1, []byte("part")))
		checkCode(t, err, "")
		if actual := f.checkHead("", "").Headers; !slices.Equal(actual, headers[:1]) {
			t.Errorf("headers=%v, expected %v", actual, headers[:1])
		}
	})
}
