package importer

import (
	"cmp"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// formatVersion is the first byte of a progress record.
const formatVersion = 1

// makeProgressKey shares a shard only with the queue of its own catalog.Link, because the other IDs are distinct revisions.
func makeProgressKey(imported *catalog.Import) catalog.Key {
	return catalog.MakeIndexKey(catalog.QueueBucket, uint64(imported.ID), "import")
}

// progressStore can read and write only while its ballot is the highest.
type progressStore struct {
	runtime     sched.Runtime
	coordinator register.Coordinator
	key         catalog.Key
}

// updateProgress stores the result of update, unless that is nil.
func (s progressStore) updateProgress(update func(stored Progress) *Progress) error {
	var decodeErr error
	err := s.coordinator.Modify([]catalog.Key{s.key}, true, s.runtime.Now().Add(callTimeout), func(_ int, record *register.Record) *register.State {
		var stored Progress
		if value := record.State.Value; record.IsLive() && value[0] != formatVersion {
			decodeErr = rpc.Errorf(rpc.CodeCorrupt, "the progress of the import has unknown format_version=%d", value[0])
		} else if record.IsLive() {
			_, decodeErr = stored.UnmarshalMsg(value[1:])
		}
		next := update(stored)
		if next == nil || decodeErr != nil {
			return nil
		}
		// The generated encoder of a struct of plain fields cannot fail.
		value, _ := next.MarshalMsg([]byte{formatVersion})
		return &register.State{Value: value}
	})
	return cmp.Or(err, decodeErr)
}

func (s progressStore) readProgress() (progress Progress, err error) {
	err = s.updateProgress(func(stored Progress) *Progress {
		progress = stored
		return nil
	})
	return progress, err
}

// writeProgress keeps the progress of a higher run, unless isCurrentRun reports that of progress as the current one. After a restore
// of the controllers, a later run can have a lower revision.
func (s progressStore) writeProgress(progress *Progress, isCurrentRun func() bool) error {
	return s.updateProgress(func(stored Progress) *Progress {
		if stored.Run > progress.Run && !isCurrentRun() {
			return nil
		}
		return progress
	})
}
