package storage

import (
	"bytes"
	"errors"
	"path"
	"sync/atomic"
	"testing"

	"ringstore/internal/testing/testutil"
)

// runUpgradeWorkload permits format 5 after a third of workloadBatches, and waits for it after two thirds.
func runUpgradeWorkload(filesystem *faultFS, acknowledgedCount *atomic.Uint64) (err error) {
	options := buildFaultOptions(filesystem)
	options.PermitsFormat5 = func() bool { return acknowledgedCount.Load() >= 3 }
	device, err := Open(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, device.Close()) }()
	for i, batch := range workloadBatches[:9] {
		if i < 3 && device.hasFormat5() {
			return errors.New("the device has format 5 before PermitsFormat5 is true")
		}
		if i == 6 {
			err = waitUntil("the device has format 5", func() bool { return device.hasFormat5() || device.Status().IsOffline })
		}
		if err := errors.Join(err, prepareAndCommit(device, batch.Operations...)); err != nil {
			return err
		}
		acknowledgedCount.Add(1)
	}
	return nil
}

func TestIdentityHasFormat5OnlyIfPermitted(t *testing.T) {
	for expected, run := range map[string]func(*faultFS, *atomic.Uint64) error{
		`"format_version":5`: runUpgradeWorkload,
		`"format_version":4`: func(filesystem *faultFS, _ *atomic.Uint64) error {
			options := buildFaultOptions(filesystem)
			options.PermitsFormat5 = nil
			device := openDevice(t, options)
			return errors.Join(putBlob(device, "key", []byte("data")), device.Close())
		},
	} {
		filesystem := newFaultFS()
		testutil.RequireNoError(t, run(filesystem, new(atomic.Uint64)))
		if identity := filesystem.findInode(path.Join(testDirectory, identityName)).data; !bytes.Contains(identity, []byte(expected)) {
			t.Errorf("identity=%s, expected %s", identity, expected)
		}
	}
}

func TestPowerLossAtEveryCallOfFormat5Upgrade(t *testing.T) {
	points, err := crashPoint{description: "upgrade", filesystem: newFaultFS()}.recordCrashPoints(runUpgradeWorkload)
	testutil.RequireNoError(t, err)
	runCases(t, len(points), func(i int) error {
		return errors.Join(points[i].verifyRestarts(2), points[i].losePower(selectRandomly(i)).verifyRestarts(1))
	})
}
