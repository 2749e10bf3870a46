package object

import (
	"testing"
	"time"

	"ringstore/internal/replication/register/registertest"
)

// lookupCounts describes the index lookups of one request on all nodes.
type lookupCounts struct{ recordCount, blobReaderCount int }

func (f *fixture) countLookups(operation func()) (counts lookupCounts) {
	f.runtime.Sleep(time.Second)
	blobCounts := make([]int, len(f.cluster.Nodes))
	for index, node := range f.cluster.Nodes {
		before := node.Store.CountLookups()
		counts.recordCount, blobCounts[index] = counts.recordCount-before.RecordCount, before.BlobCount
	}
	operation()
	f.runtime.Sleep(100 * time.Millisecond)
	for index, node := range f.cluster.Nodes {
		after := node.Store.CountLookups()
		counts.recordCount += after.RecordCount
		counts.blobReaderCount += min(after.BlobCount-blobCounts[index], 1)
	}
	return counts
}

func TestIndexLookupsOfSmallRequests(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		for _, node := range f.cluster.Nodes {
			node.Store.EnableFormat5()
		}
		data := f.makeData(4096)
		putObject, getObject := func() { f.putObject(data) }, func() { f.checkContents(GetInput{Target: f.target}, data) }
		takeCheckpoint := func() { checkCode(t, (&registertest.Client{Records: f.nodeRecords}).TakeCheckpoint(f.partition), "") }
		checkEqual(t, "lookups of a PUT of a new key", f.countLookups(putObject), lookupCounts{})
		checkEqual(t, "lookups of a HEAD of a recent key", f.countLookups(func() { f.checkHead("", "") }), lookupCounts{recordCount: 1})
		takeCheckpoint()
		checkEqual(t, "lookups of a GET", f.countLookups(getObject), lookupCounts{recordCount: 1, blobReaderCount: 1})
		checkEqual(t, "lookups of a PUT of a checkpointed key", f.countLookups(putObject), lookupCounts{recordCount: 1})
		takeCheckpoint()
		checkEqual(t, "lookups of a DELETE", f.countLookups(func() { f.deleteVersion("") }), lookupCounts{recordCount: 1})
	})
}
