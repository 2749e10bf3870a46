package storage

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"ringstore/internal/testing/testutil"
)

// A lease blocks the opening of the lock file, as a frozen filesystem does.
func TestHungLockFileDoesNotBlockOtherDevices(t *testing.T) {
	hungDirectory, results := t.TempDir(), make(chan error, 2)
	leased := testutil.MustSucceed(os.OpenFile(filepath.Join(hungDirectory, lockName), os.O_CREATE|os.O_RDONLY, 0o600))
	defer leased.Close()
	testutil.MustSucceed(unix.FcntlInt(leased.Fd(), unix.F_SETLEASE, unix.F_RDLCK))
	openAndClose := func(directory string) {
		device, err := Open(Options{Directory: directory, AllowEmpty: true})
		if err == nil {
			err = device.Close()
		}
		results <- err
	}
	go openAndClose(hungDirectory)
	testutil.WaitUntil(t, time.Minute, "the opening waits for the lease", func() bool {
		return testutil.MustSucceed(unix.FcntlInt(leased.Fd(), unix.F_GETLEASE, 0)) == unix.F_UNLCK
	})
	go openAndClose(t.TempDir())
	testutil.WaitUntil(t, 30*time.Second, "the other device has opened and closed", func() bool { return len(results) > 0 })
	testutil.RequireNoError(t, leased.Close())
	for range 2 {
		testutil.RequireNoError(t, <-results)
	}
}

func TestDirectoryLockExcludesLockOfEarlierReleases(t *testing.T) {
	path := filepath.Join(t.TempDir(), lockName)
	for _, filesystems := range [][2]vfs.FS{{systemFS, vfs.Default}, {vfs.Default, systemFS}, {systemFS, systemFS}} {
		lock := testutil.MustSucceed(filesystems[0].Lock(path))
		if _, err := filesystems[1].Lock(path); err == nil {
			t.Fatalf("%T has locked a file that %T holds", filesystems[1], filesystems[0])
		}
		testutil.RequireNoError(t, lock.Close())
	}
}
