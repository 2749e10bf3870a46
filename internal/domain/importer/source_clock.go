package importer

import (
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/domain/object"
)

const (
	// maxClockSampleAge is the time for which the transfers of a node share a clockSample.
	maxClockSampleAge = time.Second
	// These samples cover a whole second, so one of them closely follows the tick of a clock that states only seconds.
	tickSampleInterval = 50 * time.Millisecond
	tickSampleCount    = 22
)

var errWrittenAfterDeletion = &object.Error{
	Code: object.CodeImportConflict, Message: "a client has deleted the object here, and the source may have written it later",
}

// clockSample relates the clock of a source to that of this cluster.
type clockSample struct {
	// source was read between before and the reference time after.
	before, source object.ClockReading
	after          int64
	sentAt         time.Time
}

// sourceClock caches the latest clockSample of a Source.
type sourceClock struct {
	// lock guards sample, also during its request.
	lock   *sched.Semaphore
	sample clockSample
}

// sampleClock returns a sample whose request was sent at most maxAge before the call.
func (w *worker) sampleClock(maxAge time.Duration) (clockSample, error) {
	runtime, clock := w.environment.Runtime, w.source.clock
	oldest := runtime.Now().Add(-maxAge)
	clock.lock.Acquire(1, time.Time{})
	defer clock.lock.Release(1)
	if !clock.sample.sentAt.Before(oldest) {
		return clock.sample, nil
	}
	if err := w.checkActive(); err != nil {
		return clockSample{}, err
	}
	sample := clockSample{sentAt: runtime.Now(), before: w.Objects.ReadClock()}
	var err error
	if sample.source, err = w.source.ReadClock(); err == nil {
		sample.after = w.environment.Maps.ReferenceTime().UnixMilli()
		clock.sample = sample
	}
	return sample, err
}

// adjustAge keeps a late clock of the source from shortening the age of pending, which is version.
func (w *worker) adjustAge(pending *object.PendingVersion, version object.SourceVersion) error {
	if !w.Objects.NeedsAgeOffset(version) {
		return nil
	}
	sample, err := w.sampleClock(maxClockSampleAge)
	if err == nil {
		pending.SetAgeOffset(sample.before, sample.source)
	}
	return err
}

// findLatestWriteTime returns the latest reference time at which the source can have written version.
func (s clockSample) findLatestWriteTime(version object.SourceVersion) int64 {
	modifiedAt := version.ModifiedAt
	if s.source.IsTruncated && modifiedAt%1000 == 0 {
		modifiedAt += 999
	}
	return s.after - (s.source.VersionTime - modifiedAt)
}

// checkWrittenBefore fails unless the source has written version before the reference time deletedAt. It compares the age of
// the version by the source's clock with that of the DELETE by this cluster's, so the offset between the two has no effect.
func (w *worker) checkWrittenBefore(version object.SourceVersion, deletedAt int64) error {
	for maxAge, sampleCount := maxClockSampleAge, 1; ; maxAge, sampleCount = tickSampleInterval/2, sampleCount+1 {
		sample, err := w.sampleClock(maxAge)
		if err != nil {
			return err
		}
		lead := time.Duration(sample.findLatestWriteTime(version)-deletedAt) * time.Millisecond
		// Another sample can lower the bound only by the error of this one.
		maxError := time.Duration(sample.after-sample.before.ReferenceTime) * time.Millisecond
		if sample.source.IsTruncated {
			maxError += time.Second
		}
		switch {
		case lead <= 0:
			return nil
		case lead > maxError || sampleCount > tickSampleCount:
			return errWrittenAfterDeletion
		}
		w.environment.Runtime.Sleep(tickSampleInterval)
	}
}

// confirmNullDeletion returns refusal, the object.CodeImportDeleted of version, unless the DELETE may have preceded the source's write.
func (t *keyTransfer) confirmNullDeletion(version object.SourceVersion, refusal error) error {
	if err := t.openKey(); err != nil {
		return err
	}
	if deletedAt := t.key.FindNullDeletionTime(version); deletedAt != 0 {
		if err := t.checkWrittenBefore(version, deletedAt); err != nil {
			return err
		}
	}
	return refusal
}
