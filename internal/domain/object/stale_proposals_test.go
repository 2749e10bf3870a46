package object

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/storage"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// outage is a network partition that separates holders, the first primaries, from all other processes.
type outage struct {
	*fixture
	holders []ring.NodeID
	// issuer runs on the first holder, which coordinates. So no retry reaches the other side.
	issuer  *Service
	process *registertest.Node
	// acceptDelay, unless it is 0, delays the Accepts to the other side in place of dropping them.
	acceptDelay time.Duration
	hasStarted  bool
}

func (f *fixture) listVoters() (voters []ring.NodeID) {
	for _, device := range f.locateKey().Voters() {
		voters = append(voters, ring.NodeID(device))
	}
	return voters
}

// prepareOutage leaves the partition idle, so that no other primary has a reason to take over.
func (f *fixture) prepareOutage(holderCount int) *outage {
	o := &outage{fixture: f, holders: f.listVoters()[:holderCount]}
	o.process = f.cluster.Node(o.holders[0])
	o.issuer = NewService(o.process.Environment, o.process.Records, o.process.Blobs)
	checkCode(f.t, (&registertest.Client{Records: f.nodeRecords}).TakeCheckpoint(f.partition), "")
	return o
}

func (o *outage) isHolder(peer rpc.Peer) bool {
	return peer.Role == rpc.RoleNode && slices.Contains(o.holders, ring.NodeID(peer.ID))
}

// startDuring runs update, and starts the outage at the first Accept that changes the value of the key.
func (o *outage) startDuring(update func(issuer *Service) error) {
	previous := o.readRecord().State.Value
	o.cluster.Network.Intercept = func(from, to rpc.Peer, method *rpc.Descriptor, request rpc.Message) (time.Duration, bool) {
		isAccept, isCrossing := method.Name == "register.accept", o.isHolder(from) != o.isHolder(to)
		if isAccept && !o.hasStarted {
			record := reflect.ValueOf(request).Elem().FieldByName("Proposals").Index(0).FieldByName("Record").Interface().(*register.Record)
			o.hasStarted = !bytes.Equal(record.State.Value, previous)
		}
		if !o.hasStarted || !isCrossing {
			return 0, false
		}
		o.cluster.Network.SetLinkCut(to, from, true)
		o.cluster.Network.SetLinkCut(from, to, !isAccept || o.acceptDelay == 0 || !o.isHolder(from))
		return o.acceptDelay, false
	}
	var err error
	o.process.Process.Go(func() { err = update(o.issuer) })
	o.runtime.Sleep(time.Minute)
	checkCode(o.t, err, CodeServiceUnavailable)
	if !o.hasStarted {
		o.t.Fatal("the update made no proposal")
	}
}

// publishToMajority leaves the holders with their Map, and with a catalog lease as if their clocks had stood still.
func (o *outage) publishToMajority(m *catalog.Map) {
	maxDelay := o.cluster.Publisher.MaxDelay
	o.cluster.Publisher.MaxDelay = 1000 * time.Hour
	o.cluster.Publisher.Publish(m)
	o.cluster.Publisher.MaxDelay = maxDelay
	for _, node := range o.cluster.Nodes {
		if slices.Contains(o.holders, node.ID) {
			node.Source.KeepsCatalogLease = true
		} else {
			node.Source.RequestRevision(m.Revision, rpc.Peer{})
		}
	}
	o.runtime.Sleep(time.Second)
}

func (o *outage) endOutage() {
	o.cluster.Network.Intercept = nil
	o.cluster.Network.Heal()
	o.runtime.Sleep(time.Minute + o.acceptDelay)
}

func (f *fixture) readAsClient() ([]byte, error) {
	read, err := f.gateway.records.Read(f.key, register.ReadOptions{Authorizer: registertest.Authorizer{}})
	if err != nil {
		return nil, err
	}
	return read.Record.State.Value, nil
}

func (f *fixture) orderDuePurge() {
	f.updateBucket(func(bucket *catalog.Bucket) { bucket.State = catalog.BucketPurging })
}

func withdrawRemovals(bucket *catalog.Bucket) {
	bucket.State, bucket.Configurations = catalog.BucketActive, nil
}

func (f *fixture) addDueRule() {
	rules := &lifecycle.Configuration{Rules: []lifecycle.Rule{{ID: "rule", IsEnabled: true, ExpirationDays: 1, AbortUploadDays: 1}}}
	f.updateBucket(func(bucket *catalog.Bucket) {
		bucket.Configurations = map[string][]byte{LifecycleDocument: testutil.MustSucceed(EncodeLifecycle(rules))}
	})
	f.runtime.Sleep(2 * lifecycleDay)
}

