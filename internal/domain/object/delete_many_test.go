package object

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/register"
)

// commitCounter counts the updates that a Service issues.
type commitCounter struct {
	Records
	commitCount int
}

func (c *commitCounter) Commit(write register.Write, change register.Change) ([]byte, error) {
	c.commitCount++
	return c.Records.Commit(write, change)
}

func (c *commitCounter) CommitBatch(writes []register.BatchedWrite) {
	c.commitCount += len(writes)
	c.Records.CommitBatch(writes)
}

// putVersions enables versioning, and returns all versions, newest first.
func (f *fixture) putVersions(count, headerSize int) []Info {
	f.updateBucket(setVersioning(VersioningEnabled))
	attributes := Attributes{Headers: []Header{{Name: "name", Value: strings.Repeat("a", headerSize)}}}
	sched.ForEach(f.runtime, count, 8, func(index int) {
		_, err := f.gateway.Put(PutInput{Target: f.target, Payload: makePayload([]byte(strconv.Itoa(index))), Attributes: attributes})
		checkCode(f.t, err, "")
	})
	return f.listVersions()
}

func (f *fixture) makeDeletions(versions []Info) []Deletion {
	deletions := make([]Deletion, len(versions))
	for index := range versions {
		deletions[index].Input = DeleteInput{Target: f.target, VersionID: versions[index].VersionID}
	}
	return deletions
}

func TestDeleteManySharesUpdatesAndWritesNoPage(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		const versionCount = 1000
		versions := f.putVersions(versionCount, 200)
		counter, blobCount := &commitCounter{Records: f.gateway.records}, len(f.listStoredBlobs())
		f.gateway.records = counter
		for _, selected := range [][]Info{versions[:400], versions[400:]} {
			deletions := f.makeDeletions(selected)
			f.gateway.DeleteMany(deletions)
			for _, deletion := range deletions {
				checkCode(t, deletion.Err, "")
				checkEqual(t, "output", deletion.Output, DeleteOutput{VersionID: deletion.Input.VersionID})
			}
			versions = versions[len(selected):]
			if len(versions) > 0 {
				versions[0].IsLatest = true
				f.checkVersions(versions)
			}
		}
		checkEqual(t, "is_live", f.readRecord().IsLive(), false)
		checkEqual(t, "blob_count", len(f.listStoredBlobs()), blobCount)
		if counter.commitCount > versionCount/10 {
			t.Errorf("commit_count=%d for version_count=%d", counter.commitCount, versionCount)
		}
	})
}

func TestCanceledDeleteManyKeepsPagedVersions(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		versions := f.putVersions(40, 0)
		deletions := f.makeDeletions(versions)
		for index := range deletions {
			deletions[index].Input.Authorizer = &cancelingAuthorizer{checkCount: 1}
		}
		f.gateway.DeleteMany(deletions)
		for _, deletion := range deletions {
			checkCode(t, deletion.Err, CodeSlowDown)
		}
		f.checkVersions(versions)
	})
}

// revokedAuthorizer refuses every request.
type revokedAuthorizer struct{}

func (revokedAuthorizer) Authorize(*catalog.Map) (catalog.Access, error) {
	return catalog.Access{}, &Error{Code: CodeAccessDenied}
}

func TestDeleteManyChecksEachVersion(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		f.updateBucket(setLock(LockConfiguration{}))
		f.deleteVersion("")
		versions := f.putVersions(40, 0)[30:]
		checkCode(t, f.gateway.PutLegalHold(f.target, versions[1].VersionID, true), "")
		for _, batch := range [][]Info{versions[:5], versions[5:]} {
			deletions := f.makeDeletions(append(slices.Clone(batch), batch[0]))
			deletions[2].Input.Conditions.IfMatch = "other"
			expected := map[int]Code{1: CodeAccessDenied, 2: CodePreconditionFailed}
			if len(batch) == 5 {
				deletions[3].Input.Authorizer, expected[3] = revokedAuthorizer{}, CodeAccessDenied
			} else {
				delete(expected, 1)
			}
			f.gateway.DeleteMany(deletions)
			for index, deletion := range deletions {
				checkCode(t, deletion.Err, expected[index])
				checkEqual(t, "is_delete_marker", deletion.Output.IsDeleteMarker, index < len(batch) && batch[index].IsDeleteMarker)
			}
		}
		checkEqual(t, "version_count", len(f.listVersions()), 30+4)
	})
}

func TestVersionsAreDeletedOnFullDevices(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		versions, upload := f.putVersions(150, 2000), f.createUpload(0)
		for _, node := range f.cluster.Nodes {
			node.Store.SetFull(true)
		}
		_, err := f.gateway.Put(PutInput{Target: f.target, Payload: makePayload([]byte("refused"))})
		checkCode(t, err, CodeSlowDown)
		checkCode(t, f.gateway.AbortUpload(f.target, upload), "")
		for _, version := range slices.Concat(versions[:20], versions[140:]) {
			f.deleteVersion(version.VersionID)
		}
		f.updateBucket(setRule(lifecycle.Rule{NoncurrentDays: 1, NewerNoncurrentVersions: 116}))
		f.runtime.Sleep(2 * lifecycleDay)
		checkEqual(t, "expired_count", f.executeRemovals()[ExpireVersion], 3)
		sched.ForEach(f.runtime, 120, 32, func(index int) { f.deleteVersion(versions[20+index].VersionID) })
		checkEqual(t, "version_count", len(f.listVersions()), 0)
	})
}

func TestMachineRefusesSpillOverChangedPage(t *testing.T) {
	t.Parallel()
	f := newMachineFixture(t, setVersioning(VersioningEnabled))
	for id := range byte(4) {
		f.putVersion(id + 1)
	}
	versions := f.decodeValue().Versions
	first := new(makePageRef(versions[2:]))
	f.applyCommand(machine.Command{Repage: &machine.RepageCommand{Spilled: versions[2:], Added: first}}, "")
	deletion := machine.Command{Delete: &machine.DeleteCommand{Selector: versions[3].MakeSelector()}, Page: &machine.PagedVersion{Version: &versions[3], Index: 1}}
	for _, retiredCount := range []int{1, 0} {
		f.applyCommand(deletion, "")
		checkEqual(t, "retired_count", len(f.retired), retiredCount)
	}
	merge := &machine.RepageCommand{Spilled: versions[1:2], Replaced: append(f.retired, first.Blob.ID), Added: new(makePageRef(versions[1:]))}
	f.applyCommand(machine.Command{Repage: merge}, machine.CodeNeedsPage)
}
