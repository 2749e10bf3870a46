package object

import (
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/domain/object/machine"
)

func deleteRules(bucket *catalog.Bucket) { delete(bucket.Configurations, LifecycleDocument) }

type restoreCounts struct{ restored, superseded, due int }

func (f *fixture) checkRestore(undeletes bool, expected restoreCounts) {
	f.t.Helper()
	output, err := f.node.Restore(f.key, undeletes, RestoreCondition{})
	checkCode(f.t, err, "")
	checkEqual(f.t, "restore_counts", restoreCounts{len(output.Restored), output.SupersededCount, output.DueCount}, expected)
	checkEqual(f.t, "trash_count", len(f.listTrash()), expected.superseded+expected.due)
}

func (f *fixture) checkVersions(expected []Info) {
	f.t.Helper()
	if actual := f.listVersions(); !reflect.DeepEqual(actual, expected) {
		f.t.Fatalf("versions=%.2000v, expected %.2000v", actual, expected)
	}
}

// readDescriptors returns all versions of the key, newest first.
func (f *fixture) readDescriptors() []machine.Descriptor {
	h, err := f.node.openKey(f.key)
	checkCode(f.t, err, "")
	value := f.readValue()
	versions, err := h.readAllVersions(value.Versions, value.Pages)
	checkCode(f.t, err, "")
	machine.SortVersions(versions)
	return versions
}

// expireWithRule applies rule until nothing more is due, and then deletes it.
func (f *fixture) expireWithRule(rule lifecycle.Rule) {
	f.updateBucket(setRule(rule))
	for range 3 {
		f.runtime.Sleep(2 * lifecycleDay)
		f.executeRemovalsOfKind(ExpireVersion)
	}
	f.updateBucket(deleteRules)
}

func (f *fixture) executeRemovalsOfKind(kind RemovalKind) {
	removals, err := f.node.PlanRemovals(f.key, f.readRecord())
	checkCode(f.t, err, "")
	for _, removal := range removals {
		if removal.Kind == kind {
			checkCode(f.t, f.node.ExecuteRemoval(removal, f.makePermit()), "")
		}
	}
}

func (f *fixture) purgeAndCancel() {
	f.updateBucket(setState(catalog.BucketPurging))
	f.executeRemovalsOfKind(PurgeVersion)
	f.updateBucket(setState(catalog.BucketActive))
}

// runSteps applies space-separated steps to the key. "put" stores its index among the puts, and "delete:N" deletes
// the version of put N by its ID.
func (f *fixture) runSteps(steps string, ids *[]VersionID) {
	for step := range strings.FieldsSeq(steps) {
		switch name, argument, _ := strings.Cut(step, ":"); name {
		case "enable":
			f.updateBucket(setVersioning(VersioningEnabled))
		case "suspend":
			f.updateBucket(setVersioning(VersioningSuspended))
		case "put":
			attributes := Attributes{ACL: []byte("acl"), Tags: []Tag{{Key: "tag"}}, Headers: []Header{{Name: "name", Value: "value"}}}
			payload := makePayload([]byte(strconv.Itoa(len(*ids))))
			output, err := f.gateway.Put(PutInput{Target: f.target, Payload: payload, Attributes: attributes})
			checkCode(f.t, err, "")
			*ids = append(*ids, output.VersionID)
		case "delete":
			id := VersionID(argument)
			if index, err := strconv.Atoi(argument); err == nil {
				id = (*ids)[index]
			} else if argument == "current" {
				id = f.listVersions()[0].VersionID
			}
			f.deleteVersion(id)
		case "purge":
			f.purgeAndCancel()
		case "expire":
			f.expireWithRule(lifecycle.Rule{ExpirationDays: 1})
		case "expire-noncurrent":
			f.expireWithRule(lifecycle.Rule{NoncurrentDays: 1})
		case "expire-all":
			f.expireWithRule(lifecycle.Rule{ExpirationDays: 1, NoncurrentDays: 1})
		default:
			f.t.Fatalf("unknown step=%q", step)
		}
	}
}

// describeContents returns the bytes of each version, newest first, and "-" for a delete marker.
func (f *fixture) describeContents() string {
	var contents []string
	for _, version := range f.listVersions() {
		text := []byte("-")
		if !version.IsDeleteMarker {
			output, err := f.gateway.Get(GetInput{Target: f.target, VersionID: version.VersionID})
			checkCode(f.t, err, "")
			text, _ = output.Body.Bytes()
		}
		contents = append(contents, string(text))
	}
	return strings.Join(contents, " ")
}

