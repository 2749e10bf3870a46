package storage

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"ringstore/internal/storage/directio"
	"ringstore/internal/testing/testutil"
)

// crashPoint is the state of the filesystem before one call.
type crashPoint struct {
	description       string
	filesystem        *faultFS
	acknowledgedCount uint64
}

// recordCrashPoints runs run from p. It returns a point before each change, and one at the end.
func (p crashPoint) recordCrashPoints(run func(*faultFS, *atomic.Uint64) error) (points []crashPoint, err error) {
	var acknowledgedCount atomic.Uint64
	acknowledgedCount.Store(p.acknowledgedCount)
	addPoint := func(description string) {
		points = append(points, crashPoint{p.description + ", crash " + description, p.filesystem.clone(), acknowledgedCount.Load()})
	}
	p.filesystem.intercept = func(call, name string) error { addPoint("before " + call + " " + name); return nil }
	if err := run(p.filesystem, &acknowledgedCount); err != nil {
		return nil, fmt.Errorf("%s: %w", p.description, err)
	}
	addPoint("at the end")
	return points, nil
}

func (p crashPoint) losePower(isSelected func(int) bool) crashPoint {
	return crashPoint{p.description + " with power loss", p.filesystem.cloneAfterPowerLoss(isSelected), p.acknowledgedCount}
}

// verifyRestarts recovers restartCount times, with a power loss between the restarts.
func (p crashPoint) verifyRestarts(restartCount int) error {
	var acknowledgedCount atomic.Uint64
	acknowledgedCount.Store(p.acknowledgedCount)
	filesystem := p.filesystem.clone()
	for restart := range restartCount {
		if err := verifyRecovery(filesystem, &acknowledgedCount); err != nil {
			return fmt.Errorf("%s, restart %d: %w", p.description, restart, err)
		}
		filesystem = filesystem.cloneAfterPowerLoss(selectNone)
	}
	return nil
}

func selectRandomly(seed int) func(int) bool {
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	return func(int) bool { return random.IntN(3) > 0 }
}

func recordWorkload(t testing.TB) []crashPoint {
	points, err := crashPoint{description: "workload", filesystem: newFaultFS()}.recordCrashPoints(runWorkload)
	testutil.RequireNoError(t, err)
	return points
}

func runCases(t *testing.T, caseCount int, run func(index int) error) {
	t.Helper()
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(max(8, runtime.GOMAXPROCS(0)/2))
	for index := 0; index < caseCount && ctx.Err() == nil; index++ {
		group.Go(func() error { return run(index) })
	}
	testutil.RequireNoError(t, group.Wait())
	t.Logf("case_count=%d", caseCount)
}

func TestPowerLossAtEveryCall(t *testing.T) {
	points := recordWorkload(t)
	runCases(t, len(points), func(i int) error {
		return errors.Join(
			points[i].losePower(selectNone).verifyRestarts(1),
			points[i].losePower(selectRandomly(i)).verifyRestarts(1),
			points[i].losePower(func(index int) bool { return index%3 == 0 }).verifyRestarts(1))
	})
}

func TestKillAtEveryCallThenPowerLoss(t *testing.T) {
	points := recordWorkload(t)
	runCases(t, len(points), func(i int) error { return points[i].verifyRestarts(2) })
}

func TestCommitAfterRecoveryIsDurable(t *testing.T) {
	points := recordWorkload(t)
	runCases(t, 2*len(points), func(i int) error {
		point := points[i/2]
		point.filesystem = point.filesystem.clone()
		if i%2 == 0 {
			point = point.losePower(selectRandomly(i))
		}
		device, err := Open(buildFaultOptions(point.filesystem))
		if err != nil {
			return err
		}
		if sequence := device.Status().Sequence; sequence < uint64(len(workloadBatches)) {
			point.acknowledgedCount, err = sequence+1, prepareAndCommit(device, workloadBatches[sequence].Operations...)
		}
		return errors.Join(err, device.Close(), point.losePower(selectNone).verifyRestarts(1))
	})
}

func TestPowerLossAtEveryCallOfRecovery(t *testing.T) {
	verifyPowerLossDuringRecovery(t, verifyRecovery)
}

func verifyPowerLossDuringRecovery(t *testing.T, runRecovery func(*faultFS, *atomic.Uint64) error) {
	const stride = 11
	points := recordWorkload(t)
	runCases(t, len(points)/stride, func(i int) error {
		point := points[i*stride]
		if i%2 == 0 {
			point = point.losePower(selectRandomly(i))
		}
		recoveryPoints, err := point.recordCrashPoints(runRecovery)
		for j := 0; j < len(recoveryPoints) && err == nil; j++ {
			err = recoveryPoints[j].losePower(selectRandomly(j)).verifyRestarts(1)
		}
		return err
	})
}

// verifyInjectedError fails one call of run, and then restarts with the page cache intact.
func (p crashPoint) verifyInjectedError(run func(*faultFS, *atomic.Uint64) error, callIndex int, injected error) error {
	var acknowledgedCount atomic.Uint64
	acknowledgedCount.Store(p.acknowledgedCount)
	mustFail := false
	p.filesystem = p.filesystem.clone()
	p.filesystem.intercept = func(call, name string) error {
		callIndex--
		if callIndex != -1 {
			return nil
		}
		p.description += fmt.Sprintf(", %v in %s %s", injected, call, name)
		mustFail = call == "sync"
		return injected
	}
	if err := run(p.filesystem, &acknowledgedCount); err == nil && mustFail {
		return fmt.Errorf("%s: the device stayed online", p.description)
	}
	p.acknowledgedCount = acknowledgedCount.Load()
	return p.verifyRestarts(2)
}

