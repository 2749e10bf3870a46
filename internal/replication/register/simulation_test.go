package register_test

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
	"ringstore/internal/transport/rpc"
)

const (
	keyCount     = 3
	gatewayCount = 3
	// maxUnknownCount bounds the writes of one key with an unknown outcome, and so the checker's work.
	maxUnknownCount = 8
	progressTimeout = 2 * time.Minute
)

// simulation runs clients, maintenance and faults on one partition.
type simulation struct {
	*registertest.Cluster
	partition ring.PartitionID
	keys      [keyCount]catalog.Key
	faults    *sim.Injector

	activeGateways int
	clock          int64
	lastValue      uint64
	histories      [keyCount][]porcupine.Operation
	unknownCounts  [keyCount]int
	images         map[ring.NodeID]*memstore.Snapshot
	hasLostData    map[ring.NodeID]bool
	servers        []*register.Server
	// tableErr is the first difference between a version table and its store. hasSilentLoss permits those.
	tableErr      error
	hasSilentLoss bool
}

func TestSimulation(t *testing.T) {
	t.Parallel()
	simtest.RunSeeds(t, 300, runSimulation,
		"write", "read", "unknown", "checkpoint", "install", "recovery", "reproposal", "move", "fault.lose_disk",
		"reclaimed-tombstone", "surplus-record", "verified_table")
}

func TestSimulationReplaysExactly(t *testing.T) {
	t.Parallel()
	simtest.CheckReplay(t, 10, runSimulation)
}

// newSimulation returns a cluster without clients or faults. The caller must Close it.
func newSimulation(seed uint64) *simulation {
	s := &simulation{images: map[ring.NodeID]*memstore.Snapshot{}, hasLostData: map[ring.NodeID]bool{}}
	policy, bucket := ring.Hot, catalogtest.HotBucket
	if seed%4 == 0 {
		policy, bucket = ring.Cold, catalogtest.ColdBucket
	}
	s.partition = ring.MakePartitionID(policy, 0)
	timeScale := []time.Duration{20, 100, 600}[seed%3] * time.Millisecond
	for index := range s.keys {
		s.keys[index] = catalog.MakeObjectKey(bucket, fmt.Sprint("key-", index))
	}
	s.Cluster = registertest.NewCluster(registertest.Options{
		Seed: seed, Machine: swapMachine{}, OnStart: s.startMaintenance, Tables: registertest.SelectTableOptions(seed),
		Catalog: catalogtest.Options{
			NodeCount: policy.MinListLength(), SpareNodeCount: 2, PartitionCount: 1,
			Settings: []string{"tombstone-retention=0s", fmt.Sprint("checkpoint-interval=", timeScale/4)},
		},
	})
	s.faults = sim.NewInjector(s.Network, timeScale, simtest.GetTraceWriter())
	return s
}

// startLoad runs gateways and message faults until the faults are stopped.
func (s *simulation) startLoad() {
	s.faults.StartMessageFaults()
	s.Publisher.MaxDelay = s.World.DrawDuration(2 * s.faults.TimeScale)
	for range gatewayCount {
		gateway := s.NewClient(rpc.RoleGateway)
		s.activeGateways++
		gateway.Process.Go(func() { s.runGateway(gateway) })
	}
}

func runSimulation(seed uint64) (map[string]int, error) {
	s := newSimulation(seed)
	defer s.Close()
	s.startLoad()
	s.injectFaults(25)
	err := errors.Join(s.checkProgress(), s.checkHistories())
	for _, server := range s.servers {
		statistics := server.Statistics()
		s.faults.Counts["checkpoint"] += int(statistics.CheckpointCount)
		s.faults.Counts["install"] += int(statistics.InstallCount)
		s.faults.Counts["recovery"] += int(statistics.RecoveryCount)
		s.faults.Counts["reproposal"] += int(statistics.ReproposalCount)
	}
	s.faults.Counts["event"] = int(s.World.EventCount())
	return s.faults.Counts, err
}

func (s *simulation) runGateway(gateway *registertest.Client) {
	var seenValues [keyCount]uint64
	for !s.faults.IsStopped() {
		// The last key is rarely used, so its records outlive checkpoints and moves.
		o := operation{keyIndex: s.World.Random.IntN(4*keyCount-3) / 4}
		if s.World.DrawBool(0.5) && s.unknownCounts[o.keyIndex] < maxUnknownCount {
			o = s.drawWrite(o.keyIndex, seenValues[o.keyIndex])
		}
		seenValues[o.keyIndex], _ = s.runOperation(gateway, o)
		gateway.Process.Sleep(s.World.DrawDuration(s.faults.TimeScale / 2))
	}
	s.activeGateways--
}

// drawWrite returns a write of a new value or a delete. Either may have the condition that the key has the value expected.
func (s *simulation) drawWrite(keyIndex int, expected uint64) operation {
	o := operation{keyIndex: keyIndex, isWrite: true, isConditional: s.World.DrawBool(0.3), expected: expected}
	if s.World.DrawBool(0.7) {
		s.lastValue++
		o.value = s.lastValue
	}
	return o
}

func (s *simulation) runOperation(gateway *registertest.Client, o operation) (uint64, error) {
	s.clock++
	calledAt := s.clock
	value, err := executeOperation(gateway, s.keys[o.keyIndex], o)
	s.recordOperation(o, calledAt, value, err)
	return value, err
}

