package object

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"ringstore/internal/base/checksum"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/version"
	"ringstore/internal/testing/testutil"
)

// executeRemovals plans and executes the removals of the key and its parts, and counts them by kind.
func (f *fixture) executeRemovals() map[RemovalKind]int {
	f.t.Helper()
	counts := map[RemovalKind]int{}
	checkCode(f.t, f.node.scanLiveRecords(f.partition, f.key, f.key.PrefixEnd(), nil, func(entry register.Entry) (bool, error) {
		removals, err := f.node.PlanRemovals(entry.Key, entry.Record)
		for _, removal := range removals {
			checkCode(f.t, f.node.ExecuteRemoval(removal, f.makePermit()), "")
			counts[removal.Kind]++
		}
		return true, err
	}), "")
	return counts
}

func (f *fixture) makePermit() Permit {
	return makePermit(f.node.maps.Current(), f.node.maps.ReferenceTime())
}

func (f *fixture) listTrash() []TrashedVersion {
	f.t.Helper()
	trash, err := f.node.ListTrash(f.key, f.readRecord())
	checkCode(f.t, err, "")
	return trash
}

func TestExpiredMultipartObjectIsRestored(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		f.updateBucket(setRule(lifecycle.Rule{ExpirationDays: 1, AbortUploadDays: 1}))
		data, id := f.makeData(MinPartSize+1), f.createUpload(checksum.CRC32)
		put, err := f.completeUpload(id, f.uploadPart(id, 1, data[:MinPartSize]), f.uploadPart(id, 2, data[MinPartSize:]))
		checkCode(t, err, "")
		checkEqual(t, "rule_id", put.Expiration.RuleID, "rule")
		f.uploadPart(f.createUpload(checksum.None), 1, []byte("abandoned"))
		checkEqual(t, "cleared_part_count", f.executeRemovals()[ClearPart], 2)
		checkEqual(t, "verdicts", f.classifyBlobs(), verdictCounts{Referenced: 4})

		f.runtime.Sleep(2 * lifecycleDay)
		counts := f.executeRemovals()
		checkEqual(t, "removal_counts", [...]int{counts[ExpireVersion], counts[ExpireUpload], counts[ClearPart]}, [...]int{1, 1, 1})
		f.checkHead("", CodeNoSuchKey)
		checkEqual(t, "verdicts", f.classifyBlobs(), verdictCounts{Referenced: 3, Garbage: 1})

		f.updateBucket(deleteRules)
		f.checkRestore(false, restoreCounts{restored: 1})
		restored := f.checkContents(GetInput{}, data)
		checkEqual(t, "etag", restored.ETag, put.ETag)
		checkEqual(t, "checksum", restored.Checksum.String(), put.Checksum.String())
		checkEqual(t, "tag_count", len(restored.Tags), 1)
		f.checkRestore(false, restoreCounts{})
		checkEqual(t, "verdicts", f.classifyBlobs(), verdictCounts{Referenced: 3, Garbage: 1})
	})
}

func TestPurgeRestoreAndEmptyTrash(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		const versionCount = 200
		f.updateBucket(setVersioning(VersioningEnabled))
		for index := range versionCount - 1 {
			f.putObject([]byte(strconv.Itoa(index)))
		}
		f.deleteVersion("")
		original := f.listVersions()
		checkEqual(t, "removal_kind_count", len(f.executeRemovals()), 0)

		f.updateBucket(setState(catalog.BucketPurging))
		checkEqual(t, "purged_count", f.executeRemovals()[PurgeVersion], versionCount)
		checkEqual(t, "trash_page_count", len(f.readValue().TrashPages), 1)
		checkEqual(t, "referenced_count", f.classifyBlobs()[Referenced], versionCount)

		f.updateBucket(setState(catalog.BucketActive))
		checkEqual(t, "version_count", len(f.listVersions()), 0)
		f.checkRestore(false, restoreCounts{restored: versionCount})
		f.checkVersions(original)
		f.checkHead("", CodeNoSuchKey)

		f.updateBucket(setState(catalog.BucketPurging))
		f.executeRemovals()
		checkEqual(t, "removal_kind_count", len(f.executeRemovals()), 0)
		f.runtime.Sleep(trashRetention)
		checkEqual(t, "emptied_count", f.executeRemovals()[EmptyTrash], 1)
		checkEqual(t, "is_live", f.readRecord().IsLive(), false)
	})
}

func TestNoncurrentExpiryKeepsNewestVersions(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		f.updateBucket(setLock(LockConfiguration{}))
		f.updateBucket(setRule(lifecycle.Rule{NoncurrentDays: 1, NewerNoncurrentVersions: 20}))
		for range 40 {
			f.putObject(nil)
		}
		original := f.listVersions()
		checkCode(t, f.gateway.PutLegalHold(f.target, original[30].VersionID, true), "")
		f.runtime.Sleep(2 * lifecycleDay)
		checkCode(t, f.node.ExecuteRemoval(Removal{Kind: ExpireVersion, Key: f.key, VersionID: original[20].VersionID}, f.makePermit()),
			CodePreconditionFailed)
		checkCode(t, f.node.ExecuteRemoval(Removal{Kind: ExpireVersion, Key: f.key, VersionID: original[30].VersionID}, f.makePermit()),
			CodeAccessDenied)
		err := f.gateway.ExecuteRemoval(Removal{Kind: ExpireVersion, Key: f.key, VersionID: original[39].VersionID}, f.makePermit())
		if GetCode(err) != CodeServiceUnavailable || !strings.Contains(err.Error(), "role=gateway may") {
			t.Errorf("error=%v, expected a refusal of the role", err)
		}
		checkEqual(t, "expired_count", f.executeRemovals()[ExpireVersion], 18)
		remaining := f.listVersions()
		checkEqual(t, "last_exempt_version", remaining[20].VersionID, original[20].VersionID)
		checkEqual(t, "held_version", remaining[21].VersionID, original[30].VersionID)
	})
}

