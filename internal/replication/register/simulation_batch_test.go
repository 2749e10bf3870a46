package register_test

import (
	"errors"
	"testing"

	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
	"ringstore/internal/transport/rpc"
)

// A gateway and a background worker read and write in batches, beside the single operations and the faults of TestSimulation.
func TestSimulationWithBatches(t *testing.T) {
	t.Parallel()
	simtest.RunSeeds(t, 60, func(seed uint64) (map[string]int, error) {
		s := newSimulation(seed)
		defer s.Close()
		s.startLoad()
		s.startBatchClient(rpc.RoleGateway, registertest.Authorizer{})
		s.startBatchClient(rpc.RoleNode, nil)
		for range 4 {
			s.injectFaults(5)
			s.faults.InjectFaults(1, []sim.Fault{
				{Name: "full_disk", Weight: 1, Inject: s.fillDisk},
				{Name: "offline_disk", Weight: 1, Inject: s.failDisk},
			})
		}
		return s.faults.Counts, errors.Join(s.checkProgress(), s.checkHistories())
	}, "batched_read", "batched_write", "internal_write", "unknown", "move", "reclaimed-tombstone", "verified_table")
}

// startBatchClient starts a client whose updates are internal if authorizer is nil.
func (s *simulation) startBatchClient(role rpc.Role, authorizer register.Authorizer) {
	client := s.NewClient(role)
	s.activeGateways++
	client.Process.Go(func() {
		for !s.faults.IsStopped() {
			seenValues := s.readAllKeys(client, authorizer)
			client.Process.Sleep(s.World.DrawDuration(s.faults.TimeScale / 2))
			s.writeRandomBatch(client, authorizer, seenValues)
			client.Process.Sleep(s.World.DrawDuration(2 * s.faults.TimeScale))
		}
		s.activeGateways--
	})
}

func (s *simulation) readAllKeys(client *registertest.Client, authorizer register.Authorizer) (values [keyCount]uint64) {
	s.clock++
	calledAt := s.clock
	entries, err := client.Records.ReadBatch(s.partition, s.keys[:], register.ReadOptions{Authorizer: authorizer})
	for index, entry := range entries {
		if entry.Record != nil {
			values[index] = decodeValue(entry.Record.State.Value)
		}
		s.recordOperation(operation{keyIndex: index}, calledAt, values[index], err)
		s.faults.Counts["batched_read"]++
	}
	return values
}

// writeRandomBatch may write a key more than once.
func (s *simulation) writeRandomBatch(client *registertest.Client, authorizer register.Authorizer, seenValues [keyCount]uint64) {
	s.clock++
	calledAt := s.clock
	var operations []operation
	var writes []register.BatchedWrite
	for range 2 + s.World.Random.IntN(3) {
		keyIndex := s.World.Random.IntN(2*keyCount-1) / 2
		if s.unknownCounts[keyIndex] >= maxUnknownCount/2 {
			continue
		}
		write, err := client.Records.Begin(s.keys[keyIndex], blob.Buffered)
		if err != nil {
			return
		}
		o := s.drawWrite(keyIndex, seenValues[keyIndex])
		change := register.Change{Command: o.encode(), Authorizer: authorizer}
		operations, writes = append(operations, o), append(writes, register.BatchedWrite{Write: write, Change: change})
	}
	client.Records.CommitBatch(writes)
	for index, write := range writes {
		s.recordOperation(operations[index], calledAt, decodeValue(write.Result), write.Err)
		if write.Err == nil {
			s.faults.Counts[map[bool]string{false: "batched_write", true: "internal_write"}[authorizer == nil]]++
		}
	}
}
