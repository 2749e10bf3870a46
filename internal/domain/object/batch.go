package object

import (
	"slices"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

const (
	// maxKeyMutationCount bounds the mutations of one key in a round. About 40 versions fill the trash of a record.
	maxKeyMutationCount = 64
	// keyWorkConcurrency bounds the reads and the paging that precede or follow a round.
	keyWorkConcurrency = 32
)

// batchedMutation is a Delete or Remove command, and its outcome.
type batchedMutation struct {
	h      objectRequest
	m      mutation
	result machine.Result
	err    error
	// isRefused means that err is a refusal by the Machine.
	isRefused bool
}

// batchSteps holds what commitBatches leaves to its caller. All are called concurrently.
type batchSteps struct {
	// prepare returns the mutation at index.
	prepare func(index int) (objectRequest, mutation, error)
	// checkRound precedes each round. Its error becomes that of the remaining mutations of the batch.
	checkRound func() error
	// onUnavailable, unless it is nil, follows a mutation that has failed for lack of devices.
	onUnavailable func()
}

// commitBatches is commitWithPaging for each of mutations, of which the caller has set only the key. Those of one bucket and one
// partition form batches, of which concurrency run at once.
func (s *Service) commitBatches(mutations []batchedMutation, concurrency int, steps batchSteps) {
	type batchKey struct {
		bucket    catalog.BucketID
		partition ring.PartitionID
		onlyKey   catalog.Key
	}
	var groups [][]int
	groupIndexes, m := map[batchKey]int{}, s.maps.Current()
	for index := range mutations {
		groupIndex := len(groups)
		// A key that cannot be located stays alone, and its own steps report the error.
		if placement, err := m.Locate(mutations[index].m.key); err == nil {
			key := batchKey{bucket: mutations[index].m.key.Bucket(), partition: placement.Partition}
			if !m.ClusterVersion.Permits(rpc.GateVersion6) {
				// Each update is then a request of its own, which concurrency must bound.
				key.onlyKey = mutations[index].m.key
			}
			if _, found := groupIndexes[key]; !found {
				groupIndexes[key] = groupIndex
			}
			groupIndex = groupIndexes[key]
		}
		if groupIndex == len(groups) {
			groups = append(groups, nil)
		}
		groups[groupIndex] = append(groups[groupIndex], index)
	}
	sched.ForEach(s.runtime, len(groups), concurrency, func(groupIndex int) {
		for indexes := range slices.Chunk(groups[groupIndex], register.MaxBatchedWrites) {
			s.commitBatch(s.prepareRuns(mutations, indexes, steps), steps)
		}
	})
}

// prepareRuns returns, for each key, its mutations at indexes that steps.prepare has not refused.
func (s *Service) prepareRuns(mutations []batchedMutation, indexes []int, steps batchSteps) (runs [][]*batchedMutation) {
	sched.ForEach(s.runtime, len(indexes), keyWorkConcurrency, func(position int) {
		b := &mutations[indexes[position]]
		b.h, b.m, b.err = steps.prepare(indexes[position])
	})
	runIndexes := make(map[catalog.Key]int, len(indexes))
	for _, index := range indexes {
		b := &mutations[index]
		if b.err != nil {
			continue
		}
		if _, found := runIndexes[b.m.key]; !found {
			runIndexes[b.m.key], runs = len(runs), append(runs, nil)
		}
		runs[runIndexes[b.m.key]] = append(runs[runIndexes[b.m.key]], b)
	}
	return runs
}

// commitBatch ends because each round finishes at least the first mutation of each run.
func (s *Service) commitBatch(runs [][]*batchedMutation, steps batchSteps) {
	for len(runs) > 0 {
		if err := steps.checkRound(); err != nil {
			failMutations(slices.Concat(runs...), err)
			return
		}
		var round []*batchedMutation
		for _, run := range runs {
			round = append(round, run[:min(len(run), maxKeyMutationCount)]...)
		}
		s.commitRound(round)
		if steps.onUnavailable != nil && slices.ContainsFunc(round, (*batchedMutation).isUnavailable) {
			steps.onUnavailable()
		}
		runs = slices.DeleteFunc(runs, func(run []*batchedMutation) bool {
			return len(run) <= maxKeyMutationCount && !slices.ContainsFunc(run, (*batchedMutation).needsPaging)
		})
		sched.ForEach(s.runtime, len(runs), keyWorkConcurrency, func(index int) { runs[index] = advanceRun(runs[index]) })
		runs = slices.DeleteFunc(runs, func(run []*batchedMutation) bool { return len(run) == 0 })
	}
}

func failMutations(mutations []*batchedMutation, err error) {
	for _, b := range mutations {
		b.result, b.err, b.isRefused = machine.Result{}, err, false
	}
}

func (b *batchedMutation) isUnavailable() bool {
	code := GetCode(b.err)
	return code == CodeServiceUnavailable || code == CodeSlowDown
}

func (b *batchedMutation) needsPaging() bool { return isPagingRefusal(b.err) || b.result.ShouldSpill }

// commitRound sends each of round once.
func (s *Service) commitRound(round []*batchedMutation) {
	writes := make([]register.BatchedWrite, len(round))
	for index, b := range round {
		write, err := b.h.beginWrite(b.m.key, blob.Buffered)
		if err != nil {
			// The others would wait as long for the same partition.
			failMutations(round, err)
			return
		}
		writes[index] = register.BatchedWrite{Write: write, Change: b.h.makeChange(&b.m, nil)}
	}
	s.records.CommitBatch(writes)
	for index, b := range round {
		b.result, b.err = decodeResult(writes[index].Result, writes[index].Err)
		b.isRefused = b.err != nil && writes[index].Err == nil && hasNoEffect(writes[index].Result, nil)
	}
}

// advanceRun does the paging for which a round has asked, and returns the mutations of the next round and those after it.
func advanceRun(run []*batchedMutation) (remaining []*batchedMutation) {
	sent, unsent := run[:min(len(run), maxKeyMutationCount)], run[min(len(run), maxKeyMutationCount):]
	hasPaged, shouldSpill := false, false
	for _, b := range sent {
		switch {
		case hasPaged && b.isRefused:
			// The refusal may be due to the earlier mutation that the round has not applied.
			remaining = append(remaining, b)
		case isPagingRefusal(b.err):
			b.result, b.err = b.h.retryWithPaging(&b.m, b.err)
			hasPaged = true
		}
		shouldSpill = shouldSpill || b.result.ShouldSpill
	}
	sent[0].h.spillIfRequested(machine.Result{ShouldSpill: shouldSpill})
	remaining = append(remaining, unsent...)
	if slices.ContainsFunc(sent, (*batchedMutation).isUnavailable) {
		failMutations(remaining, ErrNotAttempted)
		return nil
	}
	attachPagedVersions(remaining[:min(len(remaining), maxKeyMutationCount)])
	return remaining
}

// attachPagedVersions spares the mutations of one key a refusal with machine.CodeNeedsPage. After an error, that refusal and
// retryWithPaging follow, and report it.
func attachPagedVersions(run []*batchedMutation) {
	if len(run) == 0 || run[0].m.key.Kind() != catalog.KindObject {
		return
	}
	value, err := run[0].h.readValue()
	for index := 0; err == nil && len(value.Pages) > 0 && index < len(run); index++ {
		b := run[index]
		if err = b.h.attachPagedVersion(&b.m, &value); err != nil {
			b.m.command.Page = nil
		}
	}
}
