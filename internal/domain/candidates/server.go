// Package candidates finds the blobs, records and versions that may be removable. It removes nothing: package
// removal collects its own evidence for each candidate, so a wrong candidate costs time, never data.
package candidates

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/removal"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// JobRetirements sends the IDs of replaced blobs from their coordinator to their holders.
const JobRetirements jobs.Name = "retirements"

// Server holds the planners of one node.
type Server struct {
	removal.Dependencies
	removals *removal.Server
	devices  ring.DeviceTable[*device]
	// These queues hold what the local coordinators have retired.
	retirements, abandonments, closedUploads, retiredAnchors nameQueue
	transitions                                              transitionBacklog
}

// device holds the candidates on one disk.
type device struct {
	*Server
	*jobs.Disk
	// These queues hold the retired blobs that coordinators have named.
	garbage, urgentGarbage nameQueue
	marks                  [ring.PolicyCount]*markedPartitions
	// overdueBuckets holds those in which a waiting pass has found overdue versions. The lock of removal.JobExpiry guards it.
	overdueBuckets map[catalog.BucketID]bool
}

// NewServer adds the planners to removals. It must be called before the replicas and the disks serve requests.
func NewServer(removals *removal.Server, disks []register.Disk) *Server {
	s := &Server{Dependencies: removals.Dependencies, removals: removals}
	s.Replicas.OnRetirement = s.recordRetirement
	s.Jobs.AddWorker(JobRetirements, nil, newForwarder(s))
	removals.AddPlanner(removal.JobParts, nil, &partsPlanner{Server: s})
	removals.AddPlanner(removal.JobAnchors, nil, &retiredAnchorsPlanner{Server: s})
	removals.AddPlanner(removal.JobTransition, nil, newTransitionPlanner(s))
	for _, disk := range disks {
		s.AddDisk(disk)
	}
	removals.OnRestoredCopy = func(id ring.DeviceID, partition ring.PartitionID) {
		if d := s.devices.FindValue(id); d != nil {
			d.markPartition(partition)
		}
	}
	return s
}

// RemoveDisk forgets the candidates on a device. removal.Server.RemoveDisk removes its planners.
func (s *Server) RemoveDisk(id ring.DeviceID) { s.devices.RemoveValue(id) }

// AddDisk adds the planners of started. It must be called before that disk serves requests.
func (s *Server) AddDisk(started register.Disk) {
	disk := &jobs.Disk{Disk: started}
	d := &device{Server: s, Disk: disk, overdueBuckets: map[catalog.BucketID]bool{}}
	for policy := range d.marks {
		d.marks[policy] = newMarkedPartitions(d, ring.Policy(policy))
	}
	disk.Blobs.OnPut = d.markMisplacedCopy
	s.devices.SetValue(d.ID, d)
	s.removals.AddPlanner(removal.JobGarbage, disk, newGarbagePlanner(d))
	s.removals.AddPlanner(removal.JobSurplusReplicas, disk, d.marks[ring.Hot])
	s.removals.AddPlanner(removal.JobSurplusFragments, disk, d.marks[ring.Cold])
	s.removals.AddPlanner(removal.JobSweep, disk, newSweepPlanner(d))
	s.removals.AddPlanner(removal.JobAnchorSweep, disk, newAnchorSweepPlanner(d))
	s.removals.AddPlanner(removal.JobRecords, disk, newRecordsPlanner(d))
	s.removals.AddPlanner(removal.JobFinishedBuckets, disk, newFinishedBucketsPlanner(d))
	for _, rules := range []scanRules{cleanupRules, expiryRules, newExpiryRules, purgeRules} {
		s.removals.AddPlanner(rules.job, disk, rules.newPlanner(d))
	}
}

// Register adds the handlers of s to mux.
func (s *Server) Register(mux *rpc.Mux) {
	s.Replicas.RegisterAbandonment(mux, s.recordAbandonment)
	retirementsMethod.Handle(mux, s.handleRetirements)
}

func (d *device) markMisplacedCopy(address blob.Address) {
	placement, found := d.Maps.Current().FindPlacement(address.Partition)
	if found && removal.FindOwnFragment(placement, d.ID) != int(address.Fragment) {
		d.markCopies(address.Partition, selection{names: []blob.Name{{Owner: address.Owner, ID: address.Blob}}})
	}
}

func (s *Server) areBlobPrimariesReachable(m *catalog.Map, placement ring.Placement) bool {
	return !slices.ContainsFunc(placement.BlobPrimaries(), func(id ring.DeviceID) bool { return !s.IsReachable(m, id) })
}
