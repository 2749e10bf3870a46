package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
)

// diskSearch identifies the search of one start of a disk after one restore.
type diskSearch struct {
	device       ring.DeviceID
	incarnation  catalog.Incarnation
	restoreEpoch ring.Epoch
}

// reportUnknownBuckets tells the controllers of the bucket IDs on the disks that a restore has not skipped, until ctx ends.
func (s *DiskSet) reportUnknownBuckets(ctx context.Context, controller *controlapi.Client) {
	isFinished := map[diskSearch]bool{}
	for hasFailed := false; sched.SleepContext(ctx, evidenceRetryInterval); {
		m := s.environment.Maps.Current()
		if m.GetRestoreEpoch() == 0 {
			continue
		}
		var errs error
		for _, disk := range s.ListDisks() {
			if search := (diskSearch{disk.ID, disk.Incarnation, m.GetRestoreEpoch()}); !isFinished[search] {
				err := reportUnknownBucket(m, disk, controller)
				isFinished[search], errs = err == nil, errors.Join(errs, err)
			}
		}
		if errs != nil && !hasFailed && ctx.Err() == nil {
			slog.Warn("cannot report the buckets that a restore has lost yet", "error", errs)
		}
		hasFailed = errs != nil
	}
}

func reportUnknownBucket(m *catalog.Map, disk register.Disk, controller *controlapi.Client) error {
	id, err := register.FindUnknownBucket(m, disk.Store)
	if err == nil && id != 0 {
		err = controller.Report(controlapi.Report{Evidence: &controlapi.EvidenceReport{UnknownBucket: uint64(id)}})
	}
	if err != nil {
		return fmt.Errorf("device=%d: %w", disk.ID, err)
	}
	return nil
}
