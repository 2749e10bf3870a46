package object

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/testing/testutil"
)

func TestNullVersionWrittenAfterDeleteIsReported(t *testing.T) {
	runWithImport(t, Unversioned, func(f *fixture) {
		f.deleteVersion("")
		f.runtime.Sleep(time.Minute)
		written := makeSourceVersion(NullVersion, f.node.maps.ReferenceTime().UnixMilli())
		err := putSourceVersion(f.openImport(), []SourceVersion{written}, 0)
		testutil.ExpectFailure(t, "an object that the source wrote after a DELETE here counts as deleted_here", GetCode(err) == CodeImportDeleted)
		f.checkHistory()
	})
}

func TestLateSourceClockShortensNoAge(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		rules := &lifecycle.Configuration{Rules: []lifecycle.Rule{{ID: "rule", IsEnabled: true, ExpirationDays: 1}}}
		// importNewVersion imports a version that the source has just written, by a clock that is behind by offset.
		var history []SourceVersion
		importNewVersion := func(offset time.Duration) (isDue bool) {
			sourceTime := f.node.maps.ClusterTime().Add(-offset)
			version := makeSourceVersion(VersionID(fmt.Sprint("source-", len(history))), sourceTime.UnixMilli())
			contents := makeSourceContents(fmt.Append(nil, version.ID, version.ModifiedAt))
			contents.LockTime, history = sourceTime, append(history, version)
			k := f.openImport()
			checkCode(t, k.PutVersion(testutil.MustSucceed(k.PlanVersion(history, len(history)-1)), contents), "")
			value := f.readValue()
			clock := machine.Clock{ClusterTime: f.node.maps.ClusterTime(), ReferenceTime: f.node.maps.ReferenceTime(), Map: f.cluster.Map()}
			return clock.CheckExpiry(rules, f.target.Name, &value, value.FindCurrent(), 0).IsDue
		}
		testutil.ExpectFailure(t, "a new version of a source whose clock is 3 days behind is due at once", importNewVersion(3*day))
		checkEqual(t, "is_due with a correct clock", importNewVersion(0), false)
	})
}
