package controller

import (
	"os"
	"testing"

	"github.com/hashicorp/raft"

	"ringstore/internal/service/controller/raftstore"
	"ringstore/internal/testing/testutil"
)

const (
	logFileName             = "raft.log"
	format1LogName          = "raft.db"
	quarantineDirectoryName = "quarantine"
)

func openStore(options Options) *raftstore.Store {
	return testutil.MustSucceed(options.openStore(new(writeTimer)))
}

func isPresent(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func writeSnapshot(t *testing.T, store raft.SnapshotStore, term, index uint64, data []byte) {
	_, transport := raft.NewInmemTransport("")
	membership := raftstore.MakeConfiguration(3)
	sink := testutil.MustSucceed(store.Create(raft.SnapshotVersionMax, index, term, membership, raftstore.BootstrapIndex, transport))
	testutil.MustSucceed(sink.Write(data))
	testutil.RequireNoError(t, sink.Close())
}
