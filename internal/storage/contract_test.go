package storage_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/storage"
	"ringstore/internal/storage/memstore"
)

// storeFixture is an open store. restart replaces it with one that has the same durable state.
type storeFixture struct {
	*testing.T
	storage.Store
	restart func()
}

func runOnEachStore(t *testing.T, test func(f *storeFixture)) {
	t.Run("memstore", func(t *testing.T) {
		options := memstore.Options{MaxCommitLatency: 100 * time.Microsecond}
		store := memstore.New(sched.System{}, options)
		f := &storeFixture{T: t, Store: store}
		f.restart = func() {
			store.Crash()
			store = memstore.Open(sched.System{}, store.Snapshot(), options)
			f.Store = store
		}
		test(f)
	})
	t.Run("device", func(t *testing.T) {
		options := storage.Options{Directory: t.TempDir(), ClusterID: "cluster", DeviceID: 1, AllowEmpty: true}
		options.PermitsFormat5 = func() bool { return true }
		f := &storeFixture{T: t}
		device, err := storage.Open(options)
		f.check(err)
		f.Store = device
		f.restart = func() {
			f.check(device.Close())
			device, err = storage.Open(options)
			f.check(err)
			f.Store = device
		}
		test(f)
		f.check(device.Close())
	})
}

func (f *storeFixture) check(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *storeFixture) commit(build func(batch *storage.Batch)) {
	f.Helper()
	var batch storage.Batch
	build(&batch)
	f.check(storage.CommitAndWait(sched.System{}, f.Store, &batch))
}

func (f *storeFixture) prepare(data []byte) storage.PreparedBlob {
	f.Helper()
	var batch storage.Batch
	batch.PutBlob(nil, nil, storage.PreparedBlob{Data: data})
	f.check(f.PrepareBlobs(&batch))
	return batch.Operations[0].Blob
}

func (f *storeFixture) expectValue(key, expected string) {
	f.Helper()
	peeked, err := f.Peek([]byte(key))
	f.check(err)
	cached, isCached, err := f.PeekCached([]byte(key))
	f.check(err)
	if string(peeked) != expected || isCached && string(cached) != expected {
		f.Fatalf("key=%q: Peek() = %q and PeekCached() = %q, expected %q", key, peeked, cached, expected)
	}
	value, err := f.Get([]byte(key))
	if err != nil || string(value) != expected || (value == nil) != (expected == "") {
		f.Fatalf("Get(%q) = %q, %v, expected %q", key, value, err, expected)
	}
}

func (f *storeFixture) expectBlob(key, expectedHeader string, expected []byte) {
	f.Helper()
	for _, offset := range []int{0, len(expected) / 3, len(expected)} {
		var data []byte
		header, size, err := f.ReadBlob([]byte(key), offset, func(size int) []byte {
			data = make([]byte, size-offset)
			return data
		})
		if err != nil || string(header) != expectedHeader || size != len(expected) || !bytes.Equal(data, expected[offset:]) {
			f.Fatalf("ReadBlob(%q, %d) = %q, %d, %v, expected %q and the %d stored bytes", key, offset, header, size,
				err, expectedHeader, len(expected))
		}
	}
}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return data
}

func TestValuesAndSequenceSurviveRestart(t *testing.T) {
	runOnEachStore(t, func(f *storeFixture) {
		f.commit(func(batch *storage.Batch) {
			batch.Set([]byte("a"), []byte("1"))
			batch.Set([]byte("b"), []byte("2"))
			batch.Set([]byte("a"), []byte("3"))
		})
		f.commit(func(*storage.Batch) {})
		f.commit(func(batch *storage.Batch) { batch.Delete([]byte("b")) })
		for range 2 {
			f.expectValue("a", "3")
			f.expectValue("b", "")
			if status := f.Status(); status.Sequence != 2 || status.IsFull || status.IsOffline || status.FreeBytes == 0 {
				f.Fatalf("Status() = %+v, expected sequence 2 on a writable store", status)
			}
			f.restart()
		}
	})
}

func TestIteratorReadsBoundedSnapshot(t *testing.T) {
	runOnEachStore(t, func(f *storeFixture) {
		f.commit(func(batch *storage.Batch) {
			for _, key := range []string{"a", "b", "c", "d"} {
				batch.Set([]byte(key), []byte(key+key))
			}
			batch.PutBlob([]byte("bb"), nil, f.prepare([]byte("blob")))
		})
		testCases := []struct {
			lower, upper []byte
			expected     []string
		}{
			{nil, nil, []string{"aa", "bb", "cc", "dd"}},
			{[]byte("b"), []byte("d"), []string{"bb", "cc"}},
			{[]byte("bb"), []byte("z"), []string{"cc", "dd"}},
			{[]byte("x"), []byte("y"), nil},
			{nil, []byte("a"), nil},
			{[]byte("c"), []byte("b"), nil},
		}
		var iterators []storage.Iterator
		for _, testCase := range testCases {
			iterator, err := f.NewIterator(testCase.lower, testCase.upper)
			f.check(err)
			iterators = append(iterators, iterator)
		}
		f.commit(func(batch *storage.Batch) { batch.Delete([]byte("c")) })
		for i, iterator := range iterators {
			var values []string
			for isValid := iterator.SeekGE(nil); isValid; isValid = iterator.Next() {
				values = append(values, string(iterator.Value()))
			}
			expected := testCases[i].expected
			hasLast := iterator.Last()
			if !slices.Equal(values, expected) || hasLast != (len(expected) > 0) || hasLast && iterator.Key()[0] != expected[len(expected)-1][0] {
				f.Errorf("case %d: values=%q has_last=%t, expected %q", i, values, hasLast, expected)
			}
			f.check(iterator.Close())
		}
	})
}