// planRemovalOfKind returns the update that executes a due removal under a permit of 3 s.
func (f *fixture) planRemovalOfKind(kind RemovalKind) func(*Service) error {
	removals := testutil.MustSucceed(f.node.PlanRemovals(f.key, f.readRecord()))
	planned := removals[slices.IndexFunc(removals, func(r Removal) bool { return r.Kind == kind })]
	return func(issuer *Service) error {
		m := f.cluster.Map()
		permit := Permit{Epoch: m.Epoch, Revision: m.Revision, ExpiresAt: issuer.maps.ReferenceTime().Add(3 * time.Second).UnixMilli()}
		return issuer.ExecuteRemoval(planned, permit)
	}
}

func (f *fixture) purgeIntoTrash() {
	f.orderDuePurge()
	checkCode(f.t, f.planRemovalOfKind(PurgeVersion)(f.node), "")
	f.updateBucket(withdrawRemovals)
}

// prepareUpdate starts from a key with one version and one open upload.
func (f *fixture) prepareUpdate(name string) func(*Service) error {
	f.putObject(f.makeData(100))
	testutil.MustSucceed(f.gateway.CreateUpload(CreateUploadInput{Target: f.target}))
	kind := RemovalKind(slices.Index(machine.RemovalKindNames[:], name))
	switch name {
	case "put":
		return f.makePut(100)
	case "restore":
		f.purgeIntoTrash()
		return func(issuer *Service) error {
			_, err := issuer.Restore(f.key, false, RestoreCondition{})
			return err
		}
	case "empty-trash":
		f.purgeIntoTrash()
		f.runtime.Sleep(trashRetention)
	case "expire-version", "expire-upload":
		f.addDueRule()
	default:
		f.orderDuePurge()
	}
	return f.planRemovalOfKind(kind)
}

func (f *fixture) makePut(size int) func(*Service) error {
	data := f.makeData(size)
	return func(issuer *Service) error {
		_, err := issuer.Put(PutInput{Target: f.target, Payload: makePayload(data)})
		return err
	}
}

// outageFault describes an outage. If isUndecidable, the holders and the voters that are down at its end form a quorum.
type outageFault struct {
	name                           string
	holderCount, downCount         int
	isUndecidable, restartsHolders bool
	acceptDelay                    time.Duration
}

func TestProposalFromBeforeChangeDoesNotAlterWhatWasReadAfterIt(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"expire-version", "expire-upload", "purge-version", "purge-upload", "empty-trash", "restore", "put"} {
		for _, fault := range []outageFault{
			{name: "one disk", holderCount: 1},
			{name: "voter down", holderCount: 1, downCount: 1},
			{name: "two disks", holderCount: 2},
			{name: "one disk, undecidable", holderCount: 1, isUndecidable: true},
			{name: "two disks, undecidable", holderCount: 2, isUndecidable: true},
			{name: "restart, undecidable", holderCount: 2, isUndecidable: true, restartsHolders: true},
			{name: "late accepts", holderCount: 1, acceptDelay: 3 * time.Minute},
		} {
			t.Run(name+"/"+fault.name, func(t *testing.T) {
				runWithBothPolicies(t, func(_ *testing.T, f *fixture) {
					f.checkStaleProposal(name, fault)
				})
			})
		}
	}
}

func (f *fixture) checkStaleProposal(name string, fault outageFault) {
	update := f.prepareUpdate(name)
	o := f.prepareOutage(fault.holderCount)
	o.acceptDelay = fault.acceptDelay
	o.startDuring(update)
	switch m := f.cluster.Map(); name {
	case "put":
		// The revoked key belongs to another tenant than the bucket and the reader do.
		o.publishToMajority(catalogtest.Apply(m, catalog.Delta{Tenants: []*catalog.Tenant{{ID: 7, Name: "writer", Revision: m.Revision + 1}}}))
		f.gateway.maps.RequestRevision(m.Revision+1, rpc.Peer{})
		f.runtime.Sleep(time.Second)
		checkEqual(f.t, "has_returned", f.waitForBarrier(), true)
	case "empty-trash", "restore":
		// A pause, a longer retention and the end of a command change neither the bucket nor the tenant.
	default:
		o.publishToMajority(catalogtest.UpdateBucket(m, f.target.Bucket, withdrawRemovals))
		checkEqual(f.t, "has_returned", f.waitForBarrier(), true)
	}
	expected := testutil.MustSucceed(f.readAsClient())
	if fault.isUndecidable {
		fault.downCount = f.partition.Policy().QuorumSize() - fault.holderCount
	}
	down := f.listVoters()[fault.holderCount:][:fault.downCount]
	for _, id := range down {
		f.cluster.Node(id).Process.Pause()
		f.cluster.SetDown(id, true)
	}
	if fault.restartsHolders {
		f.restartNodes(o.holders)
	}
	o.endOutage()
	if actual, err := f.readAsClient(); err == nil && !bytes.Equal(actual, expected) || err != nil && !fault.isUndecidable {
		f.t.Fatalf("after the outage: is_unchanged=%t error=%v", bytes.Equal(actual, expected), err)
	}
	f.restartNodes(down)
	f.runtime.Sleep(time.Minute)
	if actual, err := f.readAsClient(); !bytes.Equal(actual, expected) {
		f.t.Fatalf("with all voters up: the value has changed, or error=%v", err)
	}
}

