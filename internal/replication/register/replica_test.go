package register

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/register/record"
	"ringstore/internal/replication/version"
	"ringstore/internal/storage"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

var (
	testPlacement = ring.Placement{Partition: ring.MakePartitionID(ring.Hot, 0), Epoch: 1, Current: ring.List{1, 2, 3, 4, 5}}
	testKey       = catalog.MakeObjectKey(catalogtest.HotBucket, "key")
)

// RequireCode ends the test unless err has the expected code, which is 0 for nil.
func RequireCode(t *testing.T, err error, expected rpc.Code) {
	t.Helper()
	if rpc.GetCode(err) != expected {
		t.Fatalf("error=%v, expected code=%v", err, expected)
	}
}

func makeVersion(counter uint32, sequence uint64) version.Version {
	return version.Version{Ballot: version.Ballot{Epoch: 1, Counter: counter, Device: 1}, Sequence: sequence}
}

func makeBallotHeader(counter uint32) header { return header{Ballot: makeVersion(counter, 0).Ballot} }

func makeEntries(v version.Version) []Entry {
	return []Entry{{Key: testKey, Record: &Record{Version: v, History: &History{}}}}
}

// testReplica is an acceptor without a network.
type testReplica struct {
	*replica
	t *testing.T
}

func openTestReplica(t *testing.T, disk Disk) testReplica {
	d, err := openDevice(sched.System{}, disk, catalogtest.NewMap(catalogtest.Options{PartitionCount: 1}))
	RequireCode(t, err, 0)
	return testReplica{d.getReplica(testPlacement.Partition), t}
}

func newTestReplica(t *testing.T) testReplica {
	return openTestReplica(t, Disk{ID: 1, Incarnation: 1, IsNew: true, Store: memstore.New(sched.System{}, memstore.Options{})})
}

func (r testReplica) restartDevice() testReplica {
	return openTestReplica(r.t, Disk{ID: 1, Incarnation: r.device.Incarnation + 1, Store: r.device.Store})
}

func (r testReplica) activateIncarnation(incarnation catalog.Incarnation) error {
	return r.activate(&prepareRequest{Header: header{Incarnation: incarnation}}, testPlacement)
}

func (r testReplica) acceptVersion(v version.Version) error {
	done := make(chan error, 1)
	request := &acceptRequest{Header: header{Ballot: v.Ballot}, Proposals: []proposal{{Key: testKey, Record: makeEntries(v)[0].Record}}}
	if err := r.accept(request, true, func() error { return nil }, func(err error) { done <- err }); err != nil {
		return err
	}
	return <-done
}

func (r testReplica) stageInstall(through version.Version, entries []Entry) {
	RequireCode(r.t, r.stagePage(&stageRequest{InstallID: 1, Through: through, Entries: entries}), 0)
}

func (r testReplica) switchUnderFirstBallot() error {
	return r.switchInstall(&switchRequest{Header: makeBallotHeader(1), InstallID: 1})
}

func (r testReplica) requireVersion(expected version.Version) {
	r.t.Helper()
	if record, err := r.readDurable(testKey, false); err != nil || record.GetVersion() != expected {
		r.t.Fatalf("version=%v error=%v, expected version=%v", record.GetVersion(), err, expected)
	}
}

func TestPromiseIsStrictAndDurable(t *testing.T) {
	t.Parallel()
	r, request := newTestReplica(t), &prepareRequest{Header: makeBallotHeader(2)}
	RequireCode(t, r.prepare(request, testPlacement), 0)
	r = r.restartDevice()
	RequireCode(t, r.activateIncarnation(2), 0)
	RequireCode(t, r.prepare(request, testPlacement), rpc.CodeConflict)
	RequireCode(t, r.acceptVersion(makeVersion(1, 1)), rpc.CodeNotLeader)
}

func TestVersionOfRecordNeverDecreases(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t)
	RequireCode(t, r.acceptVersion(makeVersion(1, 2)), 0)
	RequireCode(t, r.acceptVersion(makeVersion(1, 1)), rpc.CodeConflict)
	RequireCode(t, r.storeCopies(makeEntries(makeVersion(1, 1)), true), 0)
	r.requireVersion(makeVersion(1, 2))
}

