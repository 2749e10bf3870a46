package object

import (
	"testing"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/testing/testutil"
)

func TestSelfCopyKeepsConcurrentWriteOfTheNullVersion(t *testing.T) {
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		for _, id := range []VersionID{"", NullVersion} {
			for _, size := range []int{100, maxBufferedSize + 1} {
				f.putObject(f.makeData(size))
				newer := f.makeData(size)
				checkCode(t, f.copyOntoSource(id, func() { f.putObject(newer) }), "")
				f.checkContents(GetInput{}, newer)

				expected := map[VersionID]Code{"": CodeNoSuchKey, NullVersion: CodeNoSuchVersion}[id]
				checkCode(t, f.copyOntoSource(id, func() { f.deleteVersion("") }), expected)
				f.checkHead("", CodeNoSuchKey)
			}
		}
	})
}

func TestSelfCopyKeepsClientConditions(t *testing.T) {
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.putObject(f.makeData(100))
		etag := f.checkHead("", "").ETag
		for _, testCase := range []struct {
			conditions WriteConditions
			expected   Code
		}{
			{WriteConditions{IfMatch: etag}, ""}, {WriteConditions{IfMatch: "*"}, ""},
			{WriteConditions{IfMatch: "other"}, CodePreconditionFailed}, {WriteConditions{IfNoneMatch: "*"}, CodePreconditionFailed},
		} {
			input := CopyInput{Target: f.target, Source: CopySource{Target: f.target}, ReplacesHeaders: true, Conditions: testCase.conditions}
			_, err := f.gateway.Copy(input)
			checkCode(t, err, testCase.expected)
		}
	})
}

func TestSelfCopyKeepsChangeWithEqualETag(t *testing.T) {
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.putObject(f.makeData(100))
		checkCode(t, f.copyOntoSource("", func() { testutil.MustSucceed(f.gateway.PutTags(f.target, "", []Tag{{Key: "newer"}})) }), "")
		checkEqual(t, "tag_count", len(f.checkHead("", "").Tags), 1)
	})
}

// putPagedSource returns the ID of a version with data that lies in a page.
func (f *fixture) putPagedSource(data []byte) VersionID {
	f.updateBucket(setVersioning(VersioningEnabled))
	f.putObject(data)
	id := f.listVersions()[0].VersionID
	f.spillExistingVersions()
	return id
}

func TestSelfCopyKeepsConcurrentDeleteOfAPagedVersion(t *testing.T) {
	for _, size := range []int{100, maxBufferedSize + 1} {
		runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
			sourceID := f.putPagedSource(f.makeData(size))
			checkCode(t, f.copyOntoSource(sourceID, func() { f.deleteVersion(sourceID) }), CodeNoSuchVersion)
			checkEqual(t, "size of the current version", f.checkHead("", "").Size, 1)
			f.checkHead(sourceID, CodeNoSuchVersion)
		})
	}
}

func TestSelfCopyFollowsChangesOfPages(t *testing.T) {
	for _, size := range []int{100, maxBufferedSize + 1} {
		runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
			data := f.makeData(size)
			f.updateBucket(setVersioning(VersioningEnabled))
			f.putObject(data)
			sourceID := f.listVersions()[0].VersionID
			checkCode(t, f.copyOntoSource(sourceID, f.spillExistingVersions), "")
			f.checkContents(GetInput{}, data)

			replaceTags := func() { testutil.MustSucceed(f.gateway.PutTags(f.target, sourceID, []Tag{{Key: "newer"}})) }
			checkCode(t, f.copyOntoSource(sourceID, replaceTags), "")
			f.checkContents(GetInput{}, data)
			checkEqual(t, "tag count of the copy", len(f.checkHead("", "").Tags), 1)
		})
	}
}

func TestSelfCopyKeepsDeleteDuringItsTransfer(t *testing.T) {
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		sourceID := f.putPagedSource(f.makeData(maxBufferedSize + 1))
		checkCode(t, f.copyWithDelayedCall("blob.put", sourceID, func() {}), "")
		checkCode(t, f.copyWithDelayedCall("blob.put", sourceID, func() { f.deleteVersion(sourceID) }), CodeNoSuchVersion)
	})
}
