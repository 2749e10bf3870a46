// Package scrub reads all stored copies to find the corrupt ones, and remembers those until repair has replaced
// them. It removes no copy.
package scrub

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/removal"
)

// Job runs the audit and the quarantine.
const Job jobs.Name = "audit"

// device is one disk under audit.
type device struct {
	catalog.Environment
	*jobs.Disk
	// removals holds the log in which quarantines are recorded.
	removals *removal.Server
}

// Audit runs the auditors of all disks of a node at the same time.
type Audit struct {
	catalog.Environment
	auditors []*auditor
}

// AddJob adds Job, for each disk of removals, to its jobs.Server. It must be called before the disks serve requests.
func AddJob(removals *removal.Server) *Audit {
	audit := &Audit{Environment: removals.Environment}
	for _, disk := range removals.Disks {
		d := &device{Environment: removals.Environment, Disk: &jobs.Disk{Disk: disk}, removals: removals}
		removals.Jobs.AddWorker(Job, d.Disk, newQuarantine(d))
		audit.auditors = append(audit.auditors, newAuditor(d))
	}
	removals.Jobs.AddWorker(Job, nil, audit)
	return audit
}

// IsDue implements jobs.Worker.
func (a *Audit) IsDue(m *catalog.Map) bool {
	return slices.ContainsFunc(a.auditors, func(disk *auditor) bool { return disk.isDue(m) })
}

// RunStep implements jobs.Worker.
func (a *Audit) RunStep(m *catalog.Map) (int, error) {
	var totalCost atomic.Int64
	errs := make([]error, len(a.auditors))
	sched.ForEach(a.Runtime, len(a.auditors), len(a.auditors), func(index int) {
		if disk := a.auditors[index]; disk.isDue(m) {
			cost, err := disk.runStep(m)
			totalCost.Add(int64(cost))
			errs[index] = err
		}
	})
	return int(totalCost.Load()), cmp.Or(errs...)
}

// DescribeDisk returns the cluster time, in Unix milliseconds, at which the last audit of the disk at index ended, or 0.
// isOverdue means that none has ended for audit-period. It never blocks.
func (a *Audit) DescribeDisk(index int) (finishedAt int64, isOverdue bool) {
	disk := a.auditors[index]
	age := a.Maps.ClusterTime().Sub(time.UnixMilli(disk.unauditedSince.Load()))
	return disk.finishedAt.Load(), age > a.Maps.Current().Settings.AuditPeriod
}
