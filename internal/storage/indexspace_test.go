package storage

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"ringstore/internal/base/sched"
	"ringstore/internal/testing/testutil"
)

func generateIncompressibleValue(size int) []byte {
	value := make([]byte, size)
	for index := range value {
		value[index] = byte(rand.Uint32())
	}
	return value
}

// makeScatteredKey makes all flushes overlap, as the keys of objects do.
func makeScatteredKey(index int) []byte { return fmt.Appendf(nil, "key%08x", uint32(index)*2654435761) }

const flushCount, valuesPerFlush, unmergedValueBytes = 20, 50, 4 << 10

// buildUnmergedIndex returns a closed device whose next compaction rewrites its whole index.
func buildUnmergedIndex(t *testing.T) (*faultFS, Options) {
	filesystem := newFaultFS()
	options := buildFaultOptions(filesystem)
	options.tuning.walBytes, options.tuning.minSegmentBytes = 256<<10, 64<<10
	device := openDevice(t, options)
	testutil.RequireNoError(t, device.Close())
	database := testutil.MustSucceed(pebble.Open(device.paths.getIndexPath(), &pebble.Options{
		FS: filesystem, Logger: indexLogger{index: device.index}, DisableWAL: true,
		DisableAutomaticCompactions: true, L0StopWritesThreshold: 2 * flushCount,
	}))
	for index := range flushCount * valuesPerFlush {
		testutil.RequireNoError(t, database.Set(makeScatteredKey(index), generateIncompressibleValue(unmergedValueBytes), pebble.NoSync))
		if (index+1)%valuesPerFlush == 0 {
			testutil.RequireNoError(t, database.Flush())
		}
	}
	testutil.RequireNoError(t, database.Close())
	return filesystem, options
}

// maxCompactionDelay prevents a deadlock if Open waits for a compaction.
const maxCompactionDelay = time.Minute

type delayedCompactionFS struct {
	vfs.FS
	resumed <-chan struct{}
}

func (f delayedCompactionFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if classifyIndexFile(name, category) == compactionWrite {
		<-f.resumed
	}
	return f.FS.Create(name, category)
}

func TestDeletesLeaveSpaceOfRunningIndexCompaction(t *testing.T) {
	filesystem, options := buildUnmergedIndex(t)
	filesystem.capacityBytes = filesystem.countUsedBytes() + 6<<20
	resumed, resumeCompactions := context.WithTimeout(t.Context(), maxCompactionDelay)
	options.FS = delayedCompactionFS{filesystem, resumed.Done()}
	device := openDevice(t, options)
	// A delete of an object first adds entries to the index.
	var err error
	for index := 0; err == nil; index++ {
		err = setValueWithReserve(device, fmt.Sprint("tombstone", index), generateIncompressibleValue(unmergedValueBytes))
	}
	resumeCompactions()
	if !errors.Is(err, ErrCompacting) {
		t.Errorf("setValueWithReserve() = %v, expected ErrCompacting", err)
	}
	if availableBytes := device.space.measure().availableBytes; availableBytes < flushCount*valuesPerFlush*unmergedValueBytes {
		t.Errorf("available_bytes=%d are too few for the compaction", availableBytes)
	}
	closeFullDevice(t, device)
}

func TestIndexCompactionIsUrgentOnSmallFilesystem(t *testing.T) {
	for capacityBytes, expected := range map[int]Priority{1 << 30: PriorityUrgent, 1 << 40: PriorityMaintenance} {
		filesystem := newFaultFS()
		filesystem.capacityBytes = capacityBytes
		device := openDevice(t, buildFaultOptions(filesystem))
		if priority := device.index.getCompactionPriority(); priority != expected {
			t.Errorf("capacity_bytes=%d: priority=%v, expected %v", capacityBytes, priority, expected)
		}
		testutil.RequireNoError(t, device.Close())
	}
}

