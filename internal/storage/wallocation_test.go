package storage

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ringstore/internal/testing/testutil"
)

const indexWALPath = "/flash/" + indexDirectoryName + "/" + walName

// buildIndexWALOptions permits format 5 if isPermitted returns true. The workload then wraps the ring twice.
func buildIndexWALOptions(filesystem *faultFS, isPermitted func() bool) Options {
	options := buildFaultOptions(filesystem)
	options.PermitsFormat5 = isPermitted
	if isPermitted() {
		options.tuning.walBytes /= indexWALFactor
	}
	return options
}

// makeIndexWALWorkload permits format 5 after format4Count batches.
func makeIndexWALWorkload(format4Count, batchCount int) func(*faultFS, *atomic.Uint64) error {
	return func(filesystem *faultFS, acknowledgedCount *atomic.Uint64) (err error) {
		isPermitted := func() bool { return acknowledgedCount.Load() >= uint64(format4Count) }
		device, err := Open(buildIndexWALOptions(filesystem, isPermitted))
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, device.Close()) }()
		for _, batch := range workloadBatches[:batchCount] {
			err := waitUntil("the format is upgraded", func() bool { return device.hasFormat5() == isPermitted() || device.life.isStopped() })
			if err := errors.Join(err, prepareAndCommit(device, batch.Operations...)); err != nil {
				return err
			}
			acknowledgedCount.Add(1)
		}
		return nil
	}
}

var indexWALWorkloads = map[string]func(*faultFS, *atomic.Uint64) error{
	"new": makeIndexWALWorkload(0, len(workloadBatches)), "moved": makeIndexWALWorkload(2, 8),
}

func runOnIndexWALWorkloads(t *testing.T, test func(t *testing.T, points []crashPoint, run func(*faultFS, *atomic.Uint64) error)) {
	for name, run := range indexWALWorkloads {
		t.Run(name, func(t *testing.T) {
			points, err := crashPoint{description: name, filesystem: newFaultFS()}.recordCrashPoints(run)
			testutil.RequireNoError(t, err)
			if last := points[len(points)-1].filesystem; last.findInode(indexWALPath) == nil || last.findInode(walPath) != nil {
				t.Fatalf("files=%v, expected a write-ahead log only in the directory of the index", listFiles(last))
			}
			test(t, points, run)
		})
	}
}

func TestIndexWALSurvivesCrashAtEveryCall(t *testing.T) {
	runOnIndexWALWorkloads(t, func(t *testing.T, points []crashPoint, _ func(*faultFS, *atomic.Uint64) error) {
		runCases(t, len(points), func(i int) error {
			return errors.Join(
				points[i].verifyRestarts(2), points[i].losePower(selectNone).verifyRestarts(1), points[i].losePower(selectRandomly(i)).verifyRestarts(1))
		})
	})
}

func TestIndexWALSurvivesErrorAtEveryCall(t *testing.T) {
	runOnIndexWALWorkloads(t, func(t *testing.T, points []crashPoint, run func(*faultFS, *atomic.Uint64) error) {
		runCases(t, 2*len(points), func(i int) error {
			return points[0].verifyInjectedError(run, i/2, []error{syscall.EIO, syscall.ENOSPC}[i%2])
		})
	})
}

// verifyRevertedDisk opens newer with the root directory disk of older. It expects a refusal, a reported loss, or every acknowledged
// batch. The exception is a state that a crash of the whole device could have left, which only Status.Sequence shows:
// that of older, with the batch in progress and at most one unrecorded frame.
func verifyRevertedDisk(newer, older crashPoint, disk string) (damageOutcome, error) {
	filesystem := newer.filesystem.cloneAfterPowerLoss(selectAll)
	directoryChange{disk: older.filesystem.cloneAfterPowerLoss(selectAll).root.entries[disk]}.applyTo(filesystem.root.entries)
	options := buildFaultOptions(filesystem)
	options.AllowEmpty = false
	device, err := Open(options)
	if errors.Is(err, ErrCorrupt) || errors.Is(err, ErrEmptyDirectory) {
		return outcomeRefusal, nil
	} else if err != nil {
		return 0, err
	}
	status := device.Status()
	state, err := readContents(device)
	switch err := errors.Join(err, device.Close()); {
	case err != nil:
		return 0, err
	case status.HasLostData && isStateWithLostBlobs(state, expectedContents[status.Sequence]):
		return outcomeLoss, nil
	case !maps.Equal(state, expectedContents[status.Sequence]):
		return 0, fmt.Errorf("wrong contents for status=%+v", status)
	case status.Sequence < newer.acknowledgedCount && (disk == "data" || status.Sequence > older.acknowledgedCount+2):
		return 0, fmt.Errorf("sequence=%d acknowledged_count=%d, and no loss is reported", status.Sequence, newer.acknowledgedCount)
	}
	return outcomeWhole, nil
}

