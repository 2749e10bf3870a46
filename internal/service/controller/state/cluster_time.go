package state

import (
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/transport/rpc"
)

// maxUnrecordedSlew is the slew that accumulates before the catalog records it. So a slew costs one revision in
// 50 s, and shortens a retention or grace period by less than this.
const maxUnrecordedSlew = 5 * time.Second

func (t *transaction) advanceClusterTime(tick *Tick) {
	t.persistent.ClusterTime = max(t.persistent.ClusterTime, tick.ClusterTime)
	t.persistent.UnrecordedSlew = max(t.persistent.UnrecordedSlew+tick.Slew, 0)
	if t.persistent.UnrecordedSlew >= maxUnrecordedSlew {
		t.recordTimeGap(0)
	}
}

func (t *transaction) stepClusterTime(step time.Duration) error {
	if step < 0 {
		return rpc.Errorf(rpc.CodeInvalid, "step=%v is negative: cluster time never decreases", step)
	}
	size := max(0, min(step.Milliseconds(), t.command.ReferenceTime-t.persistent.ClusterTime))
	t.persistent.ClusterTime += size
	t.recordTimeGap(size)
	return nil
}

// recordTimeGap takes the last stepSize milliseconds of cluster time, and the unrecorded slew, out of every
// retention and grace period. Its revision also answers the held polls, whose replies carry the new time.
func (t *transaction) recordTimeGap(stepSize int64) {
	delta, size := t.editCatalog(), stepSize+t.persistent.UnrecordedSlew.Milliseconds()
	if size == 0 {
		return
	}
	gap := catalog.TimeGap{Start: t.persistent.ClusterTime - size, End: t.persistent.ClusterTime}
	delta.TimeGaps, t.persistent.UnrecordedSlew = t.current.TimeGaps.WithGap(gap), 0
	if t.current.ClusterVersion >= rpc.ClusterVersion3 {
		t.persistent.SkippedTime += size
	}
	for bucket := range t.current.AllBucketsByName() {
		if extended := extendPurgeGrace(bucket, gap); extended != nil {
			t.putBucket(extended)
		}
	}
}

// extendPurgeGrace returns a copy of bucket whose grace period excludes gap, or nil if none was running.
func extendPurgeGrace(bucket *catalog.Bucket, gap catalog.TimeGap) *catalog.Bucket {
	if bucket.State != catalog.BucketPurging || bucket.PurgeAfter <= max(gap.Start, bucket.StateSince) {
		return nil
	}
	extended := *bucket
	extended.PurgeAfter += gap.End - gap.Start
	return &extended
}

// hasElapsed reports whether duration has passed since the cluster time start. From rpc.ClusterVersion3, time gaps do not count.
func (e *membershipEditor) hasElapsed(start int64, duration time.Duration) bool {
	elapsed := e.clusterTime - start
	if e.ClusterVersion >= rpc.ClusterVersion3 {
		elapsed = max(elapsed-e.TimeGaps.SumSince(time.UnixMilli(start)).Milliseconds(), 0)
	}
	return elapsed >= duration.Milliseconds()
}
