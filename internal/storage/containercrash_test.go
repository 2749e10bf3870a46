package storage

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"ringstore/internal/testing/testutil"
)

// runContainerWorkload puts one blob of each of workloadBatches into a container, and waits for the holes after each batch.
func runContainerWorkload(filesystem *faultFS, acknowledgedCount *atomic.Uint64) (err error) {
	options := buildIndexWALOptions(filesystem, permitFormat5)
	options.tuning.fileThresholdBytes, options.tuning.laneAllocationBytes = 800, 8<<10
	device, err := Open(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, device.Close()) }()
	hasDeadRecord := func(containerID uint64) bool { return len(device.containers.getState(containerID).deadRanges) > 0 }
	for i := 0; i < len(workloadBatches) && err == nil; i++ {
		if err := prepareAndCommit(device, workloadBatches[i].Operations...); err != nil {
			return err
		}
		acknowledgedCount.Add(1)
		err = waitUntil("the dead records are reclaimed", func() bool {
			return !slices.ContainsFunc(device.containers.listIDs(), hasDeadRecord) || device.life.isStopped()
		})
	}
	return err
}

// runSampledCases is runCases that runs every seventh case under -short.
func runSampledCases(t *testing.T, caseCount int, run func(index int) error) {
	stride := 1
	if testing.Short() {
		stride = 7
	}
	runCases(t, caseCount/stride, func(index int) error { return run(index * stride) })
}

func recordContainerWorkload(t *testing.T) []crashPoint {
	points, err := crashPoint{description: "containers", filesystem: newFaultFS()}.recordCrashPoints(runContainerWorkload)
	testutil.RequireNoError(t, err)
	for _, call := range []string{"create", "preallocate", "write", "sync", "punch", "remove"} {
		expected := call + " " + testDirectory + "/" + containerDirectoryName + "/"
		if !slices.ContainsFunc(points, func(point crashPoint) bool { return strings.Contains(point.description, expected) }) {
			t.Errorf("the workload has no call=%s on a container", call)
		}
	}
	return points
}

func TestContainersSurviveCrashAtEveryCall(t *testing.T) {
	points := recordContainerWorkload(t)
	runSampledCases(t, len(points), func(i int) error {
		return errors.Join(points[i].verifyRestarts(2),
			points[i].losePower(selectNone).verifyRestarts(1), points[i].losePower(selectRandomly(i)).verifyRestarts(2))
	})
}

func TestContainersSurviveErrorAtEveryCall(t *testing.T) {
	points := recordContainerWorkload(t)
	runSampledCases(t, 2*len(points), func(i int) error {
		return points[0].verifyInjectedError(runContainerWorkload, i/2, []error{syscall.EIO, syscall.ENOSPC}[i%2])
	})
}

func TestContainersWithRevertedDiskAtEveryCall(t *testing.T) {
	points := recordContainerWorkload(t)
	runSampledCases(t, 2*len(points), func(i int) error {
		disk, index := []string{"flash", "data"}[i%2], i/2
		for _, distance := range []int{3, 15, 60} {
			if _, err := verifyRevertedDisk(points[index], points[max(index-distance, 0)], disk); err != nil {
				return fmt.Errorf("%s, disk=%s distance=%d: %w", points[index].description, disk, distance, err)
			}
		}
		return nil
	})
}

func TestMissingOrTruncatedContainerIsReported(t *testing.T) {
	original := newFaultFS()
	testutil.RequireNoError(t, runContainerWorkload(original, new(atomic.Uint64)))
	lossCount := 0
	for _, name := range listFiles(original) {
		if !strings.Contains(name, containerDirectoryName) && name != holeSequencePath {
			continue
		}
		for index, change := range []func([]byte) []byte{
			nil, func([]byte) []byte { return nil }, func(data []byte) []byte { return data[:len(data)/8] },
			func(data []byte) []byte { return data[:len(data)/2] }, func(data []byte) []byte { return data[:len(data)-1] },
		} {
			outcome, err := openDamagedDevice(damageFile(original, name, change))
			if err != nil || outcome == outcomeRefusal || name == holeSequencePath && outcome != outcomeWhole {
				t.Errorf("file=%s change_index=%d: outcome=%d error=%v", name, index, outcome, err)
			}
			if outcome == outcomeLoss {
				lossCount++
			}
		}
	}
	if lossCount == 0 {
		t.Error("no damage has lost a blob")
	}
}
