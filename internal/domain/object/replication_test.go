package object

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestOnlyReadAtOtherSiteOutweighsItsFoldedDeletions(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		f.setImport(catalog.Import{Run: importRun, Link: &catalog.Link{}})
		k := f.openImport()
		for range machine.MaxRemovedSourceCount + 1 {
			sequence := int64(k.condition.Sequence)
			checkCode(t, k.MirrorDeletion(SiteDeletion{ID: machine.FormatVersionID((sourceDate+1+sequence)*1000, 1), Time: sourceDate + 1000}, 0, nil), "")
		}
		f.importHistory(CodeImportConflict, SourceVersion{ID: "marker", ModifiedAt: sourceDate, IsDeleteMarker: true})
		f.importHistory("", makeSourceVersion("unreplicated", sourceDate))
		f.importHistory(CodeImportDeleted, makeSourceVersion(machine.FormatVersionID((sourceDate+2)*1000, 1), sourceDate+2))
	})
}

func TestVersionBelowFoldedDeletionsOfClientsIsAConflict(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		f.setImport(catalog.Import{Run: importRun, Link: &catalog.Link{IsPrimary: true}})
		for index := range int64(machine.MaxRemovedSourceCount + 1) {
			f.deleteVersion(machine.FormatVersionID((sourceDate+1+index)*1000, 1))
		}
		f.importHistory(CodeImportConflict, makeSourceVersion(machine.FormatVersionID((sourceDate+1)*1000, 1), sourceDate+1))
	})
}

// eraseRemovalCauses leaves the mark of the key as the fourth release writes it.
func (f *machineFixture) eraseRemovalCauses() {
	value := f.decodeValue()
	for index := range value.ImportMark.Removed {
		value.ImportMark.Removed[index].Cause, value.ImportMark.Removed[index].Expiry = 0, 0
	}
	f.input.Current = *value.EncodeState()
}

func TestDeleteOutweighsRemovalOfUnknownCause(t *testing.T) {
	t.Parallel()
	f := newMachineFixture(t, setVersioning(VersioningEnabled), func(bucket *catalog.Bucket) {
		bucket.Import = &catalog.Import{Run: importRun, Link: &catalog.Link{IsPrimary: true}}
	})
	selected := f.putVersion(1)
	deletion := machine.Command{Delete: &machine.DeleteCommand{Selector: selected}}
	f.applyCommand(deletion, "")
	f.eraseRemovalCauses()
	version := SourceVersion{ID: machine.FormatVersionID(selected.Timestamp, selected.Nonce), ModifiedAt: selected.Timestamp / 1000}.MakeDescriptor()
	checkCode(t, new(f.decodeValue()).CheckImport(&version, false), CodeImportDeleted)
	checkCode(t, new(f.decodeValue()).CheckImport(&version, true), "")
	f.applyCommand(deletion, "")
	checkCode(t, new(f.decodeValue()).CheckImport(&version, true), CodeImportDeleted)
}

func TestMirroredDeletionNeedsLivePermit(t *testing.T) {
	t.Parallel()
	f := newMachineFixture(t, setVersioning(VersioningEnabled))
	selected := f.putVersion(1)
	f.updateBucket(func(bucket *catalog.Bucket) { bucket.Import = &catalog.Import{Run: importRun, Link: &catalog.Link{}} })
	id := machine.FormatVersionID(selected.Timestamp, selected.Nonce)
	mirror := machine.MakeMirroredDeletion(machine.ImportCondition{Run: importRun}, id, f.input.ReferenceTime.UnixMilli(), nil)
	deletion := machine.Command{Delete: &machine.DeleteCommand{Selector: selected, Mirror: mirror}}
	f.input.Map.AreRemovalsPaused = true
	f.applyCommand(deletion, CodeSlowDown)
	f.input.Map.AreRemovalsPaused = false
	f.input.Map.ClusterVersion = rpc.SupportedClusterVersion
	f.applyCommand(deletion, CodePreconditionFailed)
	now := f.input.ReferenceTime.UnixMilli()
	mirror.Permit = &Permit{Epoch: f.input.Map.Epoch, Revision: f.input.Map.Revision, ExpiresAt: now}
	f.applyCommand(deletion, CodePreconditionFailed)
	mirror.Permit.ExpiresAt = now + 1000
	f.applyCommand(deletion, "")
	checkEqual(t, "trash_count", len(f.decodeValue().Trash), 1)
}

