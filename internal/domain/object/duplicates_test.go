package object

import (
	"slices"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/testing/testutil"
)

// duplicateVersion gives the version after index the ID of the one at index, as the fourth release's restore of the trash did.
func (f *fixture) duplicateVersion(index int) {
	f.setImport(catalog.Import{State: catalog.ImportFinished})
	h, value := testutil.MustSucceed(f.node.openTarget(f.target)), f.readValue()
	versions := testutil.MustSucceed(h.readAllVersions(value.Versions, value.Pages))
	duplicate := &versions[index+1]
	duplicate.Timestamp, duplicate.Nonce = versions[index].Timestamp, versions[index].Nonce
	checkCode(f.t, h.commitRestore(&machine.RestorePlanner{Value: &value}, &machine.RestorePlan{Versions: versions}, 0), "")
}

func (f *fixture) checkVersionIDs(expected []Info) {
	f.t.Helper()
	if actual := f.listVersions(); !slices.EqualFunc(actual, expected, func(a, b Info) bool { return a.VersionID == b.VersionID }) {
		f.t.Errorf("version_count=%d, expected %d with the same IDs", len(actual), len(expected))
	}
}

func TestDeleteRemovesDoubledVersion(t *testing.T) {
	t.Parallel()
	// promoteFirstDescriptor needs descriptors of which one fills a promotion.
	promoteFirstDescriptor := func(f *fixture) {
		for range machine.KeptVersionCount {
			f.deleteVersion(f.listVersions()[0].VersionID)
		}
		checkEqual(f.t, "inline_count", len(f.readValue().Versions), 1)
		f.putObject(f.makeData(1))
	}
	for name, testCase := range map[string]struct {
		versionCount, index int
		separate            func(f *fixture)
	}{
		"current":    {versionCount: 3},
		"noncurrent": {versionCount: 4, index: 1},
		"paged":      {versionCount: 12, index: 5},
		"promoted":   {versionCount: 12, index: 2, separate: promoteFirstDescriptor},
		"two pages": {versionCount: 12, index: 2, separate: func(f *fixture) {
			promoteFirstDescriptor(f)
			f.putObject(f.makeData(1))
			checkCode(f.t, f.openRequest().spillVersions(new(f.readValue()), false), "")
			checkEqual(f.t, "page_count", len(f.readValue().Pages), 2)
		}},
	} {
		for _, requestCount := range []int{1, machine.KeptVersionCount + 1} {
			t.Run(name, func(t *testing.T) {
				runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
					versions := f.putVersions(testCase.versionCount, machine.PromotedVersionsSize)
					doubled := versions[testCase.index]
					f.duplicateVersion(testCase.index)
					f.checkVersionIDs(slices.Delete(versions, testCase.index+1, testCase.index+2))
					if testCase.separate != nil {
						testCase.separate(f)
					}
					remaining := slices.DeleteFunc(f.listVersions(), func(version Info) bool { return version.VersionID == doubled.VersionID })
					// Several deletions of one key share an update.
					deletions := f.makeDeletions(append([]Info{doubled}, slices.Repeat([]Info{{VersionID: machine.FormatVersionID(1, 1)}}, requestCount-1)...))
					f.gateway.DeleteMany(deletions)
					checkCode(t, deletions[0].Err, "")
					f.checkHead(doubled.VersionID, CodeNoSuchVersion)
					f.checkVersionIDs(remaining)
				})
			})
		}
	}
}

func TestLockOfDuplicateRefusesDelete(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		checkCode(t, f.gateway.PutLegalHold(f.target, f.putObject(f.makeData(1)).VersionID, true), "")
		id := f.putObject(f.makeData(1)).VersionID
		f.duplicateVersion(0)
		f.checkVersionDeletion(id, false, CodeAccessDenied)
	})
}
