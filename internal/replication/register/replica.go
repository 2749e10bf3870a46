package register

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ringstore/internal/base/buffer"
	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register/record"
	"ringstore/internal/replication/register/rules"
	"ringstore/internal/replication/register/versiontable"
	"ringstore/internal/replication/version"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

// replica is the acceptor of one partition on one device.
//
// Decisions use state and pending, which include queued batches. Replies and probes use only what
// is durable. The store commits in order, so a batch that is durable implies all earlier ones.
type replica struct {
	device    *device
	partition ring.PartitionID
	// hasLostData means that the replica is not intact until it has been activated. mutex guards it.
	hasLostData  bool
	isRecovering atomic.Bool
	// isCoordinatingRecovery is set while this replica, as a primary, recovers the voters of its partition.
	isCoordinatingRecovery atomic.Bool
	// visible is replaced whenever a marker changes, so a reader that finds the same pointer before
	// and after reading records has one snapshot.
	visible     atomic.Pointer[visibleState]
	coordinator atomic.Pointer[coordinator]
	// lastMerged is the ballot of this replica that has merged last.
	lastMerged atomic.Pointer[coordinator]
	// lastDeposition is nil until this replica finds the coordinator unreachable.
	lastDeposition atomic.Pointer[deposition]
	// isMaintaining excludes concurrent checkpoints and moves, also under different ballots.
	isMaintaining atomic.Bool
	// feedLock guards droppedThrough, which is at or above every change that the Feed has reported dropped.
	// Its writer also holds mutex.
	feedLock       *sched.Semaphore
	droppedThrough version.Version
	// recovery is set before an activation lets the replica answer probes.
	recovery     atomic.Pointer[recoveryMark]
	changeBounds changeBounds
	ledger       proposalLedger
	table        *versiontable.Table

	mutex    sync.Mutex
	state    replicaState
	progress progress
	// accepted holds versions of which the replica has durably accepted every proposal.
	accepted spanSet
	// unstoredProposalCount is the number of proposals since the last write of the storedProgress.
	unstoredProposalCount int
	// activeEpoch is the placement epoch of the latest activation in this process, and rebuildEpoch that of the
	// latest rebuild order that the replica has seen. It is recovering while the first is below the second.
	activeEpoch, rebuildEpoch ring.Epoch
	// suspendedRevision is the highest catalog revision with which Server.suspendForRestore has suspended the replica.
	suspendedRevision catalog.Revision
	// pending holds the latest queued write of each key. A nil Record is a removal. An Entry is valid only under mutex.
	pending map[catalog.Key]*Entry
	// retainedVersions holds the proposals whose predecessors the replica has stored or queued.
	retainedVersions []version.Version
	// highest is at or above every entry of the change index.
	highest           version.Version
	mayHoldTombstones bool
	prunedThrough     version.Version
	install           *stagedInstall
	// resolutionBudget is the number of internal proposals that may still set storage.Batch.RestoresReads under the promise.
	resolutionBudget int
	copyCredit       copyCredit
	// highestBallot is the highest ballot that the node has started or heard of.
	highestBallot version.Ballot
	// needsCheckpoint is set at a primary on behalf of another replica.
	needsCheckpoint bool
	// election is set when the node has finished preparing a ballot or running a recovery.
	election *sched.Event
	// sweptThrough is a version at or below which the replica holds nothing to remove.
	sweptThrough version.Version
	// surplusCursor is the first key of the last plan of surplus records.
	surplusCursor catalog.Key
	// oldestTombstoneTime is a lower bound of Record.WrittenAt of the next tombstone to reclaim.
	oldestTombstoneTime int64
	// reportAt is when the monitor next reports this replica's changes to the coordinator.
	reportAt time.Time
	// reportedCheckpoint is the CompleteThrough with which reportAt was set.
	reportedCheckpoint version.Version
	// awaitedVersion is the highest version that the replica held at the last event of a device of its partition.
	awaitedVersion version.Version
	// scanRevision is the highest catalog revision with which a daemon has scanned the replica.
	scanRevision catalog.Revision
	// outageEndedAt is the coordinator.outageEndedAt of the activation, or zero.
	outageEndedAt time.Time
}