func TestMirroredDeletionOfNullVersionIgnoresDates(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		f.setImport(catalog.Import{Run: importRun, Link: &catalog.Link{}})
		version, m := makeSourceVersion(NullVersion, sourceDate+600_000), f.node.maps.Current()
		f.importHistory("", version)
		permit := f.node.MakePermit(m.Epoch, m.Revision, f.node.runtime.BootNow().Add(time.Minute))
		checkCode(t, f.openImport().MirrorDeletion(SiteDeletion{ID: NullVersion, Time: sourceDate}, 0, &permit), "")
		f.checkHistory()
		f.importHistory(CodeImportDeleted, version)
	})
}

func TestMirroredDeletionProvesClientDelete(t *testing.T) {
	t.Parallel()
	link := &catalog.Link{}
	f := newMachineFixture(t, setVersioning(VersioningEnabled), func(bucket *catalog.Bucket) {
		bucket.Import = &catalog.Import{Run: importRun, Link: link}
	})
	mirror := machine.MakeMirroredDeletion(machine.ImportCondition{Run: importRun}, "removed", 1000, nil)
	f.applyCommand(machine.Command{Delete: &machine.DeleteCommand{Selector: absentSelector, Mirror: mirror}}, "")
	failure, _ := errors.AsType[*Error](new(f.decodeValue()).ExplainAbsence(link, "removed", absentSelector))
	checkEqual(t, "has_deleted_at", failure.DeletedAt != 0, true)
}

func TestReplicaFetchesNullVersionThatThePrimaryHasRestored(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		f.setImport(catalog.Import{Run: importRun, Link: &catalog.Link{}})
		version, m := makeSourceVersion(NullVersion, sourceDate), f.node.maps.Current()
		f.importHistory("", version)
		permit := f.node.MakePermit(m.Epoch, m.Revision, f.node.runtime.BootNow().Add(time.Minute))
		checkCode(t, f.openImport().MirrorDeletion(SiteDeletion{ID: NullVersion, Time: sourceDate + 1, IsExpiry: true}, 0, &permit), "")
		f.importHistory("", version)
		f.checkHistory(version)
	})
}

func TestReplicaFetchesRestoredNullVersionThatHasNeverArrived(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		f.setImport(catalog.Import{Run: importRun, Link: &catalog.Link{}})
		version := makeSourceVersion(NullVersion, sourceDate)
		checkCode(t, f.openImport().MirrorDeletion(SiteDeletion{ID: NullVersion, Time: sourceDate + 1, IsExpiry: true}, 0, nil), "")
		// Only the read of the version at the primary proves the restore.
		unread := version.MakeDescriptor()
		checkCode(t, f.openImport().value.CheckImport(&unread, false), CodeImportDeleted)
		checkEqual(t, "is_restored_at_primary", f.openImport().IsRestoredAtPrimary(version), true)
		f.importHistory("", version)
		f.checkHistory(version)
	})
}

func TestDeleteOfNullVersionOutlastsItsMirroredExpiry(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		f.setImport(catalog.Import{Run: importRun, Link: &catalog.Link{}})
		version, m := makeSourceVersion(NullVersion, sourceDate), f.node.maps.Current()
		f.importHistory("", version)
		permit := f.node.MakePermit(m.Epoch, m.Revision, f.node.runtime.BootNow().Add(time.Minute))
		checkCode(t, f.openImport().MirrorDeletion(SiteDeletion{ID: NullVersion, Time: sourceDate + 1, IsExpiry: true}, 0, &permit), "")
		// The version is absent, so the mark lists this delete under no digest of it.
		checkCode(t, f.openImport().MirrorDeletion(SiteDeletion{ID: NullVersion, Time: sourceDate + 2}, 0, nil), "")
		returning := version.MakeDescriptor()
		returning.Attributes.Source.IsReplica = true
		checkCode(t, f.openImport().value.CheckImport(&returning, true), CodeImportDeleted)
	})
}

