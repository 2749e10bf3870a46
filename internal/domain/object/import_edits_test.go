package object

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/testing/testutil"
)

func (f *fixture) mergeAttributes(version SourceVersion, attributes Attributes) AttributeComparison {
	f.t.Helper()
	source := &SourceContents{Attributes: attributes}
	checkCode(f.t, f.openImport().UpdateVersion(version, source), "")
	return f.openImport().CompareAttributes(version, source)
}

func (f *fixture) checkAttributes(id VersionID, expected Attributes) {
	f.t.Helper()
	if stored := f.checkHead(id, ""); stored.Lock != expected.Lock || !slices.Equal(stored.Tags, expected.Tags) {
		f.t.Fatalf("tags=%v lock=%+v, expected %v and %+v", stored.Tags, stored.Lock, expected.Tags, expected.Lock)
	}
}

func (f *fixture) makeRetention(mode RetentionMode, duration time.Duration) Retention {
	return Retention{Mode: mode, RetainUntil: f.node.maps.ClusterTime().Add(duration).UnixMilli()}
}

func (f *fixture) checkVersionDeletion(id VersionID, bypassGovernance bool, expected Code) {
	f.t.Helper()
	_, err := f.gateway.Delete(DeleteInput{Target: f.target, VersionID: id, BypassGovernance: bypassGovernance})
	checkCode(f.t, err, expected)
}

func TestImportMergesEachAttributeSeparately(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		history := makeHistory(20)
		f.importHistory("", history...)
		tags, retention := []Tag{{Key: "a", Value: "b"}}, f.makeRetention(Compliance, time.Minute)
		updated := Attributes{Tags: tags, Lock: Lock{Retention: retention, LegalHold: LegalHoldOn}}
		for _, version := range []SourceVersion{history[0], history[19]} {
			paused := f.openImport()
			if comparison := f.mergeAttributes(version, updated); comparison != (AttributeComparison{}) {
				t.Fatalf("comparison=%+v after a merge, expected no difference", comparison)
			}
			checkCode(t, paused.UpdateVersion(version, &SourceContents{}), CodeImportStale)
			for _, weaker := range []Lock{{Retention: retention}, {LegalHold: LegalHoldOn}} {
				if !f.mergeAttributes(version, Attributes{Tags: tags, Lock: weaker}).KeepsLock {
					t.Fatalf("lock=%+v at the source is no difference", weaker)
				}
				f.checkAttributes(version.ID, updated)
			}
			// A client's tags stay, and do not keep the lock from following the source.
			testutil.MustSucceed(f.gateway.PutTags(f.target, version.ID, nil))
			released := Lock{Retention: f.makeRetention(Compliance, 2*time.Minute), LegalHold: LegalHoldOff}
			f.mergeAttributes(version, Attributes{Tags: tags, Lock: released})
			f.checkAttributes(version.ID, Attributes{Lock: released})
		}
		// A client's hold stays, and does not keep the tags from following the source.
		checkCode(t, f.gateway.PutLegalHold(f.target, history[1].ID, true), "")
		f.mergeAttributes(history[1], Attributes{Tags: tags, Lock: Lock{LegalHold: LegalHoldOff}})
		f.checkAttributes(history[1].ID, Attributes{Tags: tags, Lock: Lock{LegalHold: LegalHoldOn}})
	})
}

func TestPrimaryAdoptsNoReleaseOfLegalHold(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		f.setImport(catalog.Import{Run: importRun, Link: &catalog.Link{IsPrimary: true}})
		version, held := makeHistory(1)[0], Attributes{Lock: Lock{LegalHold: LegalHoldOn}}
		f.importHistory("", version)
		f.mergeAttributes(version, held)
		f.mergeAttributes(version, Attributes{Lock: Lock{LegalHold: LegalHoldOff}})
		f.checkAttributes(version.ID, held)
	})
}

func TestMergedRetentionsEachKeepTheirModeAndDate(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		history := makeHistory(2)
		f.importHistory("", history...)
		compliance, governance := f.makeRetention(Compliance, time.Minute), f.makeRetention(Governance, 5*time.Minute)
		for index, retentions := range [][]Retention{{compliance, governance}, {governance, compliance}} {
			for _, retention := range retentions {
				f.mergeAttributes(history[index], Attributes{Lock: Lock{Retention: retention}})
			}
			f.checkAttributes(history[index].ID, Attributes{Lock: Lock{Retention: compliance, GovernanceUntil: governance.RetainUntil}})
			f.checkVersionDeletion(history[index].ID, true, CodeAccessDenied)
			checkCode(t, f.gateway.PutRetention(f.target, history[index].ID, f.makeRetention(Compliance, 2*time.Minute), false), "")
		}
		f.runtime.Sleep(3 * time.Minute)
		for _, version := range history {
			f.checkAttributes(version.ID, Attributes{Lock: Lock{Retention: governance}})
			checkCode(t, f.gateway.PutRetention(f.target, version.ID, Retention{}, false), CodeAccessDenied)
			f.checkVersionDeletion(version.ID, false, CodeAccessDenied)
			f.checkVersionDeletion(version.ID, true, "")
		}
	})
}

func TestRetentionOfLateSourceLastsItsRemainingTime(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		history := makeHistory(2)
		source := makeSourceContents(fmt.Append(nil, history[0].ID, history[0].ModifiedAt))
		source.LockTime = f.node.maps.ClusterTime().Add(-48 * time.Hour)
		source.Attributes.Lock.Retention = f.makeRetention(Compliance, -48*time.Hour+4*time.Minute)
		k := f.openImport()
		checkCode(t, k.PutVersion(testutil.MustSucceed(k.PlanVersion(history, 0)), source), "")
		f.importHistory("", history[1])
		checkCode(t, f.openImport().UpdateVersion(history[1], source), "")
		for _, step := range []struct {
			duration time.Duration
			expected Code
		}{{3 * time.Minute, CodeAccessDenied}, {2 * time.Minute, ""}} {
			f.runtime.Sleep(step.duration)
			for _, version := range history {
				f.checkVersionDeletion(version.ID, false, step.expected)
			}
		}
	})
}

func TestStreamedVersionIsImportedBelowPages(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		history := makeHistory(2 * machine.SpillVersionCount)
		f.importHistory("", history[1:]...)
		f.node.streamingThreshold = 0
		f.importHistory("", history...)
		f.checkHead(history[0].ID, "")
	})
}
