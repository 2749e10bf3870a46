package object

import (
	"testing"
	"time"

	"ringstore/internal/base/checksum"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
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

func TestRepeatedCompleteNeedsWriteRule(t *testing.T) {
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