func TestErrorAtEveryCall(t *testing.T) {
	points := recordWorkload(t)
	for name, injected := range map[string]error{"EIO": syscall.EIO, "ENOSPC": syscall.ENOSPC} {
		t.Run(name, func(t *testing.T) {
			runCases(t, len(points), func(i int) error { return points[0].verifyInjectedError(runWorkload, i, injected) })
			runCases(t, 50, func(i int) error { return points[len(points)*3/4].verifyInjectedError(verifyRecovery, i, injected) })
		})
	}
}

func TestTwoTornWritesDoNotRestoreDroppedBatch(t *testing.T) {
	for path, maxWALFrameBytes := range map[string]int{firstSegmentPath: 0, walPath: 1 << 20} {
		filesystem := newFaultFS()
		for _, key := range []string{"dropped", "second"} {
			options := buildFaultOptions(filesystem)
			options.tuning.sealDelay, options.tuning.maxWALFrameBytes = time.Hour, maxWALFrameBytes
			device, current := openDevice(t, options), filesystem
			testutil.RequireNoError(t, waitUntil("the recovered records are freed", func() bool { return device.wal.getUsedBytes() == 0 }))
			current.runLocked(func() {
				current.intercept = func(call, name string) error {
					if call == "sync" && name == path && filesystem == current {
						// Both writes have the same bytes in the second sector of their block.
						filesystem = current.cloneAfterPowerLoss(func(sector int) bool {
							return (sector%(directio.BlockBytes/sectorBytes) == 1) == (key == "second")
						})
					}
					return nil
				}
			})
			testutil.RequireNoError(t, errors.Join(putBlob(device, key, bytes.Repeat([]byte{1}, 3*sectorBytes)), device.Close()))
		}
		device := openDevice(t, buildFaultOptions(filesystem))
		if status := device.Status(); status.Sequence != 0 || status.HasLostData {
			t.Errorf("path=%s: status=%+v after two torn writes, expected sequence 0 and no loss", path, status)
		}
		testutil.RequireNoError(t, device.Close())
	}
}

func TestFailedIndexFlushKeepsSegments(t *testing.T) {
	filesystem := newFaultFS()
	options := buildFaultOptions(filesystem)
	device := openDevice(t, options)
	filesystem.runLocked(func() {
		filesystem.intercept = func(call, name string) error {
			if call == "sync" && strings.HasSuffix(name, ".sst") {
				return syscall.EIO
			}
			return nil
		}
	})
	var acknowledgedCount uint64
	for prepareAndCommit(device, Operation{Kind: OperationSet, Key: []byte("key"), Value: make([]byte, 3000)}) == nil {
		acknowledgedCount++
	}
	if device.Close() == nil {
		t.Fatal("Close() = nil, expected the sync error")
	}
	device = openDevice(t, buildFaultOptions(filesystem.cloneAfterPowerLoss(selectAll)))
	if sequence := device.Status().Sequence; sequence < acknowledgedCount {
		t.Errorf("sequence=%d, expected at least %d", sequence, acknowledgedCount)
	}
	testutil.RequireNoError(t, device.Close())
}

// Another goroutine may have recorded a failure without having stopped the device yet.
func TestIndexFlushDoesNotCountAfterRecordedFailure(t *testing.T) {
	for _, isDuringFlush := range []bool{false, true} {
		filesystem := newFaultFS()
		device := openDevice(t, buildFaultOptions(filesystem))
		recordFailure := func() { device.life.failure.Store(new(error(syscall.EIO))) }
		if !isDuringFlush {
			recordFailure()
		}
		filesystem.runLocked(func() {
			filesystem.intercept = func(_, name string) error {
				if strings.HasSuffix(name, ".sst") {
					recordFailure()
				}
				return nil
			}
		})
		if device.flusher.flushBuffer() == nil {
			t.Errorf("is_during_flush=%v: flushBuffer() = nil, expected an error", isDuringFlush)
		}
		_ = device.Close() // It reports the failure.
	}
}

// After a failed sync the record is readable but not durable. Recovery makes it visible, so it must stay.
func TestRecoveredRecordIsDurableBeforeItsSegment(t *testing.T) {
	filesystem := newFaultFS()
	options := buildFullOptions(filesystem)
	options.tuning.sealDelay = time.Hour
	device := openDevice(t, options)
	filesystem.runLocked(func() {
		filesystem.intercept = func(call, _ string) error { return map[string]error{"sync": syscall.EIO}[call] }
	})
	if setValueWithReserve(device, "key", []byte("value")) == nil || device.Close() == nil {
		t.Fatal("the device has ignored a failed sync")
	}
	filesystem.intercept, filesystem.capacityBytes = nil, 1
	for range 2 {
		device = openDevice(t, buildFullOptions(filesystem))
		expectContents(t, device, contents{"value key": "value"})
		closeFullDevice(t, device)
		filesystem = filesystem.cloneAfterPowerLoss(selectNone)
	}
}
