package object

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// copyOntoSource runs modify while the update of a copy onto its source is delayed.
func (f *fixture) copyOntoSource(id VersionID, modify func()) error {
	return f.copyWithDelayedCall("register.update", id, modify)
}

// copyWithDelayedCall runs modify while the first call of methodName by a copy onto its source is delayed.
func (f *fixture) copyWithDelayedCall(methodName string, id VersionID, modify func()) (err error) {
	var isDelayed, isFinished sched.Event
	f.cluster.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if method.Name != methodName {
			return 0, false
		}
		f.cluster.Network.Intercept = nil
		isDelayed.Set()
		return 300 * time.Millisecond, false
	}
	client := f.cluster.NewClient(rpc.RoleGateway)
	client.Process.Go(func() {
		input := CopyInput{Target: f.target, Source: CopySource{Target: f.target, VersionID: id}, ReplacesHeaders: true}
		_, err = NewService(client.Environment, client.Records, client.Blobs).Copy(input)
		isFinished.Set()
	})
	isDelayed.Wait(f.runtime, time.Time{})
	modify()
	isFinished.Wait(f.runtime, time.Time{})
	return err
}

func TestSelfCopyKeepsConcurrentWrite(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		for _, id := range []VersionID{"", NullVersion} {
			for _, size := range []int{100, maxBufferedSize + 1} {
				f.putObject(f.makeData(size))
				newer, tags := f.makeData(size), []Tag{{Key: "newer"}}
				checkCode(t, f.copyOntoSource(id, func() { f.putObject(newer) }), "")
				f.checkContents(GetInput{}, newer)

				checkCode(t, f.copyOntoSource(id, func() {
					_, err := f.gateway.PutTags(f.target, "", tags)
					checkCode(t, err, "")
				}), "")
				if actual := f.checkHead("", "").Tags; !slices.Equal(actual, tags) {
					t.Errorf("version_id=%q size=%d: tags=%v, expected %v", id, size, actual, tags)
				}

				expected := CodeNoSuchKey
				if id != "" {
					expected = CodeNoSuchVersion
				}
				checkCode(t, f.copyOntoSource(id, func() { f.deleteVersion("") }), expected)
				f.checkHead("", CodeNoSuchKey)
			}
		}
	})
}

func TestSelfCopyKeepsConcurrentWriteOfTheNullVersion(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		sourceID := f.putPagedSource(f.makeData(maxBufferedSize + 1))
		checkCode(t, f.copyWithDelayedCall("blob.put", sourceID, func() {}), "")
		checkCode(t, f.copyWithDelayedCall("blob.put", sourceID, func() { f.deleteVersion(sourceID) }), CodeNoSuchVersion)
	})
}
