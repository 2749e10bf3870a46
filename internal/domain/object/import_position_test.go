package object

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object/machine"
)

// makeSkewedHistory returns count versions of another ringstore cluster, whose clock is ahead by offset.
func (f *fixture) makeSkewedHistory(count int, offset time.Duration) (history []SourceVersion) {
	for index := range int64(count) {
		modifiedAt := f.node.maps.ReferenceTime().Add(offset).UnixMilli() + index
		history = append(history, makeSourceVersion(machine.FormatVersionID(modifiedAt*1000, 7), modifiedAt))
	}
	return history
}

// describeCurrentVersion returns the current version as a source would list it.
func (f *fixture) describeCurrentVersion() SourceVersion {
	info := f.listVersions()[0]
	return SourceVersion{
		ID: info.VersionID, IsDeleteMarker: info.IsDeleteMarker, ModifiedAt: info.LastModified.UnixMilli(), Size: info.Size, ETag: info.ETag,
	}
}

func TestVersionFromClockAheadStaysBelowClientWrites(t *testing.T) {
	for _, offset := range []time.Duration{2 * time.Minute, 48 * time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			runWithImport(t, VersioningEnabled, func(f *fixture) {
				history := f.makeSkewedHistory(3*machine.SpillVersionCount, offset)
				f.importHistory("", history[0])
				f.putObject([]byte("local"))
				written := f.describeCurrentVersion()
				f.deleteVersion("")
				marker := f.describeCurrentVersion()
				f.importHistory("", history...)
				f.checkHistory(append(slices.Clone(history), written, marker)...)
				if lead := time.UnixMilli(written.ModifiedAt).Sub(f.node.maps.ReferenceTime()); lead > machine.MaxSourceClockOffset {
					t.Fatalf("the client's version is dated lead=%v ahead", lead)
				}
			})
		})
	}
}

func TestRelocatedVersionKeepsItsID(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		history := f.makeSkewedHistory(3*machine.SpillVersionCount, 2*time.Minute)
		f.putObject([]byte("local"))
		written := f.describeCurrentVersion()
		f.importHistory("", history...)
		f.deleteVersion(history[0].ID)
		f.importHistory(CodeImportDeleted, history...)
		f.setImport(catalog.Import{State: catalog.ImportFinished})
		for _, index := range []int{len(history) - 1, 5} {
			version, tags := history[index], []Tag{{Key: "a", Value: "b"}}
			_, err := f.gateway.PutTags(f.target, version.ID, tags)
			checkCode(t, err, "")
			checkEqual(t, "tag_count", len(f.checkHead(version.ID, "").Tags), 1)
			f.checkContents(GetInput{VersionID: version.ID}, fmt.Append(nil, version.ID, version.ModifiedAt))
			list, err := f.gateway.ListVersions(f.target, version.ID, 1)
			checkCode(t, err, "")
			checkEqual(t, "next_version_id", list.Versions[0].VersionID, history[index-1].ID)
			copied, err := f.gateway.Copy(CopyInput{Target: f.target, Source: CopySource{Target: f.target, VersionID: version.ID}})
			checkCode(t, err, "")
			f.deleteVersion(copied.VersionID)
			f.deleteVersion(version.ID)
			f.checkHead(version.ID, CodeNoSuchVersion)
			history = slices.Delete(history, index, index+1)
		}
		f.checkHistory(append(history[1:], written)...)
		f.gateway.DeleteMany(f.makeDeletions(f.listVersions()))
		if f.readRecord().IsLive() {
			t.Fatal("the record outlives its versions")
		}
	})
}

func TestClientWriteDuringTransferStaysCurrent(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		history, k := f.makeSkewedHistory(1, 2*time.Minute), f.openImport()
		f.putObject([]byte("local"))
		checkCode(t, putSourceVersion(k, history, 0), CodeImportStale)
		f.importHistory("", history...)
		f.checkContents(GetInput{}, []byte("local"))
	})
}

func TestDeleteOfAbsentVersionIsRememberedOrRefused(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		history := f.makeSkewedHistory(machine.MaxRemovedSourceCount, 2*time.Minute)
		conditional := DeleteInput{Target: f.target, VersionID: history[0].ID, Conditions: DeleteConditions{IfMatch: history[0].ETag}}
		_, err := f.gateway.Delete(conditional)
		checkCode(t, err, CodeInvalidBucketState)
		var refused []SourceVersion
		for _, version := range history {
			if _, err := f.gateway.Delete(DeleteInput{Target: f.target, VersionID: version.ID}); err != nil {
				checkCode(t, err, CodeInvalidBucketState)
				refused = append(refused, version)
			}
		}
		f.importHistory("", refused...)
		f.importHistory(CodeImportDeleted, history...)
		f.checkHistory(refused...)
		_, err = f.gateway.Delete(conditional)
		checkCode(t, err, "")
	})
}

func TestDeleteOfNullVersionCoversClockAhead(t *testing.T) {
	runWithImport(t, Unversioned, func(f *fixture) {
		f.deleteVersion("")
		now := f.node.maps.ReferenceTime()
		f.importHistory(CodeImportDeleted, makeSourceVersion(NullVersion, now.Add(2*time.Minute).UnixMilli()))
		f.importHistory(CodeImportConflict, makeSourceVersion(NullVersion, now.Add(time.Hour).UnixMilli()))
		f.checkHistory()
	})
}

func TestNullDeleteMarkerOfSourceDeletesNothing(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		imported := makeSourceVersion(NullVersion, sourceDate)
		marker := SourceVersion{ID: NullVersion, IsDeleteMarker: true, ModifiedAt: sourceDate + 1}
		f.importHistory("", imported)
		f.importHistory(CodeImportConflict, marker)
		f.checkHistory(imported)
		checkEqual(t, "absent_count", len(f.openImport().ListOtherVersions([]SourceVersion{marker})), 1)
	})
}

func TestVersionDatedJustBeforeClientWriteLeavesRoomForLaterOnes(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		f.putObject([]byte("local"))
		written, timestamp := f.describeCurrentVersion(), f.readValue().LastTimestamp
		var history []SourceVersion
		for _, offset := range []int64{-1, 3, 5} {
			history = append(history, makeSourceVersion(machine.FormatVersionID(timestamp+offset, 7), (timestamp+offset)/1000))
			f.importHistory("", history...)
		}
		f.checkHistory(append(history, written)...)
	})
}