func (f *fixture) restartNodes(ids []ring.NodeID) {
	for _, id := range ids {
		f.cluster.World.Schedule(0, func() { f.cluster.Restart(id) })
	}
	f.runtime.Sleep(time.Second)
}

func (f *fixture) publishClusterVersion(clusterVersion rpc.ClusterVersion) {
	m := catalogtest.Apply(f.cluster.Map(), catalog.Delta{})
	m.ClusterVersion = clusterVersion
	f.cluster.Publisher.Publish(m)
	f.runtime.Sleep(time.Second)
}

// completePurgeLate returns the cluster time at the end of an outage, after which a later coordinator completes the purge of a new version.
func (f *fixture) completePurgeLate(outageDuration time.Duration) time.Time {
	update := f.prepareUpdate("purge-version")
	// No primary is left to take over, and afterwards no quorum can show that the removal was not chosen.
	o := f.prepareOutage(f.partition.Policy().QuorumSize() - 1)
	f.cluster.Node(f.listVoters()[len(o.holders)]).Process.Pause()
	o.startDuring(update)
	f.runtime.Sleep(outageDuration)
	endedAt := f.node.maps.ClusterTime()
	o.endOutage()
	return endedAt
}

func TestRemovalThatIsCompletedLateGetsWholeRetention(t *testing.T) {
	t.Parallel()
	for _, clusterVersion := range []rpc.ClusterVersion{rpc.ClusterVersion5, rpc.ClusterVersion6} {
		runWithBothPolicies(t, func(t *testing.T, f *fixture) {
			f.publishClusterVersion(clusterVersion)
			endedAt := f.completePurgeLate(2 * trashRetention)
			if trash := f.listTrash(); len(trash) != 1 || trash[0].RetainedSince.UnixMilli() < endedAt.UnixMilli() {
				t.Fatalf("cluster_version=%d: trash=%+v, expected one version with RetainedSince of at least %v", clusterVersion, trash, endedAt)
			}
			f.executeRemovals()
			value := f.readValue()
			if value.DropExpiredTrash(endedAt.UnixMilli()-1) || len(value.Trash) != 1 {
				t.Fatalf("cluster_version=%d: trash=%+v, expected one version that is retained from %v on", clusterVersion, value.Trash, endedAt)
			}
			f.runtime.Sleep(trashRetention + time.Minute)
			f.executeRemovals()
			checkEqual(t, "trash_count", len(f.readValue().Trash), 0)
		})
	}
}

func TestRetentionOfRemovalThatIsCompletedAfterStoppedClocksStartsAtTheNextScan(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		update := f.prepareUpdate("purge-version")
		o := f.prepareOutage(f.partition.Policy().QuorumSize() - 1)
		f.cluster.Node(f.listVoters()[len(o.holders)]).Process.Pause()
		o.startDuring(update)
		stoppedAt := f.gateway.maps.ClusterTime()
		for _, id := range o.holders {
			f.cluster.Node(id).Source.StoppedClusterTime, f.cluster.Node(id).Source.KeepsCatalogLease = stoppedAt, true
		}
		f.runtime.Sleep(2 * trashRetention)
		o.endOutage()
		checkEqual(t, "trash_count", len(f.readValue().Trash), 1)
		for _, id := range o.holders {
			f.cluster.Node(id).Source.StoppedClusterTime, f.cluster.Node(id).Source.KeepsCatalogLease = time.Time{}, false
		}
		runScan := func(expectedCount int) {
			t.Helper()
			f.executeRemovals()
			checkEqual(t, "trash_count", len(f.readValue().Trash), expectedCount)
		}
		runScan(1)
		f.runtime.Sleep(trashRetention / 2)
		runScan(1)
		f.runtime.Sleep(trashRetention)
		runScan(0)
	})
}