type visibleState struct {
	markers record.Markers
	promise version.Ballot
	// isSwitching means that the store may show records of an Install whose markers are not here yet.
	isSwitching bool
	skippedKeys []record.SkippedKey
	// activeIncarnation shows no activation whose skipped keys are not here yet.
	activeIncarnation catalog.Incarnation
}

func makeVisibleState(state *replicaState) visibleState {
	return visibleState{markers: state.Markers, promise: state.Promise, skippedKeys: state.SkippedKeys, activeIncarnation: state.ActiveIncarnation}
}

// replicaBatch is one atomic change of a replica. It is built and committed under replica.mutex.
type replicaBatch struct {
	storage.Batch
	priority storage.Priority
	// remainder is the Install that continues once this batch is queued.
	remainder *stagedInstall
	// state is the next replicaState, or nil if it does not change.
	state   *replicaState
	entries []*Entry
	// tableChanges has an element for each of entries.
	tableChanges []versiontable.Change
	isSwitch     bool
	// isStaging means that the current Install compares the entries once they are durable.
	isStaging bool
	// retainedVersions holds the proposals whose predecessors the batch stores.
	retainedVersions []version.Version
	// acceptedSpans holds the acceptRequest.Spans of the batch.
	acceptedSpans []versionSpan
	// blobBuffer, if not nil, owns the data of a blob of the batch. The batch retains it while it is queued.
	blobBuffer *buffer.Buffer
	// firstEntry is the memory of entries[0] if that is a record.
	firstEntry Entry

	// replica and done are set while the batch is queued. finish is finishBatch, bound once.
	replica *replica
	done    func(error)
	finish  func(error)
	// isPooled means that the batch returns to acceptBatchPool once it is durable.
	isPooled bool
}

func (b *replicaBatch) finishBatch(err error) {
	done := b.done
	b.blobBuffer.Release()
	if err == nil {
		// The mutex that this takes also waits for the end of commitLocked.
		b.replica.finishCommit(b)
		if b.isPooled {
			b.recycle()
		}
	}
	done(err)
}

func (r *replica) editStateLocked(batch *replicaBatch) *replicaState {
	if batch.state == nil {
		next := r.state
		batch.state = &next
	}
	return batch.state
}

// checkVoteLocked refuses a request that the device may not vote on.
func (r *replica) checkVoteLocked(h header) error {
	if err := r.checkActive(h); err != nil {
		return err
	}
	if h.Ballot.Less(r.state.Promise) {
		return rpc.Errorf(rpc.CodeNotLeader, "partition=%v ballot=%v is below promise=%v", r.partition, h.Ballot, r.state.Promise)
	}
	return nil
}

func (r *replica) checkActive(h header) error {
	switch {
	case h.Incarnation != 0 && h.Incarnation != r.device.Incarnation:
		return rpc.Errorf(rpc.CodeConflict, "device=%d has incarnation=%d, not %d", r.device.ID, r.device.Incarnation, h.Incarnation)
	case h.Incarnation == 0 && r.isRecovering.Load():
		return rpc.Errorf(rpc.CodeRecovering, "device=%d is recovering in partition=%v", r.device.ID, r.partition)
	}
	return nil
}

// voteLocked checks h and raises the promise to its ballot in batch.
func (r *replica) voteLocked(batch *replicaBatch, h header) error {
	if err := r.checkVoteLocked(h); err != nil {
		return err
	}
	if r.state.Promise.Less(h.Ballot) {
		// The result of device.copyPromises must stay current.
		if r.device.isRemoved.Load() {
			return storage.ErrOffline
		}
		r.editStateLocked(batch).Promise = h.Ballot
		if !r.isRecovering.Load() {
			batch.state.ActiveIncarnation = max(batch.state.ActiveIncarnation, r.device.storedLossIncarnation)
		}
		batch.RestoresReads, r.resolutionBudget = true, resolutionsPerBallot
	}
	return nil
}

