package register

import (
	"time"

	"ringstore/internal/base/guard"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/register/record"
	"ringstore/internal/replication/version"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

const (
	// maxInstallBytes bounds the differences that one Install holds in memory, and maxSwitchBytes those of one batch.
	maxInstallBytes = 1 << 30
	maxSwitchBytes  = storage.MaxBatchBytes / 8
	// differenceOverheadBytes bounds the three storage operations of a difference, without its key and record.
	differenceOverheadBytes = 192
	// installTimeout is the longest pause between two steps of an Install.
	installTimeout = time.Minute
)

// seal stops accepts at or below request.Through, and returns once the earlier ones are visible.
func (r *replica) seal(request *checkpointRequest) error {
	return r.update(func(batch *replicaBatch) error {
		batch.priority = storage.PriorityMaintenance
		r.editStateLocked(batch).SealedThrough = version.Max(r.state.SealedThrough, request.Through)
		return r.voteLocked(batch, request.Header)
	})
}

// markRepaired records that the repair of a checkpoint has finished. Like commitCheckpoint, it requires the
// promise and the incarnation of the seal. The store commits in order, so a disk with the mark holds the repair.
func (r *replica) markRepaired(request *checkpointRequest) error {
	return r.update(func(batch *replicaBatch) error {
		batch.priority = storage.PriorityMaintenance
		r.editStateLocked(batch).RepairedThrough = request.Through
		return r.voteLocked(batch, request.Header)
	})
}

// commitCheckpoint requires the promise and the incarnation of the seal.
func (r *replica) commitCheckpoint(request *checkpointRequest) error {
	return r.completeCheckpoint(request, storage.PriorityMaintenance, func() error { return r.checkVoteLocked(request.Header) })
}

// adoptCheckpoint replaces a commit that the replica has missed, under any promise and incarnation. Since
// markRepaired, the seal has kept its records at or below the checkpoint as that commit would have.
func (r *replica) adoptCheckpoint(request *checkpointRequest) error {
	// Clients wait for the election that calls it.
	return r.completeCheckpoint(request, storage.PriorityClient, func() error {
		if r.state.RepairedThrough != request.Through && r.state.Markers.CompleteThrough != request.Through {
			return rpc.Errorf(rpc.CodeConflict, "partition=%v has repaired_through=%v, not checkpoint=%v", r.partition,
				r.state.RepairedThrough, request.Through)
		}
		return nil
	})
}

// completeCheckpoint sets the markers unless check, which runs under the mutex, fails.
func (r *replica) completeCheckpoint(request *checkpointRequest, priority storage.Priority, check func() error) error {
	err := r.update(func(batch *replicaBatch) error {
		if err := check(); err != nil {
			return err
		}
		batch.priority, batch.RestoresReads = priority, priority == storage.PriorityClient
		next := &r.editStateLocked(batch).Markers
		next.CompleteThrough, next.Floor = version.Max(next.CompleteThrough, request.Through), version.Max(next.Floor, request.Through)
		return nil
	})
	if err != nil {
		return err
	}
	return r.pruneChanges(request.Through, priority)
}

// pruneChanges removes the index entries of live records that the checkpoint through covers. Concurrent calls share their progress.
func (r *replica) pruneChanges(through version.Version, priority storage.Priority) error {
	for cursor := r.raisePrunedThrough(version.Version{}); cursor.Less(through); {
		batch, end := &storage.Batch{UsesReserve: true}, through
		err := r.iterateChanges(cursor, through, func(entry change, tombstoneTime int64) bool {
			if tombstoneTime == 0 {
				batch.Delete(makeChangeKey(r.partition, entry.Version))
			}
			if len(batch.Operations) == maxChangeCount {
				end = entry.Version
			}
			return len(batch.Operations) < maxChangeCount
		})
		if err == nil && len(batch.Operations) > 0 {
			err = storage.CommitAndWait(r.device.runtime, storage.WithPriority(r.device.Store, priority), batch)
		}
		if err != nil {
			return err
		}
		cursor = r.raisePrunedThrough(end)
	}
	return nil
}

func (r *replica) raisePrunedThrough(through version.Version) version.Version {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.prunedThrough = version.Max(r.prunedThrough, through)
	return r.prunedThrough
}

// stagedInstall holds the differences between a replica and a source that is complete through a
// later checkpoint. A restart discards it.
type stagedInstall struct {
	id      uint64
	through version.Version
	// nextKey is the lower bound of the next page.
	nextKey     catalog.Key
	isComplete  bool
	expiresAt   time.Time
	byteCount   int
	differences []difference
	// stored holds the versions, all above through, that the replica has stored during the Install.
	stored map[catalog.Key]version.Version
}

// difference has a nil Record if the source lacks the key.
type difference struct {
	Entry
	held version.Version
}

func (d difference) measureBytes() int { return d.Msgsize() + len(d.Key) + differenceOverheadBytes }

// trackInstallLocked abandons the Install if a change would invalidate its comparison.
func (r *replica) trackInstallLocked(entry *Entry) {
	switch stored := entry.Record.GetVersion(); {
	case r.install == nil:
	case r.install.through.Less(stored):
		r.install.stored[entry.Key] = stored
	default:
		r.install = nil
	}
}

func (r *replica) findInstallLocked(id uint64) (*stagedInstall, error) {
	if r.install == nil || r.install.id != id {
		return nil, rpc.Errorf(rpc.CodeConflict, "partition=%v has abandoned install_id=%d", r.partition, id)
	}
	return r.install, nil
}

// copyPageLocked stores the records of a page that are newer than those of the replica, so that the
// size of the switch does not grow with the partition. They are chosen, like those of storeCopies.
// A record at or below the floor is stored only if the floor is above CompleteThrough: no read counts
// it before the switch.
func (r *replica) copyPageLocked(batch *replicaBatch, request *stageRequest) error {
	if _, err := r.findPageInstallLocked(request); err != nil {
		return err
	}
	batch.isStaging, batch.UsesReserve = true, r.isRecovering.Load()
	r.sweptThrough, r.prunedThrough = version.Version{}, version.Version{}
	floor := r.state.Markers.Floor
	if r.state.Markers.CompleteThrough.Less(floor) {
		floor = version.Version{}
	}
	heldVersions, err := r.scanVersionsLocked(request.Entries)
	if err != nil {
		return err
	}
	for index, entry := range request.Entries {
		if held := heldVersions[index]; version.Max(held, floor).Less(entry.Record.Version) {
			r.putRecordLocked(batch, entry.Key, held, entry.Record)
		}
	}
	return nil
}

// scanVersionsLocked is readVersionLocked for the ascending keys of entries. Most are absent on a new primary, and without a version
// table a lookup of each would read the index and displace cached records.
func (r *replica) scanVersionsLocked(entries []Entry) ([]version.Version, error) {
	if len(entries) == 0 {
		return nil, nil
	}
	versions, nextIndex := make([]version.Version, len(entries)), 0
	lower, upper := makeRecordBounds(r.partition, entries[0].Key, entries[len(entries)-1].Key.Next())
	err := seekStore(r.device.Store, lower, upper, func(storageKey, value []byte) (skipTo []byte, proceed bool, err error) {
		key := catalog.Key(storageKey[partitionPrefixSize:])
		for entries[nextIndex].Key < key {
			nextIndex++
		}
		if entries[nextIndex].Key != key {
			return makeRecordKey(r.partition, entries[nextIndex].Key), true, nil
		}
		held, _, err := inspectRecord(value, false)
		versions[nextIndex] = held.Version
		return nil, true, err
	})
	for index, entry := range entries {
		if pending := r.pending[entry.Key]; pending != nil {
			versions[index] = pending.Record.GetVersion()
		}
	}
	return versions, err
}

// findPageInstallLocked returns the Install of which request is the next page.
func (r *replica) findPageInstallLocked(request *stageRequest) (*stagedInstall, error) {
	install, err := r.findInstallLocked(request.InstallID)
	if err == nil && (install.isComplete || install.nextKey != request.Lower) {
		return nil, rpc.Errorf(rpc.CodeConflict, "page of install_id=%d starts at %v, expected %v", install.id, request.Lower, install.nextKey)
	}
	return install, err
}

// stagePage copies one page of an Install, and stages the differences that remain.
func (r *replica) stagePage(request *stageRequest) error {
	// The wait makes every record that trackInstallLocked has not seen visible to the comparison.
	err := r.update(func(batch *replicaBatch) error {
		if request.Lower == "" && (r.install == nil || r.install.id != request.InstallID) {
			r.install = &stagedInstall{id: request.InstallID, through: request.Through, stored: map[catalog.Key]version.Version{}}
			r.install.expiresAt = r.device.runtime.Now().Add(installTimeout)
		}
		return r.copyPageLocked(batch, request)
	})
	if err != nil {
		return err
	}
	differences, err := r.compareRange(request)
	if err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	install, err := r.findPageInstallLocked(request)
	if err != nil {
		return err
	}
	for _, d := range differences {
		install.byteCount += d.measureBytes()
	}
	if install.byteCount > maxInstallBytes {
		r.install = nil
		return rpc.Errorf(rpc.CodeNoSpace, "install of partition=%v exceeds %d bytes", r.partition, maxInstallBytes)
	}
	install.differences = append(install.differences, differences...)
	install.nextKey, install.isComplete = request.Upper, request.Upper == ""
	install.expiresAt = r.device.runtime.Now().Add(installTimeout)
	return nil
}

func (r *replica) compareRange(request *stageRequest) (differences []difference, err error) {
	remaining := request.Entries
	lower, upper := makeRecordBounds(r.partition, request.Lower, request.Upper)
	err = iterateStore(r.device.Store, lower, upper, func(storageKey, value []byte) (bool, error) {
		source := Entry{Key: catalog.Key(storageKey[partitionPrefixSize:])}
		for ; len(remaining) > 0 && remaining[0].Key < source.Key; remaining = remaining[1:] {
			differences = append(differences, difference{Entry: remaining[0]})
		}
		if len(remaining) > 0 && remaining[0].Key == source.Key {
			source, remaining = remaining[0], remaining[1:]
		}
		held, err := decodeRecord(value, false)
		if held.GetVersion() != source.Record.GetVersion() {
			differences = append(differences, difference{source, held.GetVersion()})
		}
		return true, err
	})
	for _, entry := range remaining {
		differences = append(differences, difference{Entry: entry})
	}
	return differences, err
}

// switchInstall applies a staged Install and sets the markers, in one batch if it fits.
func (r *replica) switchInstall(request *switchRequest) (err error) {
	for hasMore := true; hasMore && err == nil; {
		err = r.update(func(batch *replicaBatch) error {
			err := r.switchPartLocked(batch, request)
			hasMore = batch.isStaging
			return err
		})
	}
	return err
}

// switchPartLocked sets batch.isStaging if differences remain. Until the last part, the replica has
// the new floor and is complete through nothing, so no read relies on its records below that floor.
func (r *replica) switchPartLocked(batch *replicaBatch, request *switchRequest) error {
	install, err := r.findInstallLocked(request.InstallID)
	switch {
	case err != nil:
		return err
	case request.Header.Ballot.Less(r.state.Promise):
		return rpc.Errorf(rpc.CodeNotLeader, "partition=%v ballot=%v is below promise=%v", r.partition, request.Header.Ballot, r.state.Promise)
	case !install.isComplete || r.visible.Load().isSwitching:
		return rpc.Errorf(rpc.CodeConflict, "install_id=%d is not ready to switch", install.id)
	}
	r.install = nil
	if !r.state.Markers.CompleteThrough.Less(install.through) {
		return nil
	}
	if install.through.Less(r.state.Markers.Floor) {
		return rpc.Errorf(rpc.CodeConflict, "partition=%v checkpoint=%v is below floor=%v", r.partition, install.through, r.state.Markers.Floor)
	}
	batch.isSwitch, batch.UsesReserve = true, r.isRecovering.Load()
	r.sweptThrough, r.oldestTombstoneTime = version.Version{}, 0
	r.editStateLocked(batch).Markers = record.Markers{
		Floor: install.through, CompleteThrough: install.through,
		ReclaimedThrough:   version.Max(r.state.Markers.ReclaimedThrough, request.ReclaimedThrough),
		ReclaimedWrittenAt: max(r.state.Markers.ReclaimedWrittenAt, request.ReclaimedWrittenAt),
	}
	r.addSkippedKeysLocked(batch, request.SkippedKeys)
	byteCount := 0
	for index, d := range install.differences {
		byteCount += d.measureBytes()
		if byteCount > maxSwitchBytes {
			remainder := *install
			remainder.differences = install.differences[index:]
			batch.remainder, batch.isStaging, batch.state.Markers.CompleteThrough = &remainder, true, version.Version{}
			break
		}
		held := version.Max(d.held, install.stored[d.Key])
		switch {
		case install.through.Less(held) && !held.Less(d.Record.GetVersion()):
		case d.Record != nil:
			r.putRecordLocked(batch, d.Key, held, d.Record)
		case guard.VoidsOldRecords:
			r.removeRecordLocked(batch, d.Key, held)
		}
	}
	return nil
}
