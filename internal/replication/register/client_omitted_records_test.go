package register_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/replication/register/versiontable"
	"ringstore/internal/storage"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestOnlySourceReadsFromClusterVersion6(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		clusterVersion            rpc.ClusterVersion
		readCount, overwriteCount int
	}{{rpc.ClusterVersion5, 3, 4}, {rpc.ClusterVersion6, 1, 1}} {
		c := newScriptedClusterWithOptions(t, registertest.Options{Machine: swapMachine{}, ClusterVersion: testCase.clusterVersion})
		c.writeValue(firstKey, 1)
		c.writeValue(secondKey, 1)
		c.requireNoError(c.takeCheckpoint())
		c.World.RunFor(time.Second)
		c.requireLookups("read", memstore.LookupCounts{RecordCount: testCase.readCount}, func() { c.requireValue(firstKey, 1) })
		c.requireLookups("read a batch", memstore.LookupCounts{RecordCount: 2 * testCase.readCount}, func() {
			c.requireNoError(c.runTask(c.daemon, func() error {
				_, err := c.daemon.Records.ReadBatch(hotPartition, []catalog.Key{firstKey, secondKey}, register.ReadOptions{})
				return err
			}))
		})
		c.requireLookups("overwrite", memstore.LookupCounts{RecordCount: testCase.overwriteCount}, func() { c.writeValue(firstKey, 2) })
	}
}

// The gateway of a primary selects it as the source.
func TestSourceWithoutLatestRecordCostsOneCall(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 100)
	key, older := c.readStoredRecord(2)
	c.writeValue(firstKey, 1)
	c.requireNoError(c.takeCheckpoint())
	c.overwriteStoredRecord(2, key, older)
	c.World.RunFor(time.Second)
	c.requireLookups("read", memstore.LookupCounts{RecordCount: 2}, func() {
		if calls := c.readAtNode(2, 1); len(calls) != 3 {
			t.Errorf("remote_calls=%v, expected two probes and one fetch", calls)
		}
	})
}

func TestCollidingKeyIsNeverReturned(t *testing.T) {
	t.Parallel()
	c := newScriptedClusterWithOptions(t, registertest.Options{Machine: swapMachine{}, Tables: versiontable.Options{IgnoredBitCount: 32}})
	c.writeValue(secondKey, 2)
	c.requireNoError(c.takeCheckpoint())
	c.requireValue(firstKey, 0)
	// Node 3 then has only secondKey, in a version above that of firstKey.
	c.dropRequests("register.accept", 3)
	c.writeValue(firstKey, 1)
	c.dropRequests("")
	for value := uint64(1); value <= omittedValueCount; value++ {
		c.writeValue(secondKey, 100+value)
		for id := ring.NodeID(1); id <= 5; id++ {
			c.readAtNode(id, 1)
		}
	}
}

// The coordinator marks its omitted record as chosen, and replaces it with a proposal before the reader fetches it.
func TestFetchDoesNotReturnLaterProposal(t *testing.T) {
	t.Parallel()
	const proposedValue = 100
	fetchCount := 0
	for value := uint64(1); value <= omittedValueCount; value++ {
		c := newScriptedCluster(t, swapMachine{})
		c.writeKeys(0, int(value))
		c.dropRequests("register.accept", 2)
		c.writeValue(firstKey, value)
		reader, probeCount := &c.Node(2).Client, 0
		c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			if method.Name == "register.probe" && to.ID == 1 {
				probeCount++
				if probeCount == 2 {
					fetchCount++
					c.gateway.Process.Go(func() { _, _ = executeOperation(c.gateway, firstKey, operation{isWrite: true, value: proposedValue}) })
					return 7 * time.Millisecond, false
				}
			}
			return 0, method.Name == "register.accept"
		}
		var readValue uint64
		reader.Process.Run(200*time.Millisecond, func() { readValue, _ = executeOperation(reader, firstKey, operation{}) })
		if readValue == proposedValue {
			t.Errorf("value=%d: the read has returned a proposal that only the coordinator holds", value)
		}
	}
	if fetchCount == 0 {
		t.Error("no read has fetched an omitted record")
	}
}