func TestOpenUploadKeepsItsParts(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		id := f.createUpload(checksum.None)
		f.uploadPart(id, 1, []byte("replaced"))
		f.uploadPart(id, 1, []byte("current"))
		f.runtime.Sleep(orphanAge)
		checkEqual(t, "verdicts", f.classifyBlobs(), verdictCounts{Referenced: 1, Keep: 1})
		partKey := catalog.MakePartKey(f.key, f.readValue().Uploads[0].ID, 1)
		checkCode(t, f.node.ExecuteRemoval(Removal{Kind: ClearPart, Key: partKey}, f.makePermit()), CodePreconditionFailed)
		checkCode(t, f.gateway.AbortUpload(f.target, id), "")
		checkEqual(t, "verdicts", f.classifyBlobs(), verdictCounts{Garbage: 2})
	})
}

func TestBlobOfRefusedWriteNeedsFence(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		payload := makePayload(f.makeData(maxBufferedSize + 1))
		payload.MD5 = []byte("wrong")
		_, err := f.gateway.Put(PutInput{Target: f.target, Payload: payload})
		checkCode(t, err, CodeBadDigest)
		checkEqual(t, "verdicts", f.classifyBlobs(), verdictCounts{Keep: 1})
		f.runtime.Sleep(orphanAge)
		checkEqual(t, "verdicts", f.classifyBlobs(), verdictCounts{NeedsFence: 1})
		for _, origin := range f.listStoredBlobs() {
			_, err := f.nodeRecords.RaiseFence(f.key, origin)
			checkCode(t, err, "")
		}
		checkEqual(t, "verdicts", f.classifyBlobs(), verdictCounts{Garbage: 1})
		f.putObject([]byte("replaced"))
		f.putObject([]byte("current"))
		checkEqual(t, "verdicts", f.classifyBlobs(), verdictCounts{Referenced: 1, Garbage: 2})

		// A record that exists does not exclude a later blob either.
		payload = makePayload(f.makeData(maxBufferedSize + 1))
		payload.MD5 = []byte("wrong")
		_, err = f.gateway.Put(PutInput{Target: f.target, Payload: payload})
		checkCode(t, err, CodeBadDigest)
		checkEqual(t, "verdicts", f.classifyBlobs(), verdictCounts{Referenced: 1, Garbage: 2, Keep: 1})
	})
}

func TestUnreadableMetadataReferencesEverything(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		missing := blob.Ref{ID: blob.ID{1}, Size: 100}
		for _, value := range []machine.Value{
			{Versions: []machine.Descriptor{{Blob: missing, PartCount: 1}}},
			{Trash: []machine.Descriptor{{Blob: missing, PartCount: 1}}},
			{Versions: []machine.Descriptor{{}}, Pages: []machine.PageRef{{Blob: missing}}},
			{TrashPages: []machine.PageRef{{Blob: missing}}},
		} {
			history := &register.History{BlobFences: [...]version.Version{version.Highest, version.Highest}}
			references, err := f.node.ListReferences(f.key, &register.Record{State: *value.EncodeState(), History: history})
			checkCode(t, err, CodeServiceUnavailable)
			checkEqual(t, "verdict", references.Classify(missing.ID, blob.Origin{}, time.UnixMilli(1), 0), Referenced)
			checkEqual(t, "verdict", references.Classify(blob.ID{2}, blob.Origin{}, time.UnixMilli(1), 0), Keep)
		}
	})
}

func TestUploadRemovalsStateTheSizeOfTheirParts(t *testing.T) {
	t.Parallel()
	for _, orderRemoval := range []func(*catalog.Bucket){setRule(lifecycle.Rule{AbortUploadDays: 1}), setState(catalog.BucketPurging)} {
		runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
			const partSize = 7
			// The first upload receives its part in a page, and the last one in the record.
			first := f.createUpload(checksum.None)
			for len(f.readValue().UploadPages) == 0 {
				f.createUpload(checksum.None)
			}
			for _, id := range []string{first, f.createUpload(checksum.None)} {
				f.uploadPart(id, 1, f.makeData(partSize))
			}
			f.updateBucket(orderRemoval)
			f.runtime.Sleep(2 * lifecycleDay)
			removals, err := f.node.PlanRemovals(f.key, f.readRecord())
			checkCode(t, err, "")
			var byteCount int64
			for _, removal := range removals {
				byteCount += removal.Size
				if removal.Size > 0 {
					understated := removal
					understated.Size--
					checkCode(t, f.node.ExecuteRemoval(understated, f.makePermit()), CodePreconditionFailed)
				}
				checkCode(t, f.node.ExecuteRemoval(removal, f.makePermit()), "")
			}
			checkEqual(t, "byte_count", byteCount, 2*partSize)
		})
	}
}

// A new version with an old time would be reclaimed at once, which fences the uploads to all absent keys of its partition.
func TestRaisedFenceRenewsTombstone(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.putObject(f.makeData(100))
		f.deleteVersion("")
		write := testutil.MustSucceed(f.nodeRecords.Begin(f.key, blob.Streamed))
		f.runtime.Sleep(time.Minute)
		raisedAt := f.node.maps.ReferenceTime().UnixMilli()
		f.runtime.Sleep(time.Second)
		testutil.MustSucceed(f.nodeRecords.RaiseFence(f.key, write.Origin))
		if record := f.readRecord(); record.IsLive() || record.WrittenAt < raisedAt {
			t.Errorf("record=%+v, expected a tombstone with WrittenAt of at least %d", record, raisedAt)
		}
	})
}