func TestSealSurvivesRestart(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t)
	RequireCode(t, r.seal(&checkpointRequest{makeBallotHeader(1), makeVersion(1, 5)}), 0)
	r = r.restartDevice()
	RequireCode(t, r.activateIncarnation(2), 0)
	RequireCode(t, r.acceptVersion(makeVersion(1, 5)), rpc.CodeConflict)
	RequireCode(t, r.acceptVersion(makeVersion(1, 6)), 0)
}

func TestFloorRefusesProposalsCopiesAndInstalls(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t)
	RequireCode(t, r.raiseFloor(makeVersion(1, 5)), 0)
	RequireCode(t, r.acceptVersion(makeVersion(1, 5)), rpc.CodeConflict)
	RequireCode(t, r.storeCopies(makeEntries(makeVersion(1, 5)), false), 0)
	r.requireVersion(version.Version{})
	r.stageInstall(makeVersion(1, 4), nil)
	RequireCode(t, r.switchUnderFirstBallot(), rpc.CodeConflict)
}

func TestCommitNeedsPromiseAndIncarnationOfSeal(t *testing.T) {
	t.Parallel()
	r, request := newTestReplica(t), &checkpointRequest{makeBallotHeader(1), makeVersion(1, 5)}
	RequireCode(t, r.promise(makeBallotHeader(2)), 0)
	RequireCode(t, r.commitCheckpoint(request), rpc.CodeNotLeader)
	request.Header = header{Ballot: r.state.Promise, Incarnation: 1}
	RequireCode(t, r.restartDevice().commitCheckpoint(request), rpc.CodeConflict)
}

func TestAdoptionNeedsMarkThatFloorClears(t *testing.T) {
	t.Parallel()
	r, request := newTestReplica(t), &checkpointRequest{makeBallotHeader(1), makeVersion(1, 5)}
	RequireCode(t, r.seal(request), 0)
	RequireCode(t, r.adoptCheckpoint(request), rpc.CodeConflict)
	RequireCode(t, r.markRepaired(request), 0)
	RequireCode(t, r.raiseFloor(request.Through), 0)
	RequireCode(t, r.adoptCheckpoint(request), rpc.CodeConflict)
}

func TestOnlyActivatedIncarnationVotes(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t).restartDevice().restartDevice()
	RequireCode(t, r.activateIncarnation(2), rpc.CodeConflict)
	RequireCode(t, r.acceptVersion(makeVersion(2, 1)), rpc.CodeRecovering)
	RequireCode(t, r.activate(&prepareRequest{Header: header{Ballot: makeVersion(2, 0).Ballot, Incarnation: 3}}, testPlacement), 0)
	RequireCode(t, r.acceptVersion(makeVersion(1, 1)), rpc.CodeNotLeader)
	RequireCode(t, r.acceptVersion(makeVersion(2, 1)), 0)
}

func TestAnnouncedIncarnationsSurviveRestart(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t)
	RequireCode(t, r.prepare(&prepareRequest{Header: makeBallotHeader(1), Incarnations: []deviceIncarnation{{2, 7}}}, testPlacement), 0)
	RequireCode(t, r.activate(&prepareRequest{Header: header{Incarnation: 1}, Incarnations: []deviceIncarnation{{3, 8}}}, testPlacement), 0)
	status, err := r.restartDevice().getStatus(catalogtest.NewMap(catalogtest.Options{PartitionCount: 1}))
	if err != nil || findIncarnation(status.Incarnations, 2) != 7 || findIncarnation(status.Incarnations, 3) != 8 {
		t.Errorf("status=%+v error=%v, expected incarnations 7 and 8", status, err)
	}
}

func TestSwitchIsRefusedUnderHigherPromise(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t)
	r.stageInstall(makeVersion(1, 5), nil)
	RequireCode(t, r.promise(makeBallotHeader(2)), 0)
	RequireCode(t, r.switchUnderFirstBallot(), rpc.CodeNotLeader)
}