// readVersionLocked returns the version of the latest stored or queued record of key.
func (r *replica) readVersionLocked(key catalog.Key) (version.Version, error) {
	held, _, err := r.readHeadLocked(key)
	return held.Version, err
}

// readHeadLocked is readVersionLocked with the State.ProbeBlob of that record, or zero. Encoded is nil for a queued record.
// For a stored one it has the History too, and aliases the memory of the store.
func (r *replica) readHeadLocked(key catalog.Key) (_ heldRecord, probeBlob blob.ID, _ error) {
	if entry := r.pending[key]; entry != nil {
		if entry.Record != nil && entry.Record.State.ProbeBlob != nil {
			probeBlob = *entry.Record.State.ProbeBlob
		}
		return heldRecord{Version: entry.Record.GetVersion(), IsTombstone: !entry.Record.IsLive()}, probeBlob, nil
	}
	encoded, err := r.peekRecord(key)
	if err != nil {
		return heldRecord{}, blob.ID{}, err
	}
	held, probeBlob, err := inspectRecord(encoded, false)
	held.Encoded = encoded
	return held, probeBlob, err
}

// putRecordLocked adds to batch the replacement of the record of key, whose version is held.
func (r *replica) putRecordLocked(batch *replicaBatch, key catalog.Key, held version.Version, record *Record) {
	encoded := encodeReplacement(&batch.Batch, r.partition, key, held, record)
	if !held.IsZero() {
		batch.Delete(encoded.heldChangeKey)
	}
	batch.Set(encoded.recordKey, encoded.record)
	completeThrough := r.state.Markers.CompleteThrough
	if batch.state != nil {
		completeThrough = batch.state.Markers.CompleteThrough
	}
	if completeThrough.Less(record.Version) || record.State.IsTombstone {
		batch.Set(encoded.changeKey, encoded.change)
	}
	entry := &batch.firstEntry
	if len(batch.entries) > 0 {
		entry = new(Entry)
	}
	*entry = Entry{Key: key, Record: record}
	r.addEntry(batch, entry, held)
}

// removeRecordLocked adds to batch the removal of the record of key, whose version is held.
func (r *replica) removeRecordLocked(batch *replicaBatch, key catalog.Key, held version.Version) {
	batch.Delete(makeChangeKey(r.partition, held))
	batch.Delete(makeRecordKey(r.partition, key))
	r.addEntry(batch, &Entry{Key: key}, held)
}

// commitLocked queues batch. Unless it returns an error, done runs once batch is durable.
func (r *replica) commitLocked(batch *replicaBatch, done func(error)) error {
	if batch.state != nil {
		if batch.state.Promise.Less(r.state.Promise) {
			panic(fmt.Sprintf("partition=%v lowers promise=%v to %v", r.partition, r.state.Promise, batch.state.Promise))
		}
		if next, held := batch.state.Markers, r.state.Markers; next.Floor != held.Floor || next.CompleteThrough != held.CompleteThrough {
			batch.state.RepairedThrough = version.Version{}
			batch.state.ObsoleteRanges = rules.MergeObsoleteRanges(next.Floor, batch.state.ObsoleteRanges)
			batch.state.SkippedKeys = pruneSkippedKeys(batch.state.SkippedKeys, next.Floor)
		}
		if err := r.checkSkippedKeyLimitLocked(batch.state); err != nil {
			return err
		}
		batch.Set(makePartitionPrefix(storage.PrefixPartitionState, r.partition, 0), encodeState(batch.state))
	}
	retainedVersions := r.prunePredecessorsLocked(batch)
	// A probe must know of a removal before the store can show it.
	previous := *r.visible.Load()
	if batch.state != nil && (batch.isSwitch || batch.state.Markers != r.state.Markers) {
		next := previous
		next.markers.MergeReclaimed(batch.state.Markers)
		next.isSwitching = next.isSwitching || batch.isSwitch
		r.visible.Store(&next)
	}
	batch.RestoresReads = batch.RestoresReads || r.isRecovering.Load()
	batch.blobBuffer.Retain()
	batch.replica, batch.done = r, done
	if batch.finish == nil {
		batch.finish = batch.finishBatch
	}
	r.table.BeginChanges(batch.tableChanges)
	if err := storage.WithPriority(r.device.Store, batch.priority).Commit(&batch.Batch, batch.finish); err != nil {
		r.table.CancelChanges(batch.tableChanges)
		batch.blobBuffer.Release()
		if batch.state != nil {
			restored := previous
			r.visible.Store(&restored)
		}
		return err
	}
	r.retainedVersions = retainedVersions
	if batch.remainder != nil {
		r.install = batch.remainder
	}
	if batch.state != nil {
		r.state = *batch.state
		r.includeSkippedKeysLocked()
		r.dropCheckpointedProgressLocked()
		if c := r.coordinator.Load(); c != nil && c.ballot.Less(r.state.Promise) {
			c.end()
		}
	}
	if r.pending == nil && len(batch.entries) > 0 {
		r.pending = map[catalog.Key]*Entry{}
	}
	for _, entry := range batch.entries {
		r.pending[entry.Key] = entry
		r.highest = version.Max(r.highest, entry.Record.GetVersion())
		r.mayHoldTombstones = r.mayHoldTombstones || entry.Record != nil && entry.Record.State.IsTombstone
		if !batch.isStaging {
			r.trackInstallLocked(entry)
		}
	}
	r.publishChangeBoundsLocked()
	return nil
}

