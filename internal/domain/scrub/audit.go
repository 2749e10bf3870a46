package scrub

import (
	"cmp"
	"log/slog"
	"sync/atomic"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/replication/blob"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

const (
	// auditCopyCost is the number of bytes that stands for the seek to one copy.
	auditCopyCost = 16 << 10
	// A step of one device ends after auditStepCost or auditStepDuration.
	auditStepCost     = 32 << 20
	auditStepDuration = time.Second
	// pacedPeriodShare is the part of audit-period in which a pass plans to read its device. The rest absorbs outages.
	pacedPeriodShare = 0.75
	// A device that the period would read more slowly has its first unpacedCost read at once, and then minCostPerSecond.
	unpacedCost      = 64 << 20
	minCostPerSecond = 256 << 10
	// The time between two passes is idleRetryDelayCount retry delays, and at most 1/idlePeriodDivisor of audit-period.
	idleRetryDelayCount = 120
	idlePeriodDivisor   = 16
	indexBytesPerSecond = 16 << 20
)

// auditor reads every copy of a device in the order of storage.AuditReader, and then its index.
type auditor struct {
	*device
	progress jobs.Progress
	// page holds the unread copies of the page at progress.Cursor.
	page storage.AuditPage
	// hasReadAllPages means that only the index remains. saveAt limits the rate of the saves.
	hasReadAllPages bool
	saveAt          time.Time
	// indexState is that of the current pass, which ends only after the verification of the index.
	indexState atomic.Int32
	// finishedAt and unauditedSince publish the progress to Status. Both are cluster times in Unix milliseconds.
	finishedAt, unauditedSince atomic.Int64
}

// The values of auditor.indexState.
const (
	indexUnverified = iota
	indexVerifying
	indexVerified
)

// indexVerifier is implemented by *storage.Device.
type indexVerifier interface {
	VerifyIndex(throttle func(byteCount int) bool) error
}

func newAuditor(d *device) *auditor {
	a, now := &auditor{device: d, progress: d.LoadProgress(Job)}, d.Maps.ClusterTime()
	if a.progress.UnauditedSince == 0 {
		a.progress = jobs.Progress{UnauditedSince: now.UnixMilli()}
		a.SaveProgress(Job, a.progress)
	}
	a.progress.DueAt = max(a.progress.DueAt, now.Add(4*jobs.GetRetryDelay(d.Maps.Current())).UnixMilli())
	a.publishProgress()
	return a
}

func (a *auditor) publishProgress() {
	a.finishedAt.Store(a.progress.FinishedAt)
	a.unauditedSince.Store(a.progress.UnauditedSince)
}

// isDue reports whether the pass is behind its schedule. After an outage it therefore catches up as fast as the disk allows.
func (a *auditor) isDue(m *catalog.Map) bool {
	now, status := a.Maps.ClusterTime(), a.Store.Status()
	if now.UnixMilli() < a.progress.DueAt || status.IsOffline || a.indexState.Load() == indexVerifying {
		return false
	}
	elapsed := now.Sub(time.UnixMilli(a.progress.StartedAt)).Seconds()
	share := elapsed / (pacedPeriodShare * m.Settings.AuditPeriod.Seconds())
	return a.progress.StartedAt == 0 || share >= 1 || float64(a.progress.ReadSize) < share*float64(status.UsedBytes) ||
		float64(a.progress.Cost) < unpacedCost+elapsed*minCostPerSecond
}

func (a *auditor) runStep(m *catalog.Map) (cost int, _ error) {
	// A pass that begins late has the schedule of one that began on time.
	latestStart := a.progress.UnauditedSince + (m.Settings.AuditPeriod / idlePeriodDivisor).Milliseconds()
	a.progress.StartedAt = cmp.Or(a.progress.StartedAt, min(a.Maps.ClusterTime().UnixMilli(), latestStart))
	verifier := a.Blobs.NewPassVerifier()
	defer verifier.Close()
	a.page.IsPrefetched = false
	for deadline := a.Runtime.Now().Add(auditStepDuration); a.continuesStep(m, cost, deadline); {
		var err error
		copyCost := jobs.RecordCost
		switch {
		case len(a.page.Blobs) > 0:
			copyCost, err = a.auditNextCopy(verifier)
		case !a.hasReadAllPages:
			err = a.readPage(verifier)
		case a.startIndexVerification():
			return cost, nil
		default:
			a.finishPass(m)
			return cost, nil
		}
		if err != nil {
			a.progress.DueAt = a.Maps.ClusterTime().Add(jobs.GetRetryDelay(m)).UnixMilli()
			return cost, err
		}
		cost += copyCost
	}
	return cost, nil
}

// continuesStep completes a prefetched page, for which the next step would need a seek per copy. It then ignores the schedule,
// because the next page is adjacent on the disk.
func (a *auditor) continuesStep(m *catalog.Map, cost int, deadline time.Time) bool {
	if a.page.IsPrefetched && len(a.page.Blobs) > 0 {
		return true
	}
	return cost < auditStepCost && a.Runtime.Now().Before(deadline) && (a.page.IsPrefetched || a.isDue(m))
}

func (a *auditor) readPage(verifier *blob.PassVerifier) error {
	page, err := verifier.ReadPage(a.progress.Cursor)
	if err == nil {
		a.page = page
		a.skipCopies(0)
	}
	return err
}

// skipCopies advances to the next page after the last copy.
func (a *auditor) skipCopies(copyCount int) {
	a.page.Blobs = a.page.Blobs[copyCount:]
	if len(a.page.Blobs) > 0 {
		return
	}
	a.page.Blobs, a.progress.Cursor, a.hasReadAllPages = nil, a.page.NextCursor, a.page.NextCursor == nil
	if !a.hasReadAllPages && a.Runtime.Now().After(a.saveAt) {
		a.saveAt = a.Runtime.Now().Add(auditStepDuration)
		a.SaveProgress(Job, a.progress)
	}
}

// auditNextCopy returns the cost of the copy. After an error, such as a lack of file descriptors, it is still unread,
// unless its header has an unknown format.
func (a *auditor) auditNextCopy(verifier *blob.PassVerifier) (int, error) {
	cost, listed := jobs.RecordCost, &a.page.Blobs[0]
	address, isTrashed, err := blob.DecodeAuditedBlob(listed)
	if err != nil {
		a.progress.HasSkipped = true
		a.skipCopies(1)
		return 0, err
	}
	if !isTrashed {
		// The device quarantines a corrupt copy.
		if err := verifier.VerifyCopy(address); err != nil && rpc.GetCode(err) != rpc.CodeCorrupt && rpc.GetCode(err) != rpc.CodeNotFound {
			return 0, err
		}
		cost += listed.Size
		if !a.page.IsPrefetched {
			cost += auditCopyCost
		}
	}
	a.progress.ReadSize, a.progress.Cost = a.progress.ReadSize+int64(listed.Size), a.progress.Cost+int64(cost)
	a.skipCopies(1)
	return cost, nil
}

// finishPass counts only a pass that has skipped no copy as an audit.
func (a *auditor) finishPass(m *catalog.Map) {
	now, finished := a.Maps.ClusterTime(), a.progress
	if !finished.HasSkipped {
		finished.FinishedAt, finished.UnauditedSince = now.UnixMilli(), now.UnixMilli()
	}
	idleTime := min(idleRetryDelayCount*jobs.GetRetryDelay(m), m.Settings.AuditPeriod/idlePeriodDivisor)
	a.progress = jobs.Progress{DueAt: now.Add(idleTime).UnixMilli(), FinishedAt: finished.FinishedAt, UnauditedSince: finished.UnauditedSince}
	a.hasReadAllPages = false
	a.SaveProgress(Job, a.progress)
	a.publishProgress()
	a.indexState.Store(indexUnverified)
}

// startIndexVerification returns false if the pass needs no further one.
func (a *auditor) startIndexVerification() bool {
	verifier, isSupported := a.Store.(indexVerifier)
	if !isSupported || !a.indexState.CompareAndSwap(indexUnverified, indexVerifying) {
		return false
	}
	a.Runtime.Go(func() {
		err := verifier.VerifyIndex(func(byteCount int) bool {
			a.Runtime.Sleep(time.Duration(byteCount) * (time.Second / indexBytesPerSecond))
			return true
		})
		if err == nil {
			a.indexState.Store(indexVerified)
			return
		}
		slog.Error("the index failed verification", "device", a.ID, "error", err)
		a.Runtime.Sleep(jobs.GetRetryDelay(a.Maps.Current()))
		a.indexState.Store(indexUnverified)
	})
	return true
}
