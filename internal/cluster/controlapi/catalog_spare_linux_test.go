package controlapi

import (
	"os"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// simulateFullFilesystem fails the sync of each file in directory that outgrows the blocks that it has now.
func simulateFullFilesystem(t *testing.T, directory string) {
	var existing []os.FileInfo
	for _, entry := range testutil.MustSucceed(os.ReadDir(directory)) {
		existing = append(existing, testutil.MustSucceed(entry.Info()))
	}
	t.Cleanup(func() { syncFile = (*os.File).Sync })
	syncFile = func(file *os.File) error {
		info := testutil.MustSucceed(file.Stat())
		if info.IsDir() || slices.ContainsFunc(existing, func(previous os.FileInfo) bool {
			return os.SameFile(previous, info) && info.Size() <= previous.Sys().(*syscall.Stat_t).Blocks*512
		}) {
			return nil
		}
		return syscall.ENOSPC
	}
}

func TestSnapshotIsSavedOnFullFilesystem(t *testing.T) {
	stored, m := catalogFile{directory: t.TempDir()}, catalogtest.NewMap(catalogtest.Options{})
	defer stored.close()
	testutil.RequireNoError(t, stored.save(m, nil))
	for range 3 {
		simulateFullFilesystem(t, stored.directory)
		m = catalogtest.Apply(m, catalog.Delta{})
		testutil.RequireNoError(t, stored.save(m, nil))
		m = catalogtest.Apply(m, catalog.Delta{})
		testutil.RequireNoError(t, stored.save(m, [][]byte{(&catalog.Delta{Revision: m.Revision}).Encode()}))
		stored.close()
		stored = catalogFile{directory: stored.directory}
		if loaded := testutil.MustSucceed(stored.load()); loaded.Revision != m.Revision {
			t.Fatalf("loaded revision=%d, expected %d", loaded.Revision, m.Revision)
		}
	}
}

func TestStartWaitsForSpaceInStateDirectory(t *testing.T) {
	// Only the end of the bubble orders the probe's read of syncFile before this write. A sleep does not.
	defer func() { syncFile = (*os.File).Sync }()
	synctest.Test(t, func(t *testing.T) {
		follower, mux, m := openFollower(t, t.TempDir()), rpc.NewMux(), catalogtest.NewMap(catalogtest.Options{})
		testutil.RequireNoError(t, follower.publishLocked(m, nil))
		delta := catalog.Delta{Revision: m.Revision + 1}
		PollMethod.Handle(mux, func(rpc.Peer, *PollRequest) (*PollReply, error) {
			time.Sleep(100 * time.Millisecond)
			return &PollReply{Revision: delta.Revision, Deltas: [][]byte{delta.Encode()}}, nil
		})
		faultEnd := time.Now().Add(time.Minute)
		syncFile = func(*os.File) error {
			if time.Now().Before(faultEnd) {
				return syscall.ENOSPC
			}
			return nil
		}
		follower.config.ControllerAddresses = []string{"controller"}
		err := follower.Start(t.Context(), muxTransport{rpc.NodePeer(1), map[rpc.Peer]*rpc.Mux{ControllerPeer(1): mux}})
		if revision := follower.Current().Revision; err != nil || revision != delta.Revision {
			t.Errorf("Start() = %v with revision=%d, expected %d", err, revision, delta.Revision)
		}
		follower.Close()
		time.Sleep(time.Minute)
	})
}
