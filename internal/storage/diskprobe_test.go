package storage

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// runProbedDevice reports whether an idle device is offline two probes after fault, which runs while the filesystem is locked.
func runProbedDevice(t *testing.T, hasFormat5 bool, fault func(*faultFS)) (isOffline bool) {
	synctest.Test(t, func(t *testing.T) {
		filesystem := newFaultFS()
		options := buildFaultOptions(filesystem)
		options.StallTimeout, options.PermitsFormat5, options.tuning.maintenanceInterval = 15*time.Second, func() bool { return hasFormat5 }, time.Second
		device := openDevice(t, options)
		defer device.Close()
		time.Sleep(options.StallTimeout / 2)
		filesystem.runLocked(func() { fault(filesystem) })
		time.Sleep(2 * options.StallTimeout)
		isOffline = device.Status().IsOffline
	})
	return isOffline
}

func failCalls(failedCall, prefix string, err error) func(*faultFS) {
	return func(filesystem *faultFS) {
		filesystem.intercept = func(call, name string) error {
			if call == failedCall && strings.HasPrefix(name, prefix) {
				return err
			}
			return nil
		}
	}
}

func TestProbeFindsEitherFailedDrive(t *testing.T) {
	for _, hasFormat5 := range []bool{false, true} {
		for _, directory := range []string{testDirectory, "/flash"} {
			for name, fault := range map[string]func(*faultFS){
				"reads":     func(filesystem *faultFS) { filesystem.unreadablePrefix = directory },
				"read-only": failCalls("write", directory, syscall.EROFS),
				"syncs":     failCalls("sync", directory, syscall.EIO),
			} {
				t.Run(fmt.Sprintf("format5=%v directory=%s fault=%s", hasFormat5, directory, name), func(t *testing.T) {
					if !runProbedDevice(t, hasFormat5, fault) {
						t.Error("the device is online")
					}
				})
			}
		}
	}
}

func TestProbeFindsDamagedIdentity(t *testing.T) {
	if !runProbedDevice(t, true, func(filesystem *faultFS) {
		encoded := filesystem.findInode(testDirectory + "/" + identityName).data
		encoded[strings.Index(string(encoded), `"salt":"`)+12] ^= 1
	}) {
		t.Error("the device is online, although its salt has changed")
	}
}

func TestProbeToleratesFullDrive(t *testing.T) {
	for _, call := range []string{"create", "write", "sync"} {
		if runProbedDevice(t, true, failCalls(call, testDirectory+"/"+probeName, syscall.ENOSPC)) {
			t.Errorf("the device is offline after call=%s lacked space", call)
		}
	}
}

func TestWriteOfRingCountsForItsDrive(t *testing.T) {
	options := buildContainerOptions(newFaultFS())
	options.tuning.sealDelay = time.Hour
	device := openDevice(t, options)
	defer device.Close()
	// While the test holds the slots of the hard disk, a write that is attributed to it waits.
	slots := device.watchdog.classes[writeCall].freeIndexes[device.watchdog.findDrive(walPath)]
	for range maxCallCount {
		defer func(index int) { slots <- index }(<-slots)
	}
	result := make(chan error, 1)
	go func() { result <- device.log.recordEnd() }()
	if err := waitUntil("the header is written to the flash", func() bool { return len(result) > 0 }); err != nil || <-result != nil {
		t.Fatalf("wait_error=%v status=%+v, expected a write", err, device.Status())
	}
}
