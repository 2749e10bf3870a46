// Package scrub reads all stored copies to find the corrupt ones, and remembers those until repair has replaced
// them. It removes no copy.
package scrub

import (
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

// AddJob adds Job, for each disk of removals, to its jobs.Server. It must be called before the disks serve requests.
func AddJob(removals *removal.Server) {
	for _, disk := range removals.Disks {
		d := &device{Environment: removals.Environment, Disk: &jobs.Disk{Disk: disk}, removals: removals}
		removals.Jobs.AddWorker(Job, d.Disk, newQuarantine(d))
		removals.Jobs.AddWorker(Job, d.Disk, newAuditor(d))
	}
}