// The first crash point has neither directory, so it stands for a lost disk.
func TestLostOrRevertedDiskIsReportedAtEveryCall(t *testing.T) {
	runOnIndexWALWorkloads(t, func(t *testing.T, points []crashPoint, _ func(*faultFS, *atomic.Uint64) error) {
		var outcomeCounts [outcomeRefusal + 1]atomic.Int32
		runCases(t, 2*len(points), func(i int) error {
			disk, index := []string{"flash", "data"}[i%2], i/2
			if points[index].filesystem.findInode(indexWALPath) == nil {
				return nil
			}
			for _, distance := range []int{2, 9, 40, index} {
				older := points[max(index-distance, 0)]
				outcome, err := verifyRevertedDisk(points[index], older, disk)
				if err != nil {
					return fmt.Errorf("%s, disk=%s from %s, distance=%d: %w", points[index].description, disk, older.description, distance, err)
				}
				outcomeCounts[outcome].Add(1)
			}
			return nil
		})
		for outcome := range outcomeCounts {
			if outcomeCounts[outcome].Load() == 0 {
				t.Errorf("no case has outcome=%d", outcome)
			}
		}
	})
}

func TestIndexWALThatIsOlderThanSegmentsIsReported(t *testing.T) {
	filesystem := newFaultFS()
	device := openDevice(t, buildIndexWALOptions(filesystem, func() bool { return true }))
	var older *faultFS
	filesystem.runLocked(func() { older = filesystem.clone() })
	testutil.RequireNoError(t, errors.Join(putBlob(device, "a", []byte("first")), putBlob(device, "b", []byte("second")), device.Close()))
	filesystem.root.entries["flash"] = older.root.entries["flash"]
	device = openDevice(t, buildFaultOptions(filesystem))
	if status := device.Status(); !status.HasLostData || status.HasLostOnlyBlobs {
		t.Errorf("status=%+v, expected a loss of batches", status)
	}
	testutil.RequireNoError(t, device.Close())
}

func TestCommitsAndSealsDoNotWriteToDiskOfSegments(t *testing.T) {
	filesystem := newFaultFS()
	options := buildIndexWALOptions(filesystem, func() bool { return true })
	options.tuning.walBytes, options.tuning.minSegmentBytes, options.tuning.sealDelay = 1<<20, 1<<20, time.Millisecond
	device := openDevice(t, options)
	// The start may have requested a write to the segments, which must end first.
	testutil.RequireNoError(t, putBlob(device, "first", nil))
	testutil.RequireNoError(t, waitUntil("the start has ended", func() bool {
		return device.segments.surveySegments().isIdle && len(device.log.writeBehindSignal) == 0
	}))
	testutil.RequireNoError(t, device.log.writeBehind())
	filesystem.runLocked(func() {
		filesystem.intercept = func(call, name string) error {
			if (call == "write" || call == "sync") && strings.HasPrefix(name, testDirectory) {
				t.Errorf("the device called %s on %s", call, name)
			}
			return nil
		}
	})
	for key := range 20 {
		testutil.RequireNoError(t, putBlob(device, fmt.Sprint(key), make([]byte, 1900)))
		testutil.RequireNoError(t, waitUntil("the log is sealed", func() bool { return device.segments.surveySegments().isIdle }))
	}
	filesystem.runLocked(func() { filesystem.intercept = nil })
	testutil.RequireNoError(t, device.Close())
}

// descriptorLimitFS cannot open the directory of the index once that holds a write-ahead log.
type descriptorLimitFS struct{ *faultFS }

func (f descriptorLimitFS) OpenDir(name string) (vfs.File, error) {
	if _, err := f.Stat(indexWALPath); err == nil && strings.HasPrefix(indexWALPath, name) {
		return nil, syscall.EMFILE
	}
	return f.faultFS.OpenDir(name)
}

func TestFormerWALTakesNoCommitAfterFailedMove(t *testing.T) {
	var isPermitted atomic.Bool
	filesystem := newFaultFS()
	options := buildIndexWALOptions(filesystem, isPermitted.Load)
	options.FS = descriptorLimitFS{filesystem}
	device := openDevice(t, options)
	isPermitted.Store(true)
	testutil.RequireNoError(t, waitUntil("the device has format 5", device.hasFormat5))
	if err := putBlob(device, "key", []byte("data")); !errors.Is(err, ErrOffline) {
		t.Errorf("putBlob() = %v, expected ErrOffline", err)
	}
	_ = device.Close() // It reports the failure.
	testutil.RequireNoError(t, verifyRecovery(filesystem, new(atomic.Uint64)))
}

// A killed process has renamed the new file, and has not synced its directory. Pebble's own sync of it is deferred on a full filesystem.
func TestRemovalOfFormerWALIsDurableAfterItsSuccessor(t *testing.T) {
	filesystem := newFaultFS()
	options := buildIndexWALOptions(filesystem, func() bool { return false })
	testutil.RequireNoError(t, openDevice(t, options).Close())
	testutil.MustSucceed(filesystem.Create(indexWALPath, vfs.WriteCategoryUnspecified))
	wal := &writeAheadLog{environment: newEnvironment(options)}
	testutil.RequireNoError(t, errors.Join(wal.locateFile(), wal.removeFormerFile()))
	if image := filesystem.cloneAfterPowerLoss(selectNone); image.findInode(indexWALPath) == nil || image.findInode(walPath) != nil {
		t.Errorf("files=%v after a power loss, expected a write-ahead log only in the directory of the index", listFiles(image))
	}
}