func TestBlobLifecycle(t *testing.T) {
	for _, size := range []int{0, 1, 4096, 512<<10 - 1, 512 << 10, 8<<20 + 1001} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			runOnEachStore(t, func(f *storeFixture) {
				key, data := []byte("\x00key"), generateBytes(size)
				f.commit(func(batch *storage.Batch) {
					batch.PutBlob(key, []byte("replaced"), f.prepare(generateBytes(size+1)))
					batch.PutBlob(key, []byte("first"), f.prepare(data))
				})
				f.expectBlob(string(key), "first", data)
				f.expectValue(string(key), "")
				f.commit(func(batch *storage.Batch) { batch.SetBlobHeader(key, []byte("second")) })
				f.restart()
				f.expectBlob(string(key), "second", data)
				if _, _, err := f.ReadBlob(key, 1, func(size int) []byte { return make([]byte, max(size, 1)) }); err == nil {
					f.Fatal("ReadBlob read past the end of the blob")
				}
				f.commit(func(batch *storage.Batch) {
					batch.DeleteBlob(key)
					batch.SetBlobHeader(key, []byte("ignored"))
				})
				if _, _, err := f.ReadBlob(key, 0, nil); !errors.Is(err, storage.ErrBlobNotFound) {
					f.Fatalf("ReadBlob of a deleted blob = %v, expected ErrBlobNotFound", err)
				}
			})
		})
	}
}

func TestScanBlobsHonorsBoundsAndStops(t *testing.T) {
	runOnEachStore(t, func(f *storeFixture) {
		f.commit(func(batch *storage.Batch) {
			for i, key := range []string{"a", "b", "c", "d"} {
				batch.PutBlob([]byte(key), []byte("h"+key), f.prepare(make([]byte, i)))
				batch.Set([]byte(key+"1"), []byte("value"))
			}
		})
		expectScan := func(ranges []storage.KeyRange, limit int, expected ...string) {
			var visited []string
			f.check(f.ScanBlobs(ranges, func(key, header []byte, size int) bool {
				visited = append(visited, fmt.Sprintf("%s %s %d", key, header, size))
				return len(visited) < limit
			}))
			if !slices.Equal(visited, expected) {
				f.Errorf("ScanBlobs(%v) visited %q, expected %q", ranges, visited, expected)
			}
		}
		makeRange := func(lower, upper string) storage.KeyRange {
			return storage.KeyRange{Lower: []byte(lower), Upper: []byte(upper)}
		}
		expectScan([]storage.KeyRange{makeRange("b", "d")}, 9, "b hb 1", "c hc 2")
		expectScan([]storage.KeyRange{{Lower: []byte("d")}}, 9, "d hd 3")
		expectScan([]storage.KeyRange{{}}, 1, "a ha 0")
		expectScan(nil, 9)
		expectScan([]storage.KeyRange{makeRange("c", "b")}, 9)
		several := []storage.KeyRange{makeRange("a", "a0"), makeRange("a5", "a6"), makeRange("b", "c"), makeRange("d", "e"), makeRange("x", "y")}
		expectScan(several, 9, "a ha 0", "b hb 1", "d hd 3")
		expectScan(several, 2, "a ha 0", "b hb 1")
	})
}

func TestCallbacksRunInOrderAfterVisibility(t *testing.T) {
	runOnEachStore(t, func(f *storeFixture) {
		const batchCount = 3000
		var completed []int
		var pending sync.WaitGroup
		for i := range batchCount {
			var batch storage.Batch
			if i%3 != 2 {
				batch.Set(fmt.Append(nil, "key", i), make([]byte, 4000))
			}
			pending.Add(1)
			f.check(f.Commit(&batch, func(commitErr error) {
				defer pending.Done()
				completed = append(completed, i)
				if value, err := f.Get(fmt.Append(nil, "key", i-i%3/2)); commitErr != nil || value == nil {
					f.Errorf("batch %d is not visible in its callback: %v, %v", i, commitErr, err)
				}
			}))
		}
		pending.Wait()
		if len(completed) != batchCount || !slices.IsSorted(completed) {
			f.Fatalf("callbacks ran in the order %v", completed)
		}
	})
}

func TestConcurrentReadsSeeWholeBatches(t *testing.T) {
	runOnEachStore(t, func(f *storeFixture) {
		const batchCount = 200
		var acknowledgedCount atomic.Int32
		var readers sync.WaitGroup
		for range 2 {
			readers.Go(func() {
				for ; acknowledgedCount.Load() < batchCount; runtime.Gosched() {
					minLength := int(acknowledgedCount.Load())
					first, _ := f.Get([]byte("first"))
					header, _, _ := f.ReadBlob([]byte("blob"), 0, nil)
					last, _ := f.Get([]byte("last"))
					if lengths := []int{minLength, len(first), len(header), len(last)}; !slices.IsSorted(lengths) {
						f.Errorf("consecutive reads saw batches %v, expected ascending order", lengths)
						return
					}
				}
			})
		}
		for i := range batchCount {
			f.commit(func(batch *storage.Batch) {
				value := make([]byte, i+1)
				batch.Set([]byte("first"), value)
				batch.PutBlob([]byte("blob"), value, f.prepare(nil))
				batch.Set([]byte("last"), value)
			})
			acknowledgedCount.Add(1)
		}
		readers.Wait()
	})
}