// recordOperation adds o to the history, unless it was refused: a refused write must never be seen.
func (s *simulation) recordOperation(o operation, calledAt int64, value uint64, err error) {
	entry := porcupine.Operation{Input: o, Call: calledAt}
	s.faults.Tracef("operation %d %+v: value=%d err=%v", entry.Call, o, value, err)
	s.clock++
	switch {
	case err == nil:
		entry.Output, entry.Return = outcome{value: value}, s.clock
		s.faults.Counts[map[bool]string{false: "read", true: "write"}[o.isWrite]]++
	case o.isWrite && rpc.GetCode(err) == rpc.CodeUnavailable:
		entry.Output, entry.Return = outcome{isUnknown: true}, math.MaxInt64
		s.unknownCounts[o.keyIndex]++
		s.faults.Counts["unknown"]++
	default:
		return
	}
	s.histories[o.keyIndex] = append(s.histories[o.keyIndex], entry)
}

func executeOperation(gateway *registertest.Client, key catalog.Key, o operation) (uint64, error) {
	if !o.isWrite {
		result, err := gateway.Records.Read(key, register.ReadOptions{Authorizer: registertest.Authorizer{}})
		if err != nil || result.Record == nil {
			return 0, err
		}
		return decodeValue(result.Record.State.Value), nil
	}
	write, err := gateway.Records.Begin(key, blob.Buffered)
	if err != nil {
		return 0, err
	}
	result, err := gateway.Records.Commit(write, register.Change{Command: o.encode(), Authorizer: registertest.Authorizer{}})
	return decodeValue(result), err
}

// startMaintenance stands in for the daemon of node, and for the controller's commit of a move.
func (s *simulation) startMaintenance(node *registertest.Node) {
	s.servers = append(s.servers, node.Server)
	node.Process.Go(func() {
		for {
			node.Process.Sleep(s.World.DrawDuration(2 * s.faults.TimeScale))
			s.verifyTables(node)
			// A failed step is repeated in a later pass.
			work, _ := node.Records.ListWork(node.ID)
			placement := catalogtest.GetPlacement(node.Source.Current(), s.partition)
			if len(work) > 0 && !placement.IsJoint() {
				s.faults.Tracef("node=%d checkpoint: %v", node.ID, node.TakeCheckpoint(s.partition))
			} else if len(work) > 0 {
				s.completeMove(node, placement)
			}
			if candidates, _ := node.Server.ListRemovalCandidates(node.Disk.ID); len(candidates) > 0 {
				s.removeRecords(node)
			}
		}
	})
}

func (s *simulation) verifyTables(node *registertest.Node) {
	if !s.hasSilentLoss && s.tableErr == nil {
		var tableCount int
		tableCount, s.tableErr = node.Server.VerifyVersionTables()
		s.faults.Counts["verified_table"] += tableCount
	}
}

func (s *simulation) completeMove(node *registertest.Node, placement ring.Placement) {
	err := node.Records.SynchronizeMove(placement)
	s.faults.Tracef("node=%d move %+v: %v", node.ID, placement, err)
	if err == nil && s.getPlacement().Epoch == placement.Epoch && s.Map().FindRebuildOrder(placement) == nil {
		s.Publisher.Publish(catalogtest.CommitMove(s.Map(), s.partition))
		s.faults.Counts["move"]++
	}
}

func (s *simulation) removeRecords(node *registertest.Node) {
	if plan, err := node.Server.PlanRecordRemoval(node.Disk.ID, s.partition); err == nil && plan != nil {
		node.Process.Sleep(s.World.DrawDuration(s.faults.TimeScale / 4))
		count, err := node.Server.ExecuteRecordRemoval(plan, func() error { return nil })
		s.faults.Tracef("node=%d removed %d of %v as %s at %v: %v", node.ID, count, plan.Keys(), plan.Reason, plan.Checkpoint, err)
		s.faults.Counts[string(plan.Reason)] += count
	}
}

// checkProgress ends all faults, except that up to f nodes stay dead, and then uses every key.
func (s *simulation) checkProgress() (err error) {
	s.endFaults()
	if !s.World.RunUntil(progressTimeout, func() bool { return s.activeGateways == 0 && !slices.ContainsFunc(s.Nodes, s.isRecovering) }) {
		return errors.New("a request or a recovery did not finish after the faults ended")
	}
	// The failure detectors and the Maps catch up.
	s.World.RunFor(4 * s.faults.TimeScale)
	gateway := s.NewClient(rpc.RoleGateway)
	isFinished := gateway.Process.Run(progressTimeout, func() {
		for step := 0; step < 3*keyCount && err == nil; step++ {
			s.lastValue++
			_, err = s.runOperation(gateway, operation{keyIndex: step / 3, isWrite: step%3 == 1, value: s.lastValue})
		}
	})
	if err != nil || !isFinished {
		return fmt.Errorf("no progress after the faults ended: %w", err)
	}
	return nil
}

func (s *simulation) checkHistories() error {
	for index, history := range s.histories {
		if !porcupine.CheckOperations(registerModel, history) {
			return fmt.Errorf("the history of key %d is not linearizable", index)
		}
	}
	return s.tableErr
}