func TestReadFallsBackIfOmittingVoterFails(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.requireNoError(c.takeCheckpoint())
	probeCounts := map[uint32]int{}
	c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if method.Name != "register.probe" {
			return 0, false
		}
		probeCounts[to.ID]++
		return 0, to.ID == 2 || to.ID == 1 && probeCounts[1] > 1
	}
	reader := &c.Node(2).Client
	var value uint64
	if !reader.Process.Run(time.Second, func() { value, _ = executeOperation(reader, firstKey, operation{}) }) || value != 1 {
		t.Errorf("value=%d probe_counts=%v, expected value=1 within a second", value, probeCounts)
	}
}

// One primary silently loses the checkpointed record of a key, or reverts to an older one. Its table may know that or not. No probe
// reaches a handoff, so every quorum can outvote it.
func TestSimulationWithSilentlyOlderRecords(t *testing.T) {
	t.Parallel()
	simtest.RunSeeds(t, 100, func(seed uint64) (map[string]int, error) {
		s := newSimulation(seed)
		defer s.Close()
		s.hasSilentLoss = true
		gateway := s.NewClient(rpc.RoleGateway)
		for range 4 {
			keyIndex := s.World.Random.IntN(keyCount)
			if err := errors.Join(s.revertRecord(gateway, keyIndex), s.readFromPrimaries(gateway)); err != nil {
				return nil, err
			}
			if err := s.writeNextValue(gateway, keyIndex); err != nil {
				return nil, err
			}
		}
		return s.faults.Counts, s.checkHistories()
	}, "older_record", "lost_record", "read")
}

func (s *simulation) writeNextValue(gateway *registertest.Client, keyIndex int) (err error) {
	s.lastValue++
	gateway.Process.Run(progressTimeout, func() {
		_, err = s.runOperation(gateway, operation{keyIndex: keyIndex, isWrite: true, value: s.lastValue})
	})
	return err
}

func (s *simulation) revertRecord(gateway *registertest.Client, keyIndex int) error {
	id, storageKey := ring.NodeID(sim.DrawElement(s.World, s.getPlacement().Primaries()...)), register.MakeRecordKey(s.partition, s.keys[keyIndex])
	node := s.Node(id)
	older := testutil.MustSucceed(node.Store.Get(storageKey))
	if err := s.writeNextValue(gateway, keyIndex); err != nil {
		return err
	}
	var batch storage.Batch
	counter := "lost_record"
	if older == nil {
		batch.Delete(storageKey)
	} else {
		counter = "older_record"
		batch.Set(storageKey, older)
	}
	node.Process.Run(time.Minute, func() {
		if node.TakeCheckpoint(s.partition) == nil && storage.CommitAndWait(node.Process, node.Store, &batch) == nil {
			s.faults.Counts[counter]++
		}
	})
	for _, other := range s.Nodes {
		if s.World.DrawBool(0.3) {
			s.Restart(other.ID)
		}
	}
	if !s.WaitUntilActive(progressTimeout) {
		return errors.New("a recovery did not finish")
	}
	return nil
}

func (s *simulation) readFromPrimaries(gateway *registertest.Client) (err error) {
	primaries := catalogtest.GetPlacement(s.Map(), s.partition).Primaries()
	s.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if method.Name != "register.probe" {
			return 0, false
		}
		return sim.DrawElement(s.World, 0, 0, 30*time.Millisecond), !slices.Contains(primaries, ring.DeviceID(to.ID))
	}
	gateway.Process.Run(progressTimeout, func() {
		for step := 0; step < 5*keyCount && err == nil; step++ {
			_, err = s.runOperation(gateway, operation{keyIndex: step % keyCount})
		}
	})
	s.Network.Intercept = nil
	return err
}
