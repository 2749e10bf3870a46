package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/register"
	"ringstore/internal/storage"
)

// evidenceRetryInterval is the time after which a failed pass is repeated, and a disk that was added gets its first.
const evidenceRetryInterval = time.Second

var enabledVersioningDocument = machine.Encode(object.VersioningEnabled)

func readEvidence(disk register.Disk) ([]catalog.BucketEvidence, error) {
	stored, err := (&jobs.Disk{Disk: disk}).ListEvidence()
	if err != nil {
		return nil, fmt.Errorf("read the evidence of the buckets: %w", err)
	}
	return stored, nil
}

// listEvidence returns what m proves.
func listEvidence(m *catalog.Map) (listed []catalog.BucketEvidence) {
	for bucket := range m.AllBuckets() {
		documents := bucket.Configurations
		if bytes.Equal(documents[catalog.VersioningDocument], enabledVersioningDocument) || documents[catalog.LockDocument] != nil {
			listed = append(listed, catalog.BucketEvidence{Bucket: bucket.ID})
		}
		if bucket.Import != nil && !bucket.Import.IsOpen() && !bucket.IsFinished() {
			listed = append(listed, bucket.DescribeImport())
		}
	}
	// The devices that have reported the evidence of dropped buckets may be replaced before the next restore.
	for _, versioning := range m.DroppedVersionings {
		if m.IsBucketDropped(versioning.Bucket) {
			listed = append(listed, catalog.BucketEvidence{Bucket: versioning.Bucket})
		}
	}
	for _, id := range m.FinishedDroppedBuckets {
		if m.IsDroppedBucketFinished(id) {
			listed = append(listed, catalog.BucketEvidence{Bucket: id, IsFinished: true})
		}
	}
	return listed
}

// reportEvidence returns once the controllers' catalog reflects stored. It makes no call unless a restore has lost some of that.
func (s *DiskSet) reportEvidence(controller *controlapi.Client, stored []catalog.BucketEvidence) error {
	m, isListed := s.environment.Maps.Current(), map[catalog.BucketEvidence]bool{}
	var missing []catalog.BucketEvidence
	for _, evidence := range stored {
		if evidence.IsMissingFromMap(m) && !isListed[evidence] {
			missing, isListed[evidence] = append(missing, evidence), true
			slog.Warn("a disk proves a change that the catalog lacks", "bucket_id", evidence.Bucket, "ends_import", evidence.ImportID != 0,
				"ends_bucket", evidence.IsFinished)
		}
	}
	for batch := range slices.Chunk(missing, controlapi.MaxEvidenceCount) {
		report := &controlapi.EvidenceReport{Evidence: batch, VersioningDocument: enabledVersioningDocument}
		if err := controller.Report(controlapi.Report{Evidence: report}); err != nil {
			return fmt.Errorf("report the evidence of the buckets: %w", err)
		}
	}
	return nil
}

// storeEvidence adds current to disk, deletes what is obsolete, and returns what disk held.
func (s *DiskSet) storeEvidence(current []catalog.BucketEvidence, disk register.Disk) ([]catalog.BucketEvidence, error) {
	stored, err := readEvidence(disk)
	if err != nil {
		return nil, err
	}
	batch, isStored := &storage.Batch{UsesReserve: true}, map[catalog.BucketEvidence]bool{}
	// An earlier Map may precede a deletion that stored reflects.
	m := s.environment.Maps.Current()
	for _, evidence := range stored {
		isStored[evidence] = true
		if evidence.IsObsolete(m) {
			batch.Delete(jobs.MakeEvidenceKey(evidence))
		}
	}
	for _, evidence := range current {
		if !isStored[evidence] {
			jobs.AddEvidence(batch, evidence)
		}
	}
	if len(addRecoveryEpoch(batch, m).Operations) == 0 {
		return stored, nil
	}
	return stored, storage.CommitAndWait(s.environment.Runtime, disk.Store, batch)
}

func (s *DiskSet) hadVersioning(bucket catalog.BucketID) bool {
	_, found := s.versionedBuckets.Load(bucket)
	return found
}

// EvidenceRecorder keeps the catalog.BucketEvidence of a node's disks and that of the catalog equal.
type EvidenceRecorder struct {
	Disks      *DiskSet
	Controller *controlapi.Client

	// revision, recoveryEpoch, evidence and devices are those of the latest complete pass.
	revision      catalog.Revision
	recoveryEpoch ring.Epoch
	evidence      []catalog.BucketEvidence
	devices       []controlapi.DevicePosition
	// recoveredCount counts the dropped buckets that had returned then. Their evidence is missing, like that after a restore.
	recoveredCount int
	// lastDropped is the Map.LastDroppedBucket then. Only a dropped bucket has missing evidence of its end.
	lastDropped catalog.BucketID
}

// RecordEvidence reads the disks only if they or the evidence of the catalog have changed. It is not safe for concurrent use.
func (r *EvidenceRecorder) RecordEvidence() error {
	m, disks := r.Disks.environment.Maps.Current(), r.Disks.ListDisks()
	devices := listPositions(disks)
	hasSameDevices := slices.EqualFunc(devices, r.devices, func(a, b controlapi.DevicePosition) bool {
		return a.Device == b.Device && a.Position.Incarnation == b.Position.Incarnation
	})
	if hasSameDevices && m.Revision == r.revision {
		return nil
	}
	current, recoveredCount := listEvidence(m), 0
	for bucket := range m.AllBuckets() {
		if bucket.RecoveredEpoch != 0 {
			recoveredCount++
		}
	}
	recoveryEpoch := findRecoveryEpoch(m)
	hasSameHistory := recoveryEpoch == r.recoveryEpoch && m.LastDroppedBucket == r.lastDropped
	if !hasSameDevices || !slices.Equal(current, r.evidence) || recoveredCount != r.recoveredCount || !hasSameHistory {
		for _, evidence := range current {
			if evidence.ImportID == 0 && !evidence.IsFinished {
				r.Disks.versionedBuckets.Store(evidence.Bucket, nil)
			}
		}
		stored, err := mapDisks(r.Disks.environment.Runtime, disks, func(disk register.Disk) ([]catalog.BucketEvidence, error) {
			return r.Disks.storeEvidence(current, disk)
		})
		if err = errors.Join(err, r.Disks.reportEvidence(r.Controller, slices.Concat(stored...))); err != nil {
			return err
		}
	}
	r.revision, r.recoveryEpoch, r.evidence, r.devices, r.recoveredCount = m.Revision, recoveryEpoch, current, devices, recoveredCount
	r.lastDropped = m.LastDroppedBucket
	return nil
}

// followCatalog calls RecordEvidence for each revision, until ctx ends.
func (r *EvidenceRecorder) followCatalog(ctx context.Context, follower *controlapi.Follower) {
	for hasFailed := false; ctx.Err() == nil; {
		revision := follower.Current().Revision
		err := r.RecordEvidence()
		if err != nil && !hasFailed && ctx.Err() == nil {
			slog.Warn("cannot record the evidence of the buckets yet", "error", err)
		}
		hasFailed = err != nil
		waitContext, cancel := context.WithTimeout(ctx, evidenceRetryInterval)
		// The timeout starts a pass too.
		_, _ = follower.WaitUntil(waitContext, func(m *catalog.Map) bool { return m.Revision > revision })
		cancel()
	}
}
