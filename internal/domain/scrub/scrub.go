// Package scrub reads all stored copies to find the corrupt ones, and logs those and their
// replacement. It removes no copy.
package scrub

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/removal"
	"ringstore/internal/replication/register"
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
	removals *removal.Server
	auditors ring.DeviceTable[*auditor]
}

// AddJob adds Job, for each of disks, to the jobs.Server of removals. It must be called before the disks serve requests.
func AddJob(removals *removal.Server, disks []register.Disk) *Audit {
	audit := &Audit{Environment: removals.Environment, removals: removals}
	for _, disk := range disks {
		audit.AddDisk(disk)
	}
	removals.Jobs.AddWorker(Job, nil, audit)
	return audit
}

// AddDisk adds the auditor and the quarantine of disk. It must be called before any other task reads its blobs.
func (a *Audit) AddDisk(disk register.Disk) {
	d := &device{Environment: a.Environment, Disk: &jobs.Disk{Disk: disk}, removals: a.removals}
	a.removals.Jobs.AddWorker(Job, d.Disk, newQuarantine(d))
	a.auditors.SetValue(d.ID, newAuditor(d))
}

// RemoveDisk removes the auditor of a device. jobs.Server.RemoveWorkers removes its quarantine.
func (a *Audit) RemoveDisk(id ring.DeviceID) { a.auditors.RemoveValue(id) }

// IsDue implements jobs.Worker.
func (a *Audit) IsDue(m *catalog.Map) bool {
	return slices.ContainsFunc(a.auditors.ListValues(), func(disk *auditor) bool { return disk.isDue(m) })
}

// RunStep implements jobs.Worker.
func (a *Audit) RunStep(m *catalog.Map) (int, error) {
	var totalCost atomic.Int64
	auditors := a.auditors.ListValues()
	errs := make([]error, len(auditors))
	sched.ForEach(a.Runtime, len(auditors), len(auditors), func(index int) {
		if disk := auditors[index]; disk.isDue(m) {
			cost, err := disk.runStep(m)
			totalCost.Add(int64(cost))
			errs[index] = err
		}
	})
	return int(totalCost.Load()), cmp.Or(errs...)
}

// DescribeDisk returns the cluster time, in Unix milliseconds, at which the last audit of a device ended, or 0.
// isOverdue means that none has ended for audit-period. It never blocks.
func (a *Audit) DescribeDisk(id ring.DeviceID) (finishedAt int64, isOverdue bool) {
	disk := a.auditors.FindValue(id)
	if disk == nil {
		return 0, false
	}
	age := a.Maps.ClusterTime().Sub(time.UnixMilli(disk.unauditedSince.Load()))
	return disk.finishedAt.Load(), age > a.Maps.Current().Settings.AuditPeriod
}