func TestReplicaReleasesHoldOnlyForUnconfirmedEdit(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		f.setImport(catalog.Import{Run: importRun, Link: &catalog.Link{}})
		version := makeSourceVersion("held", sourceDate)
		f.importHistory("", version)
		for _, step := range []struct {
			source      SourceContents
			expectsHold bool
		}{
			{SourceContents{Attributes: Attributes{Lock: Lock{LegalHold: LegalHoldOn}}, HasConfirmedLock: true}, true},
			{SourceContents{Attributes: Attributes{Lock: Lock{LegalHold: LegalHoldOff}}, HasConfirmedLock: true}, true},
			{SourceContents{Attributes: Attributes{Lock: Lock{LegalHold: LegalHoldOff}}}, false},
		} {
			checkCode(t, f.openImport().UpdateVersion(version, &step.source), "")
			checkEqual(t, "has_hold", f.readValue().Versions[0].Attributes.Lock.LegalHold == LegalHoldOn, step.expectsHold)
			comparison := f.openImport().CompareAttributes(version, &step.source)
			checkEqual(t, "is_different", comparison.KeepsLock, step.expectsHold && step.source.Attributes.Lock.LegalHold == LegalHoldOff)
		}
	})
}

func TestWriteStaysMissedAfterItsExpiry(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		f.setImport(catalog.Import{Run: importRun, Link: &catalog.Link{IsPrimary: true}})
		replaced := makeSourceVersion(machine.FormatVersionID(sourceDate*1000, 1), sourceDate)
		missed := SourceVersion{ID: machine.FormatVersionID((sourceDate+1)*1000, 1)}
		f.importHistory("", replaced)
		write := machine.LatestWrite{Digest: new(missed.MakeDescriptor()).ComputeSourceDigest(), ModifiedAt: sourceDate + 1, UndeletedAt: sourceDate + 5}
		for _, deletion := range []SiteDeletion{
			{ID: missed.ID, Time: sourceDate + 3, IsExpiry: true},
			{ID: machine.FormatVersionID((sourceDate+6)*1000, 1), Time: sourceDate + 7},
			{ID: machine.FormatVersionID((sourceDate+2)*1000, 1), Time: write.UndeletedAt},
		} {
			checkCode(t, f.openImport().MirrorDeletion(deletion, 0, nil), "")
			for offset, expected := range []Code{"", CodeImportConflict} {
				expiry := SiteDeletion{ID: replaced.ID, Time: write.UndeletedAt - 1 + int64(offset), IsExpiry: true}
				checkEqual(t, "is_ignored", f.openImport().IgnoresDeletion(expiry, write), false)
				_, err := f.openImport().CheckMissedWrite(write, nil, []SiteDeletion{expiry})
				checkCode(t, err, expected)
			}
			value := f.openImport().value
			checkEqual(t, "has_never_held before the undelete", value.HasNeverHeld(write.Digest, sourceDate+4), true)
			checkEqual(t, "has_never_held after it", value.HasNeverHeld(write.Digest, sourceDate+8), deletion.Time != write.UndeletedAt)
		}
	})
}

func TestOnlyImportedMarkerEndsMissedWriteAtThisSite(t *testing.T) {
	for _, hasExpiryArrived := range []bool{true, false} {
		t.Run(fmt.Sprint("has_expiry_arrived=", hasExpiryArrived), func(t *testing.T) { testLocalUndelete(t, hasExpiryArrived) })
	}
}