func TestSwitchReplacesOnlyRecordsThatItsCheckpointCovers(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		held, expected version.Version
		source         []Entry
	}{
		{held: makeVersion(1, 4)},
		{held: makeVersion(1, 4), source: makeEntries(makeVersion(1, 3)), expected: makeVersion(1, 3)},
		{held: makeVersion(1, 6), source: makeEntries(makeVersion(1, 3)), expected: makeVersion(1, 6)},
		{held: makeVersion(1, 6), expected: makeVersion(1, 6)},
	} {
		r := newTestReplica(t)
		RequireCode(t, r.acceptVersion(test.held), 0)
		r.stageInstall(makeVersion(1, 5), test.source)
		r.requireVersion(test.held)
		RequireCode(t, r.switchUnderFirstBallot(), 0)
		r.requireVersion(test.expected)
	}
}

func TestInstallTracksConcurrentProposals(t *testing.T) {
	t.Parallel()
	for sequence, expected := range map[uint64]rpc.Code{5: rpc.CodeConflict, 6: 0} {
		r := newTestReplica(t)
		RequireCode(t, r.acceptVersion(makeVersion(1, 1)), 0)
		r.stageInstall(makeVersion(1, 5), nil)
		RequireCode(t, r.acceptVersion(makeVersion(1, sequence)), 0)
		RequireCode(t, r.switchUnderFirstBallot(), expected)
		r.requireVersion(makeVersion(1, sequence))
	}
}

func TestStagingAddsNoRecordBelowCheckpointOfCompleteReplica(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t)
	RequireCode(t, r.commitCheckpoint(&checkpointRequest{makeBallotHeader(1), makeVersion(1, 9)}), 0)
	r.stageInstall(makeVersion(1, 5), makeEntries(makeVersion(1, 3)))
	RequireCode(t, r.switchUnderFirstBallot(), 0)
	r.requireVersion(version.Version{})
}

func TestFormerHandoffStagesNoRecordInMemory(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t)
	RequireCode(t, r.raiseFloor(makeVersion(1, 5)), 0)
	r.stageInstall(makeVersion(1, 5), makeEntries(makeVersion(1, 3)))
	if r.install.byteCount != 0 {
		t.Errorf("byte_count=%d, expected 0", r.install.byteCount)
	}
	RequireCode(t, r.switchUnderFirstBallot(), 0)
	r.requireVersion(makeVersion(1, 3))
}

// The simulation never preempts a task between its reads of the markers and of the records.
func TestSnapshotIsReadAgainAfterMarkersChange(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t)
	snapshot, err := r.readSnapshot(func() error { return r.raiseFloor(makeVersion(1, 5)) })
	if err != nil || snapshot.Floor != makeVersion(1, 5) {
		t.Errorf("floor=%v error=%v, expected the raised floor", snapshot.Floor, err)
	}
}

// The simulation never runs a probe between a batch becoming visible and its callback.
func TestProbeIsRefusedBetweenSwitchAndItsMarkers(t *testing.T) {
	t.Parallel()
	var r testReplica
	var probeErr error
	r = openTestReplica(t, Disk{ID: 1, Incarnation: 1, IsNew: true, Store: memstore.New(sched.System{}, memstore.Options{
		OnDurable: func(*storage.Batch) { _, probeErr = r.readKeys(&readRequest{Keys: []catalog.Key{testKey}}) },
	})})
	r.stageInstall(makeVersion(1, 5), nil)
	RequireCode(t, r.switchUnderFirstBallot(), 0)
	RequireCode(t, probeErr, rpc.CodeOverloaded)
}

func TestPromiseOfSupersededIncarnationIsNotCounted(t *testing.T) {
	t.Parallel()
	counted, _ := countPromises(testPlacement, nil, quorum.Votes[*statusReply]{
		{Device: 1, Reply: &statusReply{Incarnation: 1}},
		{Device: 2, Reply: &statusReply{Incarnation: 1, Incarnations: []deviceIncarnation{{1, 2}}}},
	})
	if len(counted) != 1 || counted[0].Device != 2 {
		t.Errorf("counted devices=%v, expected only device 2", counted.ListDevices())
	}
}

