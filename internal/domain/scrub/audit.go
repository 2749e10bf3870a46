package scrub

import (
	"cmp"
	"log/slog"
	"sync/atomic"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/replication/blob"
)

const (
	// auditCopyCost is the number of bytes that stands for the seek to one copy.
	auditCopyCost = 16 << 10
	// auditStepCost ends a step of the audit.
	auditStepCost = 8 << 20
	// The time between two audits is a second for each auditBytesPerIdleSecond, within these bounds.
	auditBytesPerIdleSecond = 1 << 20
	minAuditRetryDelayCount = 120
	maxAuditInterval        = 7 * 24 * time.Hour
	indexBytesPerSecond     = 16 << 20
)

// auditor reads every copy of a device, and then its index.
type auditor struct {
	*device
	progress         jobs.Progress
	iterator         jobs.CopyIterator
	passCost         int
	isVerifyingIndex atomic.Bool
}

// indexVerifier is implemented by *storage.Device.
type indexVerifier interface {
	VerifyIndex(throttle func(byteCount int) bool) error
}

func newAuditor(d *device) jobs.Worker {
	a := &auditor{device: d, progress: d.LoadProgress(Job)}
	a.progress.DueAt = max(a.progress.DueAt, d.Maps.ClusterTime().Add(4*jobs.GetRetryDelay(d.Maps.Current())).UnixMilli())
	return a
}

func (a *auditor) IsDue(*catalog.Map) bool {
	return a.Maps.ClusterTime().UnixMilli() >= a.progress.DueAt
}

func (a *auditor) RunStep(m *catalog.Map) (cost int, firstErr error) {
	if len(a.iterator.Partitions) == 0 {
		partitions, err := a.Blobs.ListPartitions()
		if err != nil {
			return 0, err
		}
		a.iterator.Partitions, a.passCost = jobs.RotatePartitions(partitions, a.progress.Partition), 0
	}
	for len(a.iterator.Partitions) > 0 && cost < auditStepCost {
		partition, copies, err := a.iterator.ReadPage(a.Disk)
		for _, info := range copies {
			cost += jobs.RecordCost
			if info.Header.TrashedAt == 0 {
				// The device passes a corrupt copy to the quarantine. Any other failure takes it offline.
				_ = a.Blobs.AuditCopy(blob.Address{Partition: partition, Owner: info.Owner, CopyID: info.Header.CopyID()})
				cost += auditCopyCost + int(info.StoredSize)
			}
		}
		a.progress.Partition, firstErr = partition, cmp.Or(firstErr, err)
	}
	a.passCost += cost
	if len(a.iterator.Partitions) == 0 {
		interval := max(minAuditRetryDelayCount*jobs.GetRetryDelay(m), time.Duration(a.passCost/auditBytesPerIdleSecond)*time.Second)
		a.progress = jobs.Progress{DueAt: a.Maps.ClusterTime().Add(min(interval, maxAuditInterval)).UnixMilli()}
		a.startIndexVerification()
	}
	a.SaveProgress(Job, a.progress)
	return cost, firstErr
}

func (a *auditor) startIndexVerification() {
	verifier, isSupported := a.Store.(indexVerifier)
	if !isSupported || a.isVerifyingIndex.Swap(true) {
		return
	}
	a.Runtime.Go(func() {
		defer a.isVerifyingIndex.Store(false)
		err := verifier.VerifyIndex(func(byteCount int) bool {
			a.Runtime.Sleep(time.Duration(byteCount) * (time.Second / indexBytesPerSecond))
			return true
		})
		if err != nil {
			slog.Error("the index failed verification", "device", a.ID, "error", err)
		}
	})
}