func TestRestoreIsInverseOfRemoval(t *testing.T) {
	t.Parallel()
	for _, writes := range []string{
		"put",
		"enable put put put delete",
		"put enable put put",
		"enable put put put put put suspend",
		"enable put suspend put",
		"put enable put suspend",
		"enable put put suspend delete",
		"enable " + strings.Repeat("put ", 30) + "suspend put enable " + strings.Repeat("put ", 40),
	} {
		for _, removal := range []string{"purge", "expire", "expire-noncurrent", "expire-all", "expire purge"} {
			t.Run(removal+" after "+writes[:min(len(writes), 40)], func(t *testing.T) {
				t.Parallel()
				runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
					var ids []VersionID
					f.runSteps(writes, &ids)
					expected, contents := f.readDescriptors(), f.describeContents()
					f.runSteps(removal, &ids)
					f.checkRestore(false, restoreCounts{restored: len(f.listTrash())})
					if actual := f.readDescriptors(); !reflect.DeepEqual(actual, expected) {
						t.Fatalf("descriptors=%+v, expected %+v", actual, expected)
					}
					checkEqual(t, "contents", f.describeContents(), contents)
				})
			})
		}
	}
}

func TestLaterClientWriteWinsOverRestore(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct{ steps, expected, expectedAfterUndelete string }{
		{"put expire put", "1", "1"},
		{"put expire delete", "", "0"},
		{"put expire put delete", "", "0"},
		{"put expire put expire", "1", "1"},
		{"put expire enable put", "1 0", "1 0"},
		{"put expire enable delete:null", "", "0"},
		{"enable put put purge put", "2 1 0", "2 1 0"},
		{"enable put put purge delete", "- 1 0", "- 1 0"},
		{"enable put put put purge delete:1", "2 0", "2 1 0"},
		{"enable put put purge delete:1", "", "1 0"},
		{"enable " + strings.Repeat("delete ", 60) + "put put " + strings.Repeat("delete ", 60) + "purge delete:0",
			strings.Repeat("- ", 60) + "1" + strings.Repeat(" -", 60), strings.Repeat("- ", 60) + "1 0" + strings.Repeat(" -", 60)},
		{"enable put put expire-noncurrent delete:1", "", "0"},
		{"enable put delete expire-noncurrent delete:current", "", "0"},
		{"enable put put put delete:0 expire-noncurrent put delete:2", "3 1", "3 1"},
		{"enable put expire delete", "- 0", "- 0"},
		{"enable put expire put", "1 0", "1 0"},
		{"enable put put expire delete:1", "- 0", "0"},
		{"enable put suspend put purge put", "2 0", "2 0"},
		{"enable put suspend put expire delete", "- 0", "- 0"},
	} {
		t.Run(testCase.steps[:min(len(testCase.steps), 60)], func(t *testing.T) {
			t.Parallel()
			runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
				f.runSteps(testCase.steps, new([]VersionID))
				for index, expected := range []string{testCase.expected, testCase.expectedAfterUndelete, testCase.expectedAfterUndelete} {
					_, err := f.node.Restore(f.key, index > 0, RestoreCondition{})
					checkCode(t, err, "")
					checkEqual(t, "contents", f.describeContents(), expected)
				}
			})
		})
	}
}

func TestRestoreLeavesWhatRuleWouldExpireAgain(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.runSteps("enable put put put put purge", new([]VersionID))
		f.runtime.Sleep(2 * lifecycleDay)
		f.updateBucket(setRule(lifecycle.Rule{ExpirationDays: 1, NoncurrentDays: 1}))
		f.checkRestore(true, restoreCounts{due: 4})
		f.updateBucket(setRule(lifecycle.Rule{NoncurrentDays: 1, NewerNoncurrentVersions: 1}))
		f.checkRestore(false, restoreCounts{restored: 2, due: 2})
		checkEqual(t, "contents", f.describeContents(), "3 2")
		f.updateBucket(deleteRules)
		f.checkRestore(false, restoreCounts{restored: 2})
		checkEqual(t, "contents", f.describeContents(), "3 2 1 0")
	})
}

func TestRestoreOfSeveralPagesIsOneUpdateAndCopiesNoObject(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		const versionCount = 80
		f.updateBucket(setVersioning(VersioningEnabled))
		attributes := Attributes{Headers: []Header{{Name: "name", Value: strings.Repeat("a", 4000)}}}
		for index := range versionCount - 1 {
			_, err := f.gateway.Put(PutInput{Target: f.target, Payload: makePayload([]byte(strconv.Itoa(index))), Attributes: attributes})
			checkCode(t, err, "")
		}
		f.deleteVersion("")
		expected, contents := f.listVersions(), f.describeContents()
		f.purgeAndCancel()
		blobCount, isRestored := len(f.listStoredBlobs()), false
		sched.ForEach(f.runtime, 2, 2, func(index int) {
			if index == 0 {
				f.checkRestore(false, restoreCounts{restored: versionCount})
				isRestored = true
			}
			for !isRestored {
				f.checkHead("", CodeNoSuchKey)
				if count := len(f.listVersions()); count != 0 {
					checkEqual(t, "version_count", count, versionCount)
				}
			}
		})
		checkEqual(t, "page_count", len(f.readValue().Pages), 3)
		checkEqual(t, "blob_count", len(f.listStoredBlobs()), blobCount+3)
		checkEqual(t, "referenced_count", f.classifyBlobs()[Referenced], versionCount-1+3)
		f.checkVersions(expected)
		checkEqual(t, "contents", f.describeContents(), contents)
	})
}