func TestReadRules(t *testing.T) {
	t.Parallel()
	evaluateReplies := func(first record.Markers, held version.Version) ([]view, error) {
		record, _, err := inspectRecord(appendRecord(nil, makeEntries(held)[0].Record), false)
		RequireCode(t, err, 0)
		return evaluateKeys(testPlacement, quorum.Votes[*readReply]{
			{Device: 1, Reply: &readReply{Markers: first, Records: []heldRecord{{}}}},
			{Device: 2, Reply: &readReply{Records: []heldRecord{record}}},
			{Device: 3, Reply: &readReply{Records: []heldRecord{record}}},
		}, 1)
	}
	checkpoint := makeVersion(1, 5)
	_, err := evaluateReplies(record.Markers{Floor: checkpoint}, checkpoint)
	RequireCode(t, err, rpc.CodeConflict)
	complete := record.Markers{Floor: checkpoint, CompleteThrough: checkpoint, ReclaimedThrough: makeVersion(1, 4)}
	views, err := evaluateReplies(complete, checkpoint)
	if err != nil || views[0].record != nil {
		t.Fatalf("views=%+v error=%v, expected the record to be void", views, err)
	}
	if history := views[0].getContents().History; history.DiscardedThrough != complete.ReclaimedThrough ||
		history.BlobFences[0] != complete.ReclaimedThrough {
		t.Errorf("history=%+v, expected the bounds to equal reclaimed_through", history)
	}
	views, err = evaluateReplies(complete, checkpoint.Next())
	if err != nil || views[0].record == nil || views[0].isChosen {
		t.Errorf("views=%+v error=%v, expected a record that is not known to be chosen", views, err)
	}
}

func TestQueuedPredecessorIsRetained(t *testing.T) {
	t.Parallel()
	store := memstore.New(sched.System{}, memstore.Options{})
	r := openTestReplica(t, Disk{ID: 1, Incarnation: 1, IsNew: true, Store: store})
	RequireCode(t, r.acceptVersion(makeVersion(1, 1)), 0)
	store.SetCommitDelay(100 * time.Millisecond)
	done := make(chan error, 2)
	for _, sequence := range []uint64{2, 3} {
		p := proposal{Key: testKey, Record: makeEntries(makeVersion(1, sequence))[0].Record, Predecessor: new(makeVersion(1, sequence-1))}
		request := &acceptRequest{Header: makeBallotHeader(1), Proposals: []proposal{p}}
		RequireCode(t, r.accept(request, true, func() error { return nil }, func(err error) { done <- err }), 0)
	}
	RequireCode(t, <-done, 0)
	RequireCode(t, <-done, 0)
	encoded, err := store.Get(r.makePredecessorKey(makeVersion(1, 3)))
	RequireCode(t, err, 0)
	if retained, err := decodeRecord(encoded, true); err != nil || retained.GetVersion() != makeVersion(1, 2) {
		t.Errorf("version=%v error=%v, expected version=%v", retained.GetVersion(), err, makeVersion(1, 2))
	}
}

// Only a checkpoint removes skipped keys, and it needs the list of changes, which reports all of them.
func TestSkippedKeysFitInOneReply(t *testing.T) {
	t.Parallel()
	const keysPerActivation = 3200
	r, acknowledgedCount := newTestReplica(t), 0
	for first := 0; first*catalog.MaxNameLength <= rpc.MaxFrameSize; first += keysPerActivation {
		r = r.restartDevice()
		request := &prepareRequest{Header: header{Incarnation: r.device.Incarnation}}
		for index := first; index < first+keysPerActivation; index++ {
			key := catalog.MakeObjectKey(catalogtest.HotBucket, fmt.Sprintf("%-*d", catalog.MaxNameLength, index))
			request.SkippedKeys = append(request.SkippedKeys, record.SkippedKey{Key: key, Version: makeVersion(1, uint64(index+1))})
		}
		if err := r.activate(request, testPlacement); err == nil {
			acknowledgedCount += keysPerActivation
		} else if !r.isRecovering.Load() {
			t.Fatalf("the replica is active after error=%v", err)
		}
	}
	reply := testutil.MustSucceed(r.listChanges(version.Version{}, version.Highest, MaxBatchSize))
	if size := len(testutil.MustSucceed(reply.MarshalMsg(nil))); size > rpc.MaxFrameSize {
		t.Errorf("reply_size=%d, expected at most %d", size, rpc.MaxFrameSize)
	}
	if acknowledgedCount == 0 || len(reply.SkippedKeys) != acknowledgedCount {
		t.Errorf("skipped_key_count=%d, expected a positive acknowledged_count=%d", len(reply.SkippedKeys), acknowledgedCount)
	}
	RequireCode(t, r.activateIncarnation(r.device.Incarnation), 0)
}
