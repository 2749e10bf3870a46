package storage

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"ringstore/internal/testing/testutil"
)

// The sweeps of crash_test.go close without a flush, as a full device does. These run the usual Close.

// enableFlushOnClose adapts run to the methods of crashPoint.
func enableFlushOnClose(run func(Options, *atomic.Uint64) error) func(*faultFS, *atomic.Uint64) error {
	return func(filesystem *faultFS, acknowledgedCount *atomic.Uint64) error {
		options := buildFaultOptions(filesystem)
		options.tuning.flushesOnClose = defaultTuning.flushesOnClose
		return run(options, acknowledgedCount)
	}
}

func TestFaultAtEveryCallAfterLastCommitWithFlushingClose(t *testing.T) {
	run := enableFlushOnClose(runWorkloadWithOptions)
	points, err := crashPoint{description: "workload", filesystem: newFaultFS()}.recordCrashPoints(run)
	testutil.RequireNoError(t, err)
	runCases(t, len(points), func(i int) error {
		if points[i].acknowledgedCount < uint64(len(workloadBatches)) {
			return nil
		}
		return errors.Join(points[i].verifyRestarts(2),
			points[i].losePower(selectNone).verifyRestarts(1), points[i].losePower(selectRandomly(i)).verifyRestarts(1),
			points[0].verifyInjectedError(run, i, syscall.EIO), points[0].verifyInjectedError(run, i, syscall.ENOSPC))
	})
}

func TestPowerLossAtEveryCallOfRecoveryWithFlushingClose(t *testing.T) {
	verifyPowerLossDuringRecovery(t, enableFlushOnClose(verifyRecoveryWithOptions))
}