func (r *replica) finishCommit(batch *replicaBatch) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, entry := range batch.entries {
		if r.pending[entry.Key] == entry {
			delete(r.pending, entry.Key)
		}
	}
	r.table.FinishChanges(batch.tableChanges)
	r.recordAcceptedLocked(batch.acceptedSpans)
	if len(r.pending) == 0 && len(batch.entries) > 1 {
		r.pending = nil
	}
	if batch.state != nil {
		previous := r.visible.Load()
		next := makeVisibleState(batch.state)
		next.isSwitching = previous.isSwitching && !batch.isSwitch
		next.markers.MergeReclaimed(previous.markers)
		r.visible.Store(&next)
	}
}

// update runs build under the mutex, commits the batch that it fills, and waits until that and all
// earlier batches are durable. Such changes may use the reserve of a full device.
func (r *replica) update(build func(batch *replicaBatch) error) error {
	var commitErr error
	signal := r.device.runtime.NewSignal()
	batch := &replicaBatch{Batch: storage.Batch{UsesReserve: true}}
	r.mutex.Lock()
	err := build(batch)
	if err == nil {
		err = r.commitLocked(batch, func(err error) { commitErr = err; signal.Notify() })
	}
	r.mutex.Unlock()
	if err != nil {
		return err
	}
	signal.Wait(time.Time{})
	return commitErr
}

// promise returns once the promise is durably h.Ballot, and all accepts under lower ballots are
// visible. For the zero ballot it only checks that the device may vote.
func (r *replica) promise(h header) error {
	if h.Ballot.IsZero() {
		return r.checkActive(h)
	}
	r.mutex.Lock()
	err := r.checkVoteLocked(h)
	r.mutex.Unlock()
	if err != nil || r.visible.Load().promise == h.Ballot {
		return err
	}
	return r.update(func(batch *replicaBatch) error { return r.voteLocked(batch, h) })
}

// prepare promises a ballot that is strictly above the promise, so that no ballot is won twice.
func (r *replica) prepare(request *prepareRequest, placement ring.Placement) error {
	return r.update(func(batch *replicaBatch) error {
		if request.Header.Ballot == r.state.Promise {
			return rpc.Errorf(rpc.CodeConflict, "partition=%v has already promised ballot=%v", r.partition, r.state.Promise)
		}
		r.editStateLocked(batch).Incarnations = mergeIncarnations(placement, r.state.Incarnations, request.Incarnations)
		return r.voteLocked(batch, request.Header)
	})
}