func testLocalUndelete(t *testing.T, hasExpiryArrived bool) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		f.setImport(catalog.Import{Run: importRun, Link: &catalog.Link{IsPrimary: true}})
		writtenAt := f.node.ReadClock().ClusterTime - time.Hour.Milliseconds()
		replaced := makeSourceVersion(machine.FormatVersionID(writtenAt*1000, 1), writtenAt)
		missed := SourceVersion{ID: machine.FormatVersionID((writtenAt+1)*1000, 1)}
		marker := SourceVersion{ID: machine.FormatVersionID((writtenAt+2)*1000, 1), ModifiedAt: writtenAt + 2, IsDeleteMarker: true}
		f.importHistory("", replaced, marker)
		// The other site's clock is an hour ahead at the expiry of the write.
		expiredAt := writtenAt + 2*time.Hour.Milliseconds()
		if hasExpiryArrived {
			checkCode(t, f.openImport().MirrorDeletion(SiteDeletion{ID: missed.ID, Time: expiredAt, IsExpiry: true}, 0, nil), "")
		}
		expiredWrite := machine.LatestWrite{Digest: new(missed.MakeDescriptor()).ComputeSourceDigest(), ModifiedAt: writtenAt + 1}
		expiry := SiteDeletion{ID: replaced.ID, Time: expiredAt, IsExpiry: true}
		temporary := testutil.MustSucceed(f.gateway.Delete(DeleteInput{Target: f.target})).VersionID
		for _, id := range []VersionID{temporary, marker.ID} {
			testutil.MustSucceed(f.gateway.Delete(DeleteInput{Target: f.target, VersionID: id}))
			checkEqual(t, "is_ignored", f.openImport().IgnoresDeletion(expiry, expiredWrite), id == marker.ID)
			_, err := f.openImport().CheckMissedWrite(expiredWrite, nil, []SiteDeletion{expiry})
			checkCode(t, err, "")
			if hasExpiryArrived {
				checkEqual(t, "has_never_held", f.openImport().value.HasNeverHeld(expiredWrite.Digest, expiredAt), id != marker.ID)
			}
		}
	})
}

func TestRepeatedExpiryOfNullVersionIsNoMissedWrite(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		f.setImport(catalog.Import{Run: importRun, Link: &catalog.Link{}})
		now, m := f.node.ReadClock().ClusterTime, f.node.maps.Current()
		version := makeSourceVersion(NullVersion, now-2)
		f.importHistory("", version, SourceVersion{ID: "marker", ModifiedAt: now - 1, IsDeleteMarker: true, IsExpiry: true})
		permit := f.node.MakePermit(m.Epoch, m.Revision, f.node.runtime.BootNow().Add(time.Minute))
		for _, terms := range []*Permit{&permit, nil} {
			checkCode(t, f.openImport().MirrorDeletion(SiteDeletion{ID: NullVersion, Time: now, IsExpiry: true}, 0, terms), "")
		}
		testutil.MustSucceed(f.node.Restore(catalog.MakeObjectKey(f.target.Bucket, f.target.Name), false, RestoreCondition{}))
		f.checkHistory(version)
	})
}

func TestExpiryOfDeleteMarkerConflictsWithNoUndelete(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		f.setImport(catalog.Import{Run: importRun, Link: &catalog.Link{}})
		marker := SourceVersion{ID: "marker", ModifiedAt: sourceDate + 1, IsDeleteMarker: true}
		f.importHistory("", marker)
		f.setImport(catalog.Import{Run: importRun, Link: &catalog.Link{IsPrimary: true}})
		write := machine.LatestWrite{Digest: 1, ModifiedAt: sourceDate, UndeletedAt: sourceDate + 2}
		_, err := f.openImport().CheckMissedWrite(write, nil, []SiteDeletion{{ID: marker.ID, Time: sourceDate + 3, IsExpiry: true}})
		checkCode(t, err, "")
	})
}
