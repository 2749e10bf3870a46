package controlapi

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/transport/rpc"
)

// saveIntervalCount times HeartbeatInterval without a successful write make the state directory count as failed.
// A pause of the process lengthens only one interval.
const saveIntervalCount = 5

const probeFileName = "probe.tmp"

// startSaveCheckLocked precedes a write to the state directory. If that hangs, or it and the later ones fail, the directory
// counts as failed until a write succeeds in time.
func (f *Follower) startSaveCheckLocked() {
	if f.stopSaveCheck != nil {
		return
	}
	unsaved, cancel := context.WithCancel(context.Background())
	hasFailed := make(chan bool, 1)
	go func() { hasFailed <- f.runSaveCheck(unsaved) }()
	f.stopSaveCheck = func() bool {
		cancel()
		return <-hasFailed
	}
}

func (f *Follower) recordSaveLocked() {
	hasFailed := f.stopSaveCheck()
	f.stopSaveCheck = nil
	if !hasFailed {
		f.clearStateFailureLocked()
	} else if !f.isProbing {
		f.isProbing = true
		go f.probeStateDirectory()
	}
}

// probeStateDirectory ends a failure once the latest save has succeeded and the disk is fast enough. A late save
// is no evidence of that: the node's return is a new revision, whose save would take it down again.
func (f *Follower) probeStateDirectory() {
	for delay := time.Duration(0); sched.SleepContext(f.lifetime, delay); delay = HeartbeatInterval {
		startedAt := time.Now()
		_ = writeProbeFile(f.config.StateDirectory) // Only the duration matters: a full filesystem still accepts saves.
		if time.Since(startedAt) < saveIntervalCount*HeartbeatInterval && f.finishProbe() {
			return
		}
	}
}

func writeProbeFile(directory string) error {
	file, err := os.Create(filepath.Join(directory, probeFileName))
	if err != nil {
		return err
	}
	_, err = file.Write([]byte{0})
	return errors.Join(err, syncFile(file), file.Close(), os.Remove(file.Name()))
}

// finishProbe returns false while a save runs or has failed.
func (f *Follower) finishProbe() bool {
	if !f.publishMutex.TryLock() {
		return false
	}
	defer f.publishMutex.Unlock()
	if f.stopSaveCheck != nil {
		return false
	}
	f.isProbing = false
	f.clearStateFailureLocked()
	return true
}

func (f *Follower) clearStateFailureLocked() {
	if f.hasStateFailed.Swap(false) {
		f.config.Logger.Info("the state directory works again", "state_directory", f.config.StateDirectory)
	}
}

// runSaveCheck sets hasStateFailed unless unsaved ends in time.
func (f *Follower) runSaveCheck(unsaved context.Context) (hasFailed bool) {
	for range saveIntervalCount {
		if !sched.SleepContext(unsaved, HeartbeatInterval) {
			return false
		}
	}
	f.hasStateFailed.Store(true)
	f.config.Logger.Error("cannot write the catalog to the state directory; the node counts as down until it can",
		"state_directory", f.config.StateDirectory)
	return true
}

// CheckStateDirectory returns rpc.CodeUnavailable while the node cannot persist, and so cannot follow, the catalog.
// It then sends no heartbeat.
func (f *Follower) CheckStateDirectory() error {
	if f.hasStateFailed.Load() {
		return rpc.Errorf(rpc.CodeUnavailable, "the node cannot write the catalog to its state_directory")
	}
	return nil
}

// runUnlessStateFails returns the result of call, which may wait for publishMutex, or else that of CheckStateDirectory.
func (f *Follower) runUnlessStateFails(call func() error) error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(HeartbeatInterval):
			if err := f.CheckStateDirectory(); err != nil {
				return err
			}
		}
	}
}