// accept stores all proposals of request with their blobs, or none. check runs under the mutex, so
// that a scan which drains the replica after a catalog change misses no accept that passed it.
func (r *replica) accept(request *acceptRequest, isPrimary bool, check func() error, done func(error)) error {
	batch := newAcceptBatch(request)
	for _, p := range request.Proposals {
		for _, inline := range p.Blobs {
			// Each copy is verified against its header, so a Payload that belongs to another blob is refused.
			whole := *inline
			if len(request.Data) > 0 {
				whole.Data = request.Data
			}
			if err := r.device.Blobs.AddCopy(&batch.Batch, r.partition, p.Key.Owner(), &whole); err != nil {
				return err
			}
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := check(); err != nil {
		return err
	}
	if err := r.voteLocked(batch, request.Header); err != nil {
		return err
	}
	r.chargeResolutionLocked(batch, request)
	r.progress.recordAccept(request)
	spareCount := 0
	for _, p := range request.Proposals {
		held, heldBlob, err := r.readReplacedLocked(p)
		if err != nil {
			return err
		}
		if isSpareTombstone(p, held, isPrimary) {
			spareCount++
		}
		if held.Version == p.Record.Version {
			continue
		}
		if bound := version.Max(held.Version, version.Max(r.state.Markers.Floor, r.state.SealedThrough)); !bound.Less(p.Record.Version) {
			return rpc.Errorf(rpc.CodeConflict, "partition=%v version=%v is not above %v", r.partition, p.Record.Version, bound)
		}
		if err := r.checkPredecessorLocked(p, held); err != nil {
			return err
		}
		r.retainPredecessorLocked(batch, p, held)
		r.putRecordLocked(batch, p.Key, held.Version, p.Record)
		if next := p.Record.State.ProbeBlob; heldBlob != (blob.ID{}) && (next == nil || *next != heldBlob) {
			r.device.Blobs.EvictSmallCopy(r.partition, p.Key.Owner(), heldBlob)
		}
	}
	batch.FreesNoSpace = request.freesNoSpace(spareCount)
	r.storeProgressLocked(batch, request)
	return r.commitLocked(batch, done)
}

// storeCopies stores chosen records. It ignores the promise and the seal, but respects the floor.
//
// A batch of tombstones uses the reserve, as their deletes do: no tombstone is reclaimed before the checkpoint that needs these copies.
// Live records use it only within the copyCredit.
func (r *replica) storeCopies(entries []Entry, isPrimary bool) error {
	var hasLease, needsLease bool
	build := func(batch *replicaBatch) error {
		for _, entry := range entries {
			held, err := r.readVersionLocked(entry.Key)
			switch copied := entry.Record.Version; {
			case err != nil:
				return err
			case !held.Less(copied):
			case r.state.Markers.Floor.Less(copied):
				r.putRecordLocked(batch, entry.Key, held, entry.Record)
				batch.UsesReserve = batch.UsesReserve && (entry.Record.State.IsTombstone || r.isRecovering.Load() ||
					hasLease || r.copyCredit.chargeCopy(entry))
				batch.FreesNoSpace = batch.FreesNoSpace || held.IsZero() || !entry.Record.State.IsTombstone
			case isPrimary && r.state.Markers.CompleteThrough.Less(copied):
				return rpc.Errorf(rpc.CodeConflict, "partition=%v version=%v is not above floor=%v", r.partition, copied, r.state.Markers.Floor)
			}
		}
		batch.PrecedesReclamation, needsLease = hasLease, isPrimary && batch.UsesReserve && batch.FreesNoSpace
		return nil
	}
	err := r.update(build)
	if !needsLease || !isDeviceFullError(err) || !r.device.headroom.tryAcquire(r) {
		return err
	}
	// The first attempt has charged the credit.
	hasLease = true
	err = r.update(build)
	r.device.headroom.recordCopies(entries, err == nil, r.device.runtime.Now())
	return err
}

// activate lets the incarnation that request names vote.
func (r *replica) activate(request *prepareRequest, placement ring.Placement) error {
	// Outside its list, a replica is activated without being refilled.
	isVoter := slices.Contains(placement.Voters(), r.device.ID)
	err := r.update(func(batch *replicaBatch) error {
		if request.Header.Incarnation != r.device.Incarnation {
			return rpc.Errorf(rpc.CodeConflict, "device=%d has incarnation=%d, not %d", r.device.ID, r.device.Incarnation,
				request.Header.Incarnation)
		}
		state := r.editStateLocked(batch)
		if state.Promise.Less(request.Header.Ballot) {
			state.Promise = request.Header.Ballot
		}
		state.Incarnations = mergeIncarnations(placement, state.Incarnations, request.Incarnations)
		if isVoter {
			state.ActiveIncarnation = r.device.Incarnation
		}
		state.ObsoleteRanges = rules.MergeObsoleteRanges(state.Markers.Floor, state.ObsoleteRanges, request.ObsoleteRanges)
		r.addSkippedKeysLocked(batch, request.SkippedKeys)
		r.progress.addProgress(request.Progress)
		r.outageEndedAt = mergeOutageAge(r.outageEndedAt, request.OutageAge, r.device.runtime.BootNow())
		return nil
	})
	if err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !isVoter && request.Revision < r.suspendedRevision {
		return nil
	}
	r.recovery.CompareAndSwap(nil, &recoveryMark{r.device.Incarnation, request.RecoveredThrough})
	r.activeEpoch = max(r.activeEpoch, placement.Epoch)
	r.isRecovering.Store(r.activeEpoch < r.rebuildEpoch)
	return nil
}

// isIntactLocked also considers a loss that a peer has revealed to the controller since the start of the device.
func (r *replica) isIntactLocked(m *catalog.Map) bool {
	lost := m.FindDevice(r.device.ID).LostIncarnation
	isAffected := r.hasLostData || lost > r.device.lostIncarnation && r.state.ActiveIncarnation < lost
	return !isAffected || !r.isRecovering.Load() || r.activeEpoch > 0
}

func (r *replica) getStatus(m *catalog.Map) (*statusReply, error) {
	status := r.device.Store.Status()
	if status.IsOffline {
		return nil, storage.ErrOffline
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isRecovering, c := r.isRecovering.Load(), r.coordinator.Load()
	activeIncarnation := r.visible.Load().activeIncarnation
	return &statusReply{
		Markers: r.visible.Load().markers, Promise: r.state.Promise, Highest: r.highest,
		Incarnation: r.device.Incarnation, Incarnations: r.state.Incarnations,
		IsRecovering: isRecovering, IsFull: status.IsFull, IsSlow: r.device.wasRecentlySlow.Load(),
		IsIntact: r.isIntactLocked(m), ObsoleteRanges: r.state.ObsoleteRanges, ActiveIncarnation: activeIncarnation,
		Progress: r.progress.clone(), RepairedThrough: r.state.RepairedThrough, IsCoordinating: c != nil && c.IsCurrent(),
		LostKeys: r.listLostKeysLocked(), Accepted: slices.Clone(r.accepted), OutageAge: encodeOutageAge(r.outageEndedAt, r.device.runtime.BootNow()),
		IsCurrent: isRecovering && r.device.Continuity.IsCurrentSince(activeIncarnation),
	}, nil
}

// drainPending waits until every record that the replica has queued is visible.
func (r *replica) drainPending() error {
	r.mutex.Lock()
	pendingCount := len(r.pending)
	r.mutex.Unlock()
	if pendingCount == 0 {
		return nil
	}
	return r.device.drain()
}

// mergeIncarnations returns the highest incarnation in lists of each device of placement that has one.
func mergeIncarnations(placement ring.Placement, lists ...[]deviceIncarnation) (merged []deviceIncarnation) {
	for _, device := range placement.Devices() {
		var highest catalog.Incarnation
		for _, list := range lists {
			highest = max(highest, findIncarnation(list, device))
		}
		if highest > 0 {
			merged = append(merged, deviceIncarnation{device, highest})
		}
	}
	return merged
}

func findIncarnation(list []deviceIncarnation, device ring.DeviceID) catalog.Incarnation {
	if index := slices.IndexFunc(list, func(entry deviceIncarnation) bool { return entry.Device == device }); index >= 0 {
		return list[index].Incarnation
	}
	return 0
}
