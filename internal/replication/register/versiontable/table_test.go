package versiontable

import (
	"errors"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"testing"

	"ringstore/internal/replication/version"
	"ringstore/internal/testing/testutil"
)

// modelStore is a store whose changes a Table follows.
type modelStore struct {
	*Table
	random   *rand.Rand
	records  map[int]version.Version
	sequence uint64
}

func (s *modelStore) computeFingerprint(key int) Fingerprint {
	return s.pool.ComputeFingerprint(strconv.Itoa(key))
}

// beginChange makes a change visible in the store, and returns it for FinishChanges.
func (s *modelStore) beginChange(key int, isRemoval bool) []Change {
	s.sequence += 1 << 28
	changes := []Change{{Fingerprint: s.computeFingerprint(key), Held: s.records[key]}}
	delete(s.records, key)
	if !isRemoval {
		s.records[key] = version.Version{Ballot: version.Ballot{Counter: s.random.Uint32N(3)}, Sequence: s.sequence}
		changes[0].Next = s.records[key]
	}
	s.BeginChanges(changes)
	return changes
}

func (s *modelStore) requireEqualTable(t *testing.T, keyCount int) {
	t.Helper()
	stored := map[Fingerprint][]version.Version{}
	for key, v := range s.records {
		stored[s.computeFingerprint(key)] = append(stored[s.computeFingerprint(key)], v)
	}
	testutil.RequireNoError(t, s.Verify(stored))
	for key := range keyCount {
		versions := stored[s.computeFingerprint(key)]
		found, isKnown := s.FindVersion(s.computeFingerprint(key))
		if isKnown != (len(versions) <= 1) || isKnown && found != append(versions, version.Version{})[0] {
			t.Fatalf("key=%d: version=%v is_known=%t, but the store has versions=%v", key, found, isKnown, versions)
		}
	}
}

func TestTableEqualsStoreAfterScanWithConcurrentChanges(t *testing.T) {
	const keyCount = 3000
	for _, ignoredBitCount := range []int{0, 20, 24, 30} {
		pool := NewPool(Options{IgnoredBitCount: ignoredBitCount}, 1)
		s := &modelStore{Table: pool.NewTable(false), random: rand.New(rand.NewPCG(1, 2)), records: map[int]version.Version{}}
		var queue [][]Change
		runChanges := func(changeCount int, removalShare float64, maxQueueLength int) {
			for range changeCount {
				queue = append(queue, s.beginChange(s.random.IntN(keyCount), s.random.Float64() < removalShare))
			}
			for ; len(queue) > maxQueueLength; queue = queue[1:] {
				s.FinishChanges(queue[0])
			}
		}
		runChanges(keyCount, 0.2, 50)
		builder := s.NewBuilder()
		for key := range keyCount {
			if v, isStored := s.records[key]; isStored {
				testutil.RequireNoError(t, builder.AddRecord(s.computeFingerprint(key), v))
			}
			runChanges(2, 0.3, 50)
		}
		testutil.RequireNoError(t, builder.Finish())
		builder.Close()
		for _, removalShare := range []float64{0.3, 0, 0.95, 0.1} {
			runChanges(3*keyCount, removalShare, 0)
			s.requireEqualTable(t, keyCount)
		}
		for _, key := range slices.Sorted(maps.Keys(s.records)) {
			s.FinishChanges(s.beginChange(key, true))
		}
		s.requireEqualTable(t, keyCount)
		if pool.UsedBytes() != 0 {
			t.Errorf("ignored_bit_count=%d: an empty table has used_bytes=%d", ignoredBitCount, pool.UsedBytes())
		}
	}
}

func TestFingerprintIsUnknownDuringItsChanges(t *testing.T) {
	table := NewPool(Options{}, 1).NewTable(true)
	first, second := version.Version{Sequence: 1}, version.Version{Sequence: 2}
	creation, replacement := []Change{{Next: first}}, []Change{{Held: first, Next: second}}
	for index, step := range []struct {
		run      func([]Change)
		changes  []Change
		expected version.Version
	}{
		{table.BeginChanges, creation, version.Version{}},
		{table.BeginChanges, replacement, version.Version{}},
		{table.FinishChanges, creation, version.Version{}},
		{table.CancelChanges, replacement, first},
	} {
		step.run(step.changes)
		if found, isKnown := table.FindVersion(0); found != step.expected || isKnown == step.expected.IsZero() {
			t.Errorf("step=%d: version=%v is_known=%t, expected version=%v", index, found, isKnown, step.expected)
		}
	}
}

func TestTableAboveMemoryLimitIsDiscarded(t *testing.T) {
	const maxBytes = 10_000
	pool := NewPool(Options{MaxBytes: maxBytes}, 1)
	table := pool.NewTable(true)
	for index := range uint64(maxBytes / entryBytes) {
		changes := []Change{{Fingerprint: Fingerprint(index), Next: version.Version{Sequence: 1 + index}}}
		table.BeginChanges(changes)
		table.FinishChanges(changes)
		if pool.UsedBytes() > maxBytes {
			t.Fatalf("used_bytes=%d exceeds max_bytes=%d", pool.UsedBytes(), maxBytes)
		}
	}
	if _, isKnown := table.FindVersion(0); isKnown || pool.UsedBytes() != 0 || pool.IncompleteCount() != 1 {
		t.Fatalf("is_known=%t used_bytes=%d incomplete_count=%d, expected a discarded table", isKnown, pool.UsedBytes(), pool.IncompleteCount())
	}
	builder := table.NewBuilder()
	defer builder.Close()
	var err error
	for index := uint64(0); index < maxBytes && err == nil; index++ {
		err = builder.AddRecord(Fingerprint(index), version.Version{Sequence: 1 + index})
	}
	if !errors.Is(err, ErrMemoryLimit) {
		t.Errorf("the scan has error=%v, expected %v", err, ErrMemoryLimit)
	}
}

// 18 million records must fit into a quarter of storage.DefaultMemoryBytes, which allows 14.9 bytes for each.
func TestMemoryPerRecord(t *testing.T) {
	const tableCount, recordCount, maxRecordBytes = 20, 13_000, 13.5
	measureHeap := func() float64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc)
	}
	for _, isScanned := range []bool{false, true} {
		pool, initialBytes := NewPool(Options{}, 1), measureHeap()
		var tables []*Table
		for range tableCount {
			table := pool.NewTable(!isScanned)
			builder := table.NewBuilder()
			for index := range recordCount {
				change := Change{Fingerprint: pool.ComputeFingerprint(strconv.Itoa(index)), Next: version.Version{Sequence: uint64(1 + index)}}
				if isScanned {
					testutil.RequireNoError(t, builder.AddRecord(change.Fingerprint, change.Next))
				} else {
					table.FinishChanges([]Change{change})
				}
			}
			if isScanned {
				testutil.RequireNoError(t, builder.Finish())
			}
			builder.Close()
			tables = append(tables, table)
		}
		heapBytes, countedBytes := (measureHeap()-initialBytes)/tableCount/recordCount, float64(pool.UsedBytes())/tableCount/recordCount
		t.Logf("is_scanned=%t heap_bytes=%.2f counted_bytes=%.2f", isScanned, heapBytes, countedBytes)
		if max(heapBytes, countedBytes) > maxRecordBytes {
			t.Errorf("is_scanned=%t: a record takes more than %v bytes", isScanned, maxRecordBytes)
		}
		runtime.KeepAlive(tables)
	}
}
