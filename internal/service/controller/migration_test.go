package controller

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/raftstore"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/pki"
	"ringstore/internal/transport/rpc"
)

// format1Entry is a command of the release of format 1, and sometimes that release's snapshot after it.
type format1Entry struct {
	Term           uint64
	Data, Snapshot []byte
}

func loadFormat1Log() []format1Entry {
	var logs [][]format1Entry
	reader := testutil.MustSucceed(gzip.NewReader(bytes.NewReader(testutil.MustSucceed(os.ReadFile("format1/testdata/logs.gob.gz")))))
	if err := gob.NewDecoder(reader).Decode(&logs); err != nil {
		panic(err)
	}
	return logs[0]
}

// writeFormat1Directory stores entries from log index 2 on. Unless snapshotPosition is 0, a snapshot replaces those up to it.
func (c *testCluster) writeFormat1Directory(id uint32, entries []format1Entry, snapshotPosition int) {
	t, directory := c.t.(*testing.T), c.getDirectory(controlapi.ControllerPeer(id))
	snapshots := testutil.MustSucceed(raft.NewFileSnapshotStore(directory, 2, io.Discard))
	database := testutil.MustSucceed(raftboltdb.NewBoltStore(filepath.Join(directory, format1LogName)))
	defer database.Close()
	membership := raft.EncodeConfiguration(raftstore.MakeConfiguration(3))
	logs := []*raft.Log{{Index: raftstore.BootstrapIndex, Term: 1, Type: raft.LogConfiguration, Data: membership}}
	for position, entry := range entries {
		logs = append(logs, &raft.Log{Index: uint64(position + 2), Term: entry.Term, Data: entry.Data})
	}
	if snapshotPosition > 0 {
		writeSnapshot(t, snapshots, 2, uint64(snapshotPosition+2), entries[snapshotPosition].Snapshot)
		logs = logs[snapshotPosition:]
	}
	testutil.RequireNoError(t, database.StoreLogs(logs))
	testutil.RequireNoError(t, database.SetUint64([]byte("CurrentTerm"), 2))
	identity := fmt.Sprintf("format_version=1 cluster_id=%s controller_id=%d\n", c.makeOptions(id).Credentials.ClusterID(), id)
	testutil.RequireNoError(t, pki.WriteSecretFile(filepath.Join(directory, "identity"), []byte(identity)))
}

func requireSameTenants(t *testing.T, actual, expected *catalog.Map) {
	t.Helper()
	describe := func(m *catalog.Map) (entities []any) {
		for bucket := range m.AllBuckets() {
			entities = append(entities, bucket.ID, bucket.Name, fmt.Sprint(bucket.Configurations), bucket.Quota)
		}
		return append(entities, slices.Collect(m.AllTenants()), slices.Collect(m.AllAccessKeys()), m.Settings)
	}
	if actual.ClusterVersion != rpc.BaseClusterVersion || !reflect.DeepEqual(describe(actual), describe(expected)) {
		t.Errorf("cluster_version=%d entities=%v, expected %v", actual.ClusterVersion, describe(actual), describe(expected))
	}
}

func TestCrashedControllersOfFormat1ReachOneState(t *testing.T) {
	t.Parallel()
	c, entries := startCluster(t, 3, keepWholeLog), loadFormat1Log()
	c.eraseControllers(1, 2, 3)
	c.writeFormat1Directory(1, entries, 0)
	c.writeFormat1Directory(2, entries, 1001)
	c.writeFormat1Directory(3, entries[:750], 301)
	expected := testutil.MustSucceed(state.Decode(entries[len(entries)-1].Snapshot)).Map()
	c.startControllers(1, 2, 3)
	for id := uint32(1); id <= 3; id++ {
		c.makeLeader(id)
		actual := c.startFollower(rpc.Peer{Role: rpc.RoleGateway}).Current()
		requireSameTenants(t, actual, expected)
		if !actual.Contains(expected.Revision, expected.Hash()) {
			t.Errorf("controller_id=%d has another revision=%d than the migrated snapshot", id, expected.Revision)
		}
		directory := c.getDirectory(controlapi.ControllerPeer(id))
		if isPresent(filepath.Join(directory, quarantineDirectoryName)) || isPresent(filepath.Join(directory, format1LogName)) {
			t.Errorf("controller_id=%d discarded its state, or kept the old log", id)
		}
	}
}

func TestBackupOfFormat1IsRestored(t *testing.T) {
	t.Parallel()
	entries := loadFormat1Log()
	backup := entries[len(entries)-1].Snapshot
	expected := testutil.MustSucceed(state.Decode(backup))
	for _, catalogCount := range []int{0, len(expected.Map().Nodes)} {
		t.Run(fmt.Sprint("catalog_count=", catalogCount), func(t *testing.T) {
			r, restored := new(restoration), state.New()
			testutil.RequireNoError(t, r.adoptBackupLocked(backup, "test"))
			supplyCatalog(t, r, expected.Map(), catalogCount)
			_, _, err := restored.Apply(&state.Command{Restore: testutil.MustSucceed(encodeRestore(r, 1, true))})
			testutil.RequireNoError(t, err)
			expectedCatalog := expected.Map().Snapshot()
			for index, tenant := range expectedCatalog.Tenants {
				// A restore that no node confirms cancels the purge of a tenant.
				expectedCatalog.Tenants[index] = new(*tenant)
				expectedCatalog.Tenants[index].IsPurging = tenant.IsPurging && catalogCount > 0
			}
			requireSameTenants(t, restored.Map(), testutil.MustSucceed(catalog.NewMapFromSnapshot(expectedCatalog)))
			if limit := restored.Map().Settings.TenantBucketLimit; limit != catalog.DefaultSettings().TenantBucketLimit {
				t.Errorf("a setting that format 1 lacks is %d, expected its default", limit)
			}
		})
	}
}
