package object

import (
	"strings"
	"testing"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/domain/object/machine"
)

// A condition on the size succeeds for an absent key, so the client's DELETE is acknowledged.
func TestRestoreRespectsConditionalDeleteOfTrashedKey(t *testing.T) {
	t.Parallel()
	for _, steps := range []string{"put purge", "enable put purge", "enable put suspend purge", "enable suspend put purge"} {
		t.Run(steps, func(t *testing.T) {
			runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
				f.runSteps(steps, new([]VersionID))
				_, err := f.gateway.Delete(DeleteInput{Target: f.target, Conditions: DeleteConditions{IfMatchSize: new(int64(1))}})
				checkCode(t, err, "")
				_, err = f.node.Restore(f.key, false, RestoreCondition{})
				checkCode(t, err, "")
				f.checkHead("", CodeNoSuchKey)
			})
		})
	}
}

// The replaced null version 0 stays in the trash, so the record keeps its DeletedRanges.
func TestRestoreIgnoresDeleteThatWasUndone(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct{ deletion, laterSteps, expected string }{
		{"delete:3", "purge", "3 2 1"},
		{"delete:2", "purge", "3 2 1"},
		{"delete:2", "expire-noncurrent", "3 2 1"},
		{"delete:3", "expire-all", "3 2 1"},
		{"delete:2", "purge delete:2", "3 1"},
	} {
		t.Run(testCase.deletion+" undelete "+testCase.laterSteps, func(t *testing.T) {
			t.Parallel()
			runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
				var ids []VersionID
				f.runSteps("put purge put enable put put purge "+testCase.deletion, &ids)
				f.checkRestore(true, restoreCounts{restored: 3, superseded: 1})
				f.runSteps(testCase.laterSteps, &ids)
				_, err := f.node.Restore(f.key, false, RestoreCondition{})
				checkCode(t, err, "")
				checkEqual(t, "contents", f.describeContents(), testCase.expected)
			})
		})
	}
}

func TestRestoreIgnoresMergedDeletesThatWereUndone(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		const versionCount = machine.MaxDeletedRangeCount + 6
		var ids []VersionID
		f.runSteps("put purge put enable "+strings.Repeat("put ", versionCount)+"purge", &ids)
		for _, id := range ids[2:] {
			f.deleteVersion(id)
		}
		f.checkRestore(true, restoreCounts{restored: versionCount + 1, superseded: 1})
		f.purgeAndCancel()
		f.checkRestore(false, restoreCounts{restored: versionCount + 1, superseded: 1})
	})
}

// A client deletes the oldest and the current version. A rule keeps all noncurrent versions in the trash, 100 of them in a page.
func TestRestoreKeepsDeleteThatWasNotUndone(t *testing.T) {
	t.Parallel()
	for _, noncurrentCount := range []int{2, 100} {
		runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
			var ids []VersionID
			f.runSteps("enable put "+strings.Repeat("put ", noncurrentCount)+"purge delete:0", &ids)
			f.deleteVersion(ids[noncurrentCount])
			f.updateBucket(setRule(lifecycle.Rule{NoncurrentDays: 1}))
			f.runtime.Sleep(2 * lifecycleDay)
			f.checkRestore(true, restoreCounts{restored: 1, due: noncurrentCount})
			checkEqual(t, "trash_page_count", len(f.readValue().TrashPages), noncurrentCount/100)
			f.updateBucket(deleteRules)
			f.purgeAndCancel()
			f.checkRestore(false, restoreCounts{restored: noncurrentCount, superseded: 1})
			f.checkHead(ids[0], CodeNoSuchVersion)
			f.checkHead(ids[noncurrentCount], "")
		})
	}
}
