package object

import (
	"testing"

	"ringstore/internal/base/checksum"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/testing/testutil"
)

func TestRepeatedCompleteNeedsSamePartNumbers(t *testing.T) {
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