func TestRemovalThatIsCompletedLateMovesNoEarlierDeleteIntoAnUndelete(t *testing.T) {
	t.Parallel()
	for _, clusterVersion := range []rpc.ClusterVersion{rpc.ClusterVersion5, rpc.ClusterVersion6} {
		runWithBothPolicies(t, func(t *testing.T, f *fixture) {
			f.publishClusterVersion(clusterVersion)
			var ids []VersionID
			f.runSteps("enable put purge delete:0", &ids)
			f.runtime.Sleep(time.Minute)
			scope := UndeleteScope{Since: f.node.maps.ClusterTime().UnixMilli()}
			f.completePurgeLate(time.Minute)
			checkEqual(t, "trash_count", len(f.readValue().Trash), 2)
			f.publishClusterVersion(rpc.ClusterVersion6)
			f.updateBucket(withdrawRemovals)
			testutil.MustSucceed(f.node.Restore(f.key, true, RestoreCondition{Scope: scope}))
			versions := f.listVersions()
			if clusterVersion == rpc.ClusterVersion5 {
				testutil.ExpectFailure(t, "a late completion before cluster version 6 moves an earlier delete into an undelete", len(versions) == 2)
			} else if len(versions) != 1 || versions[0].VersionID == ids[0] {
				t.Errorf("version_count=%d, expected only the successor of version_id=%s, which was deleted before since=%d", len(versions), ids[0], scope.Since)
			}
		})
	}
}

func TestVotersRefuseRemovalThatArrivesLate(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		update := f.prepareUpdate("empty-trash")
		o := f.prepareOutage(1)
		o.acceptDelay = 3 * time.Minute
		o.startDuring(func(issuer *Service) error {
			// No higher ballot refuses the Accepts.
			intercept := f.cluster.Network.Intercept
			f.cluster.Network.Intercept = func(from, to rpc.Peer, method *rpc.Descriptor, request rpc.Message) (time.Duration, bool) {
				delay, isDropped := intercept(from, to, method, request)
				return delay, isDropped || method.Name == "register.prepare"
			}
			return update(issuer)
		})
		f.runtime.Sleep(o.acceptDelay)
		o.endOutage()
		if trashCount := len(f.readValue().Trash); trashCount != 1 {
			t.Errorf("trash_count=%d, expected 1", trashCount)
		}
	})
}

func TestUnchosenPutWithLostBlobDoesNotReplaceVersion(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(_ *testing.T, f *fixture) {
		expected := f.makeData(blob.MaxInlineSize + 1)
		f.putObject(expected)
		previous := f.readValue().Versions[0].Blob.ID
		o := f.prepareOutage(1)
		o.startDuring(f.makePut(128 << 10))
		for _, node := range f.cluster.Nodes {
			var batch storage.Batch
			checkCode(f.t, node.Disk.Blobs.ScanCopies(f.partition, f.key, f.key.PrefixEnd(), func(stored blob.CopyInfo) bool {
				if stored.Header.ID != previous {
					batch.DeleteBlob(blob.Address{Partition: f.partition, Owner: f.key, CopyID: stored.Header.CopyID()}.StorageKey())
				}
				return true
			}), "")
			checkCode(f.t, node.Store.Commit(&batch, func(error) {}), "")
		}
		o.endOutage()
		f.checkContents(GetInput{}, expected)
	})
}

// loseThirdPrimary leaves a failed write on two primaries, and empties the disk of the third. It returns the value before that write.
func (f *fixture) loseThirdPrimary(startOutage func(*outage, func(*Service) error)) []byte {
	update := f.prepareUpdate("put")
	o := f.prepareOutage(2)
	startOutage(o, update)
	f.updateBucket(withdrawRemovals)
	checkEqual(f.t, "has_returned", f.waitForBarrier(), true)
	expected := testutil.MustSucceed(f.readAsClient())
	lost := f.listVoters()[2]
	f.cluster.World.Schedule(0, func() { f.cluster.RestartWithLoss(lost, nil) })
	o.endOutage()
	return expected
}

// loseDiskAfterOutage reports whether the failed write of loseThirdPrimary takes effect.
func (f *fixture) loseDiskAfterOutage(startOutage func(*outage, func(*Service) error)) (hasChanged bool) {
	expected := f.loseThirdPrimary(startOutage)
	actual := testutil.MustSucceed(f.readAsClient())
	checkEqual(f.t, "recovering_count", f.cluster.Node(f.listVoters()[2]).Server.Statistics().RecoveringCount, 0)
	return !bytes.Equal(actual, expected)
}

// The lost disk may have held the only other copy of the latest chosen record, so nothing can give the proof any more.
func TestObsoleteProposalDoesNotBlockRecoveryOfLostDisk(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.loseThirdPrimary((*outage).crashWithoutPredecessor)
		f.requireUndecided()
		checkEqual(t, "recovering_count", f.cluster.Node(f.listVoters()[2]).Server.Statistics().RecoveringCount, 0)
		testutil.RequireNoError(t, f.readNeighborKey())
		f.cluster.Publisher.Publish(catalogtest.OrderRebuild(f.cluster.Map(), f.partition))
		f.runtime.Sleep(time.Minute)
		f.checkHead("", "")
	})
}
