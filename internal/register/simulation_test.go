package register_test

import (
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"ringstore/internal/blob"
	"ringstore/internal/catalog"
	"ringstore/internal/catalog/catalogtest"
	"ringstore/internal/register"
	"ringstore/internal/register/registertest"
	"ringstore/internal/ring"
	"ringstore/internal/rpc"
	"ringstore/internal/sched"
	"ringstore/internal/storage/memstore"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestSimulation")
	seedCount = flag.Int("seed-count", 300, "number of seeds of TestSimulation")
	isTracing = flag.Bool("trace-events", false, "print the events of TestSimulation")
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
	// timeScale is the typical duration of a fault. Other intervals derive from it.
	timeScale time.Duration

	isStopping     bool
	activeGateways int
	clock          int64
	lastValue      uint64
	histories      [keyCount][]porcupine.Operation
	unknownCounts  [keyCount]int
	images         map[ring.NodeID]*memstore.Snapshot
	hasLostData    map[ring.NodeID]bool
	servers        []*register.Server
	counts         map[string]int
}

func TestSimulation(t *testing.T) {
	if *isTracing {
		slog.SetLogLoggerLevel(slog.LevelDebug)
	}
	var mutex sync.Mutex
	var failureCount atomic.Int64
	totals := map[string]int{}
	sched.ForEach(sched.System{}, *seedCount, runtime.GOMAXPROCS(0), func(index int) {
		if failureCount.Load() >= 5 {
			return
		}
		seed := *firstSeed + uint64(index)
		counts, err := runSimulation(seed)
		if err != nil {
			failureCount.Add(1)
			t.Errorf("seed=%d: %v", seed, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		for name, count := range counts {
			totals[name] += count
		}
	})
	t.Log(totals)
	for _, name := range []string{"write", "read", "unknown", "checkpoint", "install", "recovery", "reproposal", "move", "loss", "reclaimed_tombstone", "surplus_record"} {
		if totals[name] == 0 && *seedCount >= 100 {
			t.Errorf("no seed covered %q", name)
		}
	}
}

func TestSimulationReplaysExactly(t *testing.T) {
	for seed := range uint64(10) {
		first, _ := runSimulation(seed)
		if second, _ := runSimulation(seed); fmt.Sprint(first) != fmt.Sprint(second) {
			t.Errorf("seed=%d: counts are %v, then %v", seed, first, second)
		}
	}
}

func runSimulation(seed uint64) (map[string]int, error) {
	s := &simulation{images: map[ring.NodeID]*memstore.Snapshot{}, hasLostData: map[ring.NodeID]bool{}, counts: map[string]int{}}
	policy, bucket := ring.Hot, catalogtest.HotBucket
	if seed%4 == 0 {
		policy, bucket = ring.Cold, catalogtest.ColdBucket
	}
	s.partition, s.timeScale = ring.MakePartitionID(policy, 0), []time.Duration{20, 100, 600}[seed%3]*time.Millisecond
	for index := range s.keys {
		s.keys[index] = catalog.MakeObjectKey(bucket, fmt.Sprint("key-", index))
	}
	s.Cluster = registertest.NewCluster(registertest.Options{
		Seed: seed, Machine: swapMachine{}, OnStart: s.startMaintenance,
		Catalog: catalogtest.Options{
			NodeCount: policy.MinListLength(), SpareNodeCount: 2, PartitionCount: 1,
			Settings: []string{"tombstone-retention=0s", fmt.Sprint("checkpoint-interval=", s.timeScale/4)},
		},
	})
	defer s.Close()
	s.selectNetworkFaults()
	for range gatewayCount {
		gateway := s.NewClient(rpc.RoleGateway)
		s.activeGateways++
		gateway.Process.Go(func() { s.runGateway(gateway) })
	}
	s.injectFaults(25)
	err := errors.Join(s.checkProgress(), s.checkHistories())
	for _, server := range s.servers {
		statistics := server.Statistics()
		s.counts["checkpoint"] += int(statistics.CheckpointCount)
		s.counts["install"] += int(statistics.InstallCount)
		s.counts["recovery"] += int(statistics.RecoveryCount)
		s.counts["reproposal"] += int(statistics.ReproposalCount)
	}
	s.counts["event"] = int(s.World.EventCount())
	return s.counts, err
}

func (s *simulation) tracef(format string, arguments ...any) {
	if *isTracing {
		fmt.Printf("%s %s\n", s.World.Now().Format("04:05.000000"), fmt.Sprintf(format, arguments...))
	}
}

func (s *simulation) runGateway(gateway *registertest.Client) {
	var seenValues [keyCount]uint64
	for !s.isStopping {
		// The last key is rarely used, so its records outlive checkpoints and moves.
		o := operation{keyIndex: s.World.Random.IntN(4*keyCount-3) / 4}
		if o.isWrite = s.World.DrawBool(0.5) && s.unknownCounts[o.keyIndex] < maxUnknownCount; o.isWrite {
			o.isConditional, o.expected = s.World.DrawBool(0.3), seenValues[o.keyIndex]
			if s.World.DrawBool(0.7) {
				s.lastValue++
				o.value = s.lastValue
			}
		}
		seenValues[o.keyIndex], _ = s.runOperation(gateway, o)
		gateway.Process.Sleep(s.World.DrawDuration(s.timeScale / 2))
	}
	s.activeGateways--
}

// runOperation adds o to the history, unless it was refused: a refused write must never be seen.
func (s *simulation) runOperation(gateway *registertest.Client, o operation) (uint64, error) {
	s.clock++
	entry := porcupine.Operation{Input: o, Call: s.clock}
	value, err := executeOperation(gateway, s.keys[o.keyIndex], o)
	s.tracef("operation %d %+v: value=%d err=%v", entry.Call, o, value, err)
	s.clock++
	switch {
	case err == nil:
		entry.Output, entry.Return = outcome{value: value}, s.clock
		s.counts[map[bool]string{false: "read", true: "write"}[o.isWrite]]++
	case o.isWrite && rpc.GetCode(err) == rpc.CodeUnavailable:
		entry.Output, entry.Return = outcome{isUnknown: true}, math.MaxInt64
		s.unknownCounts[o.keyIndex]++
		s.counts["unknown"]++
	default:
		return 0, err
	}
	s.histories[o.keyIndex] = append(s.histories[o.keyIndex], entry)
	return value, err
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
			node.Process.Sleep(s.World.DrawDuration(2 * s.timeScale))
			// A failed step is repeated in a later pass.
			work, _ := node.Records.ListWork(node.ID)
			placement := catalogtest.GetPlacement(node.Source.Current(), s.partition)
			if len(work) > 0 && !placement.IsJoint() {
				s.tracef("node=%d checkpoint: %v", node.ID, node.TakeCheckpoint(s.partition))
			} else if len(work) > 0 {
				s.completeMove(node, placement)
			}
			if candidates, _ := node.Server.ListRemovalCandidates(node.Disk.ID); len(candidates) > 0 {
				s.removeRecords(node)
			}
		}
	})
}

