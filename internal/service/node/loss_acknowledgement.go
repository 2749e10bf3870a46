package node

import (
	"context"
	"log/slog"
	"slices"
	"sync"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
)

// acknowledgeLosses calls the acknowledger of each disk once, and removes the disks whose call exceeds diskStallTimeout.
// It waits for the first disk until ctx ends or adoptDevice succeeds.
// It blocks in sync.OnceFunc, so the seeded simulation cannot use it.
func (s *DiskSet) acknowledgeLosses(ctx context.Context, acknowledgers map[ring.DeviceID]func(), adoptDevice func() bool) error {
	disks, calls := slices.Clone(s.ListDisks()), map[ring.DeviceID]func(){}
	for id, acknowledge := range acknowledgers {
		calls[id] = sync.OnceFunc(acknowledge)
	}
	acknowledge := func(disk register.Disk) (ring.DeviceID, error) {
		calls[disk.ID]()
		return disk.ID, nil
	}
	finished, err := mapDisks(s.environment.Runtime, disks, acknowledge)
	for err != nil && ctx.Err() == nil && !adoptDevice() {
		slog.Warn("waiting for a disk", "error", err)
		finished, err = mapDisks(s.environment.Runtime, disks, acknowledge)
	}
	for _, disk := range disks {
		if !slices.Contains(finished, disk.ID) {
			s.removeDisk(disk.ID)
		}
	}
	return err
}
