package storage

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"ringstore/internal/base/sched"
	"ringstore/internal/testing/testutil"
)

// generateKey returns few distinct keys, of which many share their first 8 bytes or differ only in trailing zeros.
func generateKey(random *rand.Rand) string {
	prefix := []string{"r", "r\x00", "r-common-", "s-common-"}[random.IntN(4)]
	return prefix + []string{"", strconv.Itoa(random.IntN(120))}[min(random.IntN(20), 1)] + strings.Repeat("\x00", random.IntN(2))
}

func compareIterator(iterator Iterator, expected contents, lower, upper, target string) error {
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(expected)), func(key string) bool { return key < lower || key >= upper })
	if isValid := iterator.Last(); isValid != (len(keys) > 0) || isValid && (string(iterator.Key()) != keys[len(keys)-1] || iterator.Next()) {
		return fmt.Errorf("Last() = %v in [%q, %q), expected the last of %q", isValid, lower, upper, keys)
	}
	// Most of these seeks move forward by a few keys, and some stay or move back.
	random := rand.New(rand.NewPCG(uint64(len(keys)), 0))
	for index := 0; index < len(keys); index += random.IntN(7) - 1 {
		index = max(index, 0)
		seekKey := keys[index] + strings.Repeat("\x00", random.IntN(2))
		position, _ := slices.BinarySearch(keys, seekKey)
		isValid := iterator.SeekGE([]byte(seekKey))
		if isValid != (position < len(keys)) ||
			isValid && (string(iterator.Key()) != keys[position] || string(iterator.Value()) != expected[keys[position]]) {
			return fmt.Errorf("SeekGE(%q) = %v at key=%q, expected the first of %q", seekKey, isValid, iterator.Key(), keys[position:])
		}
	}
	position, _ := slices.BinarySearch(keys, target)
	for isValid := iterator.SeekGE([]byte(target)); isValid; isValid = iterator.Next() {
		if position == len(keys) || string(iterator.Key()) != keys[position] || string(iterator.Value()) != expected[keys[position]] {
			return fmt.Errorf("key=%q in [%q, %q) or its value is wrong, expected the first of %q", iterator.Key(), lower, upper, keys[position:])
		}
		position++
	}
	if position < len(keys) {
		return fmt.Errorf("the iterator lacks keys=%q", keys[position:])
	}
	return iterator.Close()
}

func TestIndexMatchesModelAcrossFlushes(t *testing.T) {
	device, random, expected := openDevice(t, buildFaultOptions(newFaultFS())), rand.New(rand.NewPCG(1, 2)), contents{}
	defer device.Close()
	var verifyOldIterator func() error
	for step := range 600 {
		var batch Batch
		for range 1 + random.IntN(30) {
			if key := generateKey(random); random.IntN(5) < 1+step/100%2*3 {
				batch.Delete([]byte(key))
				delete(expected, key)
			} else {
				expected[key] = strconv.Itoa(step) + strings.Repeat("v", random.IntN(300)+random.IntN(1000)/999*arenaChunkBytes)
				batch.Set([]byte(key), []byte(expected[key]))
			}
		}
		testutil.RequireNoError(t, CommitAndWait(sched.System{}, device, &batch))
		if random.IntN(20) == 0 {
			testutil.RequireNoError(t, device.flusher.flushBuffer())
		}
		for range 30 {
			key := generateKey(random)
			if value := testutil.MustSucceed(device.Get([]byte(key))); string(value) != expected[key] {
				t.Fatalf("step=%d: Get(%q) = %.10q, expected %.10q", step, key, value, expected[key])
			}
		}
		if verifyOldIterator != nil {
			testutil.RequireNoError(t, verifyOldIterator())
		}
		lower, upper, target, snapshot := generateKey(random), generateKey(random), generateKey(random), maps.Clone(expected)
		iterator := testutil.MustSucceed(device.NewIterator([]byte(lower), []byte(upper)))
		// After a failure the device's Close would wait for the iterator.
		defer iterator.Close()
		verifyOldIterator = func() error { return compareIterator(iterator, snapshot, lower, upper, target) }
	}
	testutil.RequireNoError(t, verifyOldIterator())
}

// Batch n gives every key the value n, while flushes move the keys from the buffers to the tables and the cache.
func TestConcurrentReadsSeeWholeBatchesDuringFlushes(t *testing.T) {
	const batchCount, keyCount = 400, 40
	options := buildFaultOptions(newFaultFS())
	options.CacheBytes = 64
	device := openDevice(t, options)
	defer device.Close()
	var acknowledgedCount atomic.Int64
	var tasks errgroup.Group
	repeat := func(step func(minNumber int) error) {
		tasks.Go(func() (err error) {
			for number := 0; number < batchCount && err == nil; number = int(acknowledgedCount.Load()) {
				err = step(number)
			}
			return err
		})
	}
	repeat(func(int) error { return device.flusher.flushBuffer() })
	repeat(func(minNumber int) error {
		for key := range keyCount {
			value, err := device.Get([]byte{'k', byte(key)})
			if len(value) < minNumber || err != nil {
				return fmt.Errorf("key=%d has batch=%d after batch=%d was visible: %w", key, len(value), minNumber, err)
			}
			minNumber = len(value)
		}
		return nil
	})
	repeat(func(minNumber int) error {
		state, err := readContents(device)
		if values := slices.Compact(slices.Collect(maps.Values(state))); minNumber > 0 &&
			(len(state) != keyCount || len(values) != 1 || len(values[0]) < minNumber) {
			return errors.Join(err, fmt.Errorf("a snapshot after batch=%d has %d keys and %d values", minNumber, len(state), len(values)))
		}
		return err
	})
	for number := range batchCount {
		var batch Batch
		for key := range keyCount {
			batch.Set([]byte{'k', byte(key)}, make([]byte, number+1))
		}
		testutil.RequireNoError(t, CommitAndWait(sched.System{}, device, &batch))
		acknowledgedCount.Add(1)
	}
	testutil.RequireNoError(t, tasks.Wait())
}

func TestCacheRefusesValueReadBeforeFlush(t *testing.T) {
	device, key := openDevice(t, buildFaultOptions(newFaultFS())), []byte("key")
	defer device.Close()
	flushCount := device.index.cache.flushCount.Load()
	testutil.RequireNoError(t, errors.Join(setValueWithReserve(device, "key", []byte("new")), device.flusher.flushBuffer()))
	device.index.cache.addValue(key, hashKey(key), []byte("old"), flushCount)
	if value := testutil.MustSucceed(device.Get(key)); string(value) != "new" {
		t.Errorf("Get() = %q, expected the flushed value", value)
	}
}

func TestCachedBlobReadAllocatesNothing(t *testing.T) {
	device, data := openTemporaryDevice(t), make([]byte, 4096)
	key, allocate := []byte("key"), func(int) []byte { return data }
	testutil.RequireNoError(t, putBlob(device, "key", data))
	for range 2 {
		if count := testing.AllocsPerRun(1000, func() { _, _, _ = device.ReadBlob(key, 0, allocate) }); count > 0 {
			t.Errorf("allocation_count=%v, expected 0", count)
		}
		testutil.RequireNoError(t, device.flusher.flushBuffer())
	}
}