func (s *simulation) completeMove(node *registertest.Node, placement ring.Placement) {
	err := node.Records.SynchronizeMove(placement)
	s.tracef("node=%d move %+v: %v", node.ID, placement, err)
	if err == nil && s.getPlacement().Epoch == placement.Epoch {
		s.Publisher.Publish(catalogtest.CommitMove(s.Map(), s.partition))
		s.counts["move"]++
	}
}

func (s *simulation) removeRecords(node *registertest.Node) {
	if plan, err := node.Server.PlanRecordRemoval(node.Disk.ID, s.partition); err == nil && plan != nil {
		node.Process.Sleep(s.World.DrawDuration(s.timeScale / 4))
		count, err := node.Server.ExecuteRecordRemoval(plan, func() error { return nil })
		s.tracef("node=%d removed %d of %v as %s at %v: %v", node.ID, count, plan.Keys(), plan.Reason, plan.Checkpoint, err)
		s.counts[string(plan.Reason)] += count
	}
}

// checkProgress ends all faults, except that up to f nodes stay dead, and then uses every key.
func (s *simulation) checkProgress() (err error) {
	s.isStopping = true
	s.endFaults()
	if !s.World.RunUntil(progressTimeout, func() bool { return s.activeGateways == 0 && !slices.ContainsFunc(s.Nodes, s.isRecovering) }) {
		return errors.New("a request or a recovery did not finish after the faults ended")
	}
	// The failure detectors and the Maps catch up.
	s.World.RunFor(4 * s.timeScale)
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
	return nil
}
