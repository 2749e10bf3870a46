package object

import (
	"testing"
	"time"

	"ringstore/internal/base/checksum"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// measuredRequest counts the actual duration of each work, up to maxWorkDuration.
type measuredRequest struct {
	timedRequest
	maxWorkDuration time.Duration
}

func (r *measuredRequest) StartWork() func(time.Duration) {
	startedAt := r.runtime.Now()
	return func(time.Duration) { r.workDuration += min(r.runtime.Now().Sub(startedAt), r.maxWorkDuration) }
}

// The parts are tiny, and the request has the limit of work for parts of MinPartSize. With versioning, an overtaken write fails at once.
func TestCompletionOfManyPartsSucceedsOnBusyKey(t *testing.T) {
	t.Parallel()
	const partCount, messageDelay, surveyDelay = 2000, 10 * time.Millisecond, 800 * time.Millisecond
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.updateBucket(setVersioning(VersioningEnabled))
		f.gateway.LowerSizeLimits(1, maxBufferedSize)
		id := f.createUpload(checksum.None)
		var parts []CompletedPart
		for number := 1; number <= partCount; number++ {
			parts = append(parts, f.uploadPart(id, number, []byte{1}))
		}
		f.cluster.Network.Intercept = func(from, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			switch {
			case from.Role != rpc.RoleGateway:
				return 0, false
			case method.Name == "blob.inventory":
				return surveyDelay, false
			}
			return messageDelay, false
		}
		isCompleted := false
		f.runtime.Go(func() {
			for !isCompleted {
				_, err := f.gateway.Delete(DeleteInput{Target: f.receiveRequest()})
				checkCode(t, err, "")
			}
		})
		request := &measuredRequest{
			timedRequest:    timedRequest{runtime: f.runtime, arrivedAt: f.runtime.Now()},
			maxWorkDuration: register.ComputeMaxCheckDuration([]blob.Ref{{Size: partCount * MinPartSize}}),
		}
		target := f.target
		target.Authorizer = request
		_, err := f.gateway.CompleteUpload(CompleteUploadInput{Target: target, UploadID: id, Parts: parts})
		isCompleted = true
		checkCode(t, err, "")
		f.runtime.Sleep(time.Second)
	})
}