func TestIndexCompactionThatDoesNotFitReturnsItsSpace(t *testing.T) {
	filesystem, options := buildUnmergedIndex(t)
	filesystem.capacityBytes = filesystem.countUsedBytes() + 1<<20
	device := openDevice(t, options)
	testutil.RequireNoError(t, waitUntil("the compaction lacks space", func() bool {
		usage, _ := filesystem.GetDiskUsage(testDirectory)
		return usage.AvailBytes < tableWriteBytes/2 || device.index.database.Metrics().Compact.CancelledCount > 0
	}))
	// These blobs exceed the write-ahead log and the reserve file, so they need the space that the compaction has taken.
	for index := range 400 {
		testutil.RequireNoError(t, waitUntil("a batch that uses the reserve commits", func() bool {
			batch := Batch{UsesReserve: true}
			batch.PutBlob(makeScatteredKey(index), nil, PreparedBlob{Data: make([]byte, 1500)})
			return CommitAndWait(sched.System{}, device, &batch) == nil
		}))
	}
	filesystem.runLocked(func() { filesystem.capacityBytes = 1 << 40 })
	testutil.RequireNoError(t, waitUntil("the index is compacted", func() bool {
		return device.index.database.Metrics().Levels[0].Sublevels < maxPacedSublevelCount
	}))
	testutil.RequireNoError(t, device.Close())
	device = openDevice(t, buildFaultOptions(filesystem.cloneAfterPowerLoss(selectNone)))
	for index := range flushCount * valuesPerFlush {
		if value, err := device.Get(makeScatteredKey(index)); len(value) != unmergedValueBytes {
			t.Fatalf("index=%d: value_size=%d error=%v, expected %d bytes", index, len(value), err, unmergedValueBytes)
		}
	}
	testutil.RequireNoError(t, device.Close())
}

// separateIndexFS gives the index of buildFaultOptions a filesystem of its own.
type separateIndexFS struct {
	*faultFS
	indexCapacityBytes int
}

func (f separateIndexFS) countAvailableIndexBytes() int {
	availableBytes := f.indexCapacityBytes
	if directory := f.findInode("/flash"); directory != nil {
		directory.visitFiles("", func(_ string, file *inode) { availableBytes -= len(file.data) })
	}
	return max(availableBytes, 0)
}

func (f separateIndexFS) checkIndexWrite(call, name string) error {
	if call == "write" && strings.HasPrefix(name, "/flash") && f.countAvailableIndexBytes() == 0 {
		return syscall.ENOSPC
	}
	return nil
}

func (f separateIndexFS) GetDiskUsage(path string) (usage vfs.DiskUsage, _ error) {
	if !strings.HasPrefix(path, "/flash") {
		return f.faultFS.GetDiskUsage(path)
	}
	f.runLocked(func() { usage.AvailBytes = uint64(f.countAvailableIndexBytes()) })
	usage.TotalBytes, usage.UsedBytes = uint64(f.indexCapacityBytes), uint64(f.indexCapacityBytes)-usage.AvailBytes
	return usage, nil
}

func TestWritesResumeAfterIndexHasFilledFilesystem(t *testing.T) {
	const capacityBytes, valueBytes = 8 << 20, 8 << 10
	for name, isSeparate := range map[string]bool{"one filesystem": false, "index directory": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			filesystem := newFaultFS()
			options := buildFaultOptions(filesystem)
			options.tuning.walBytes, options.tuning.minSegmentBytes, options.tuning.writeBufferBytes = 256<<10, 128<<10, 256<<10
			if isSeparate {
				separate := separateIndexFS{filesystem, capacityBytes}
				options.FS, filesystem.intercept = separate, separate.checkIndexWrite
			} else {
				options.IndexDirectory, filesystem.capacityBytes = "", capacityBytes
			}
			device := openDevice(t, options)
			keyCount := 0
			addValue := func() error {
				var batch Batch
				batch.Set(makeScatteredKey(keyCount), generateIncompressibleValue(valueBytes))
				err := CommitAndWait(sched.System{}, device, &batch)
				if err == nil {
					keyCount++
				} else if !errors.Is(err, ErrNoSpace) {
					t.Fatal(err)
				}
				return err
			}
			// A running compaction fills the device only for a moment.
			for refusalCount := 0; refusalCount < 200; time.Sleep(time.Millisecond) {
				if addValue() != nil {
					refusalCount++
				}
			}
			deletedCount := keyCount
			if deletedCount*valueBytes < capacityBytes/5 {
				t.Fatalf("the device is full at key_count=%d", deletedCount)
			}
			for index := range deletedCount {
				testutil.RequireNoError(t, waitUntil("a delete commits", func() bool {
					batch := Batch{UsesReserve: true}
					batch.Delete(makeScatteredKey(index))
					return CommitAndWait(sched.System{}, device, &batch) == nil
				}))
			}
			testutil.RequireNoError(t, waitUntil("new values take a quarter of the filesystem and 3/4 of the freed space", func() bool {
				return addValue() == nil && (keyCount-deletedCount)*valueBytes >= capacityBytes/4 && keyCount-deletedCount >= deletedCount*3/4
			}))
			closeFullDevice(t, device)
		})
	}
}