func TestMachineRefusesRestoreOfChangedKey(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		change   func(*machineFixture)
		expected Code
	}{
		"unchanged":     {func(f *machineFixture) { f.applyCommand(machine.Command{CreateUpload: &machine.OpenUpload{}}, "") }, ""},
		"trash emptied": {func(f *machineFixture) { f.applyCommand(f.makeRemoval(EmptyTrash, machine.Selector{}), "") }, machine.CodeNeedsPage},
		"overwritten":   {func(f *machineFixture) { f.putVersion(2) }, machine.CodeNeedsPage},
		"deleted":       {func(f *machineFixture) { f.applyCommand(machine.Command{Delete: &machine.DeleteCommand{}}, "") }, machine.CodeNeedsPage},
		"purging":       {func(f *machineFixture) { f.updateBucket(setState(catalog.BucketPurging)) }, CodeNoSuchBucket},
	} {
		t.Run(name, func(t *testing.T) {
			f := newMachineFixture(t, setRule(lifecycle.Rule{ExpirationDays: 1}))
			selected := f.putVersion(1)
			versions := f.decodeValue().Versions
			f.advanceTime(2 * day)
			f.applyCommand(f.makeRemoval(ExpireVersion, selected), "")
			f.advanceTime(f.input.Map.Settings.TrashRetention)
			request := &machine.RestoreCommand{Digest: new(f.decodeValue()).ComputeRestoreDigest(), Versions: versions}
			testCase.change(f)
			f.applyCommand(machine.Command{Restore: request}, testCase.expected)
		})
	}
}

func TestDeletedRangesCoverEveryDeletion(t *testing.T) {
	t.Parallel()
	var value machine.Value
	var timestamps []int64
	for index := range int64(3 * machine.MaxDeletedRangeCount) {
		timestamps = append(timestamps, index*index*7919%1000*time.Second.Microseconds())
		value.AddDeletedTimestamp(timestamps[index])
	}
	isMissing := func(timestamp int64) bool {
		_, found := value.FindDeletedRange(timestamp)
		return !found
	}
	checkEqual(t, "has_missing_timestamp", slices.ContainsFunc(timestamps, isMissing), false)
	checkEqual(t, "range_count", len(value.DeletedRanges), machine.MaxDeletedRangeCount)
}

// NextVersionIdMarker gives clients the internal ID of a null version.
func TestRestoreRespectsDeleteOfNullVersionByInternalID(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.runSteps("put enable put", new([]VersionID))
		nullVersion := f.readDescriptors()[1]
		f.purgeAndCancel()
		f.deleteVersion(machine.FormatVersionID(nullVersion.Timestamp, nullVersion.Nonce))
		f.checkRestore(false, restoreCounts{restored: 1, superseded: 1})
		checkEqual(t, "contents", f.describeContents(), "1")
		f.checkRestore(true, restoreCounts{restored: 1})
	})
}

func TestDueCurrentVersionDoesNotBlockRestoreOfOlderVersions(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.runSteps("enable put put put purge", new([]VersionID))
		f.runtime.Sleep(2 * lifecycleDay)
		f.updateBucket(setRule(lifecycle.Rule{ExpirationDays: 1}))
		f.checkRestore(false, restoreCounts{restored: 3})
		f.executeRemovalsOfKind(ExpireVersion)
		checkEqual(t, "contents", f.describeContents(), "- 2 1 0")
		f.checkRestore(false, restoreCounts{due: 1})
	})
}

func TestAddedMarkerEntryIsRetainedWithHiddenVersion(t *testing.T) {
	t.Parallel()
	f := newMachineFixture(t, setRule(lifecycle.Rule{ExpirationDays: 1, NoncurrentDays: 1}))
	f.updateBucket(setVersioning(VersioningEnabled))
	selected := f.putVersion(1)
	// The first expiry adds the delete marker, and the second trashes the version.
	for range 2 {
		f.advanceTime(2 * day)
		f.applyCommand(f.makeRemoval(ExpireVersion, selected), "")
	}
	f.advanceTime(f.input.Map.Settings.TrashRetention - time.Hour)
	f.applyCommand(f.makeRemoval(EmptyTrash, machine.Selector{}), CodePreconditionFailed)
	checkEqual(t, "trash_count", len(f.decodeValue().Trash), 2)
	f.advanceTime(time.Hour)
	f.applyCommand(f.makeRemoval(EmptyTrash, machine.Selector{}), "")
	checkEqual(t, "trash_count", len(f.decodeValue().Trash), 0)
}
