package controlapi

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/testing/testutil"
)

func TestSlowStateDirectoryStaysFailedUntilItIsFast(t *testing.T) {
	defer func() { syncFile = (*os.File).Sync }()
	synctest.Test(t, func(t *testing.T) {
		follower, faultEnd := openFollower(t, t.TempDir()), time.Now().Add(2*time.Minute)
		syncFile = func(*os.File) error {
			if time.Now().Before(faultEnd) {
				time.Sleep(12 * time.Second)
			}
			return nil
		}
		follower.publishMutex.Lock()
		err := follower.publishLocked(catalogtest.NewMap(catalogtest.Options{}), nil)
		follower.publishMutex.Unlock()
		testutil.RequireNoError(t, err)
		for ; time.Now().Before(faultEnd); time.Sleep(time.Second) {
			if follower.CheckStateDirectory() == nil {
				t.Fatal("CheckStateDirectory() = nil while the syncs are slow")
			}
		}
		time.Sleep(15 * time.Second)
		testutil.RequireNoError(t, follower.CheckStateDirectory())
	})
}

// A rename has the effect of a lazy unmount: open files keep working, and the path leads to another directory.
func TestReplacedStateDirectoryAcceptsNoRevision(t *testing.T) {
	directory, moved, m := t.TempDir(), filepath.Join(t.TempDir(), "moved"), catalogtest.NewMap(catalogtest.Options{})
	file := catalogFile{directory: directory}
	defer file.close()
	testutil.RequireNoError(t, errors.Join(file.save(m, nil), os.Rename(directory, moved), os.Mkdir(directory, 0o700)))
	if file.save(m, nil) == nil || file.preserveCopy(m.Revision) == nil {
		t.Error("a write succeeded in the other directory")
	}
	// Remove fails unless the other directory is empty.
	testutil.RequireNoError(t, errors.Join(os.Remove(directory), os.Rename(moved, directory), file.save(m, nil)))
}
