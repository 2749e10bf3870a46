package object

import (
	"io"
	"testing"
	"time"

	"ringstore/internal/base/checksum"
	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/testing/testutil"
)

// timedRequest is a request whose work always takes the longest time that is no delay.
type timedRequest struct {
	registertest.Authorizer
	runtime      sched.Runtime
	arrivedAt    time.Time
	workDuration time.Duration
}

func (r *timedRequest) MeasureAge() register.RequestAge {
	age := r.runtime.Now().Sub(r.arrivedAt)
	return register.RequestAge{SinceFirstByte: age, SinceLastByte: max(age-r.workDuration, 0)}
}

func (r *timedRequest) StartWork() func(time.Duration) {
	return func(maxDuration time.Duration) { r.workDuration += maxDuration }
}

// receiveRequest returns the target of a request that arrives now.
func (f *fixture) receiveRequest() Target {
	target := f.target
	target.Authorizer = &timedRequest{runtime: f.runtime, arrivedAt: f.runtime.Now()}
	return target
}

func TestCopyOfFencedBlobIsWork(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		target, payload := f.receiveRequest(), makePayload(f.makeData(2<<20))
		payload.Reader = io.MultiReader(io.LimitReader(payload.Reader, payload.Size-1), hookReader(func() {
			write := testutil.MustSucceed(f.nodeRecords.Begin(f.key, blob.Streamed))
			testutil.MustSucceed(f.nodeRecords.RaiseFence(f.key, write.Origin))
		}), payload.Reader)
		testutil.MustSucceed(f.gateway.Put(PutInput{Target: target, Payload: payload}))
		checkEqual(t, "work_duration of the upload and its copy", target.Authorizer.(*timedRequest).workDuration, 2*500*time.Millisecond)
	})
}

// Another write arrives just before, and just after, the longest work of each operation and register.MaxReordering have ended.
func TestOnlyDelayBeyondWorkRefusesWrite(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		const margin = 15 * time.Millisecond
		data, source := f.makeData(2*workSegmentSize-1<<20), f.target
		source.Name = "source"
		testutil.MustSucceed(f.gateway.Put(PutInput{Target: source, Payload: makePayload(data)}))
		checkWorkDuration := func(expected time.Duration, write func(Target) error) {
			t.Helper()
			for _, c := range []struct {
				offset   time.Duration
				expected Code
			}{{-margin, ""}, {margin, CodeSlowDown}} {
				target := f.receiveRequest()
				f.runtime.Sleep(register.MaxReordering + expected + c.offset)
				testutil.MustSucceed(f.gateway.Delete(DeleteInput{Target: f.receiveRequest()}))
				checkCode(t, write(target), c.expected)
			}
		}
		makePut := func(size int) func(Target) error {
			return func(target Target) error {
				_, err := f.gateway.Put(PutInput{Target: target, Payload: makePayload(data[:size])})
				return err
			}
		}
		checkWorkDuration(0, makePut(maxBufferedSize))
		checkWorkDuration(500*time.Millisecond, makePut(2<<20))
		checkWorkDuration(2*maxSegmentDuration, func(target Target) error {
			_, err := f.gateway.Copy(CopyInput{Target: target, Source: CopySource{Target: source}})
			return err
		})
		checkWorkDuration(2*31*time.Millisecond, func(target Target) error {
			id := f.createUpload(checksum.None)
			_, err := f.gateway.CompleteUpload(CompleteUploadInput{Target: target, UploadID: id, Parts: []CompletedPart{f.uploadPart(id, 1, data)}})
			return err
		})
	})
}
