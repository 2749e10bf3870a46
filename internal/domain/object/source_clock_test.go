package object

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/testing/testutil"
)

// importWithAge imports history[index], which has the date of a clock that was behind by dateOffset, and is now behind by clockOffset.
func (f *fixture) importWithAge(history []SourceVersion, index int, dateOffset, clockOffset time.Duration, gaps ...catalog.TimeGap) {
	local := f.node.ReadClock()
	history[index] = makeSourceVersion(history[index].ID, local.ClusterTime-dateOffset.Milliseconds())
	now, k := local.ClusterTime-clockOffset.Milliseconds(), f.openImport()
	pending := testutil.MustSucceed(k.PlanVersion(history, index))
	pending.SetAgeOffset(local, ClockReading{ClusterTime: now, ReferenceTime: now, Gaps: gaps})
	checkCode(f.t, k.PutVersion(pending, makeSourceContents(fmt.Append(nil, history[index].ID, history[index].ModifiedAt))), "")
}

// checkDue applies rules of 10 days to the version at index, after elapsed.
func (f *fixture) checkDue(index int, elapsed time.Duration, expected bool) {
	f.t.Helper()
	rules := &lifecycle.Configuration{Rules: []lifecycle.Rule{{ID: "rule", IsEnabled: true, ExpirationDays: 10, NoncurrentDays: 10}}}
	value, now := f.readValue(), f.node.maps.ClusterTime().Add(elapsed)
	clock := machine.Clock{ClusterTime: now, ReferenceTime: now, Map: f.cluster.Map()}
	checkEqual(f.t, fmt.Sprint("is_due after ", elapsed), clock.CheckExpiry(rules, f.target.Name, &value, &value.Versions[index], index).IsDue, expected)
}

func TestLateSourceClockShortensNoAge(t *testing.T) {
	for name, testCase := range map[string]struct {
		dateOffset, clockOffset, gapSize, expectedAge time.Duration
	}{
		"correct clock":             {dateOffset: 4 * lifecycleDay, expectedAge: 4 * lifecycleDay},
		"clock ahead":               {dateOffset: 4 * lifecycleDay, clockOffset: -day, expectedAge: 4 * lifecycleDay},
		"new version":               {dateOffset: 3 * day, clockOffset: 3 * day},
		"old version":               {dateOffset: 3*day + 4*lifecycleDay, clockOffset: 3 * day, expectedAge: 4 * lifecycleDay},
		"clock behind its own date": {dateOffset: day, clockOffset: 3 * day},
		"corrected ringstore":       {dateOffset: 3 * day, gapSize: 3 * day},
	} {
		t.Run(name, func(t *testing.T) {
			runWithImport(t, VersioningEnabled, func(f *fixture) {
				now := f.node.ReadClock().ClusterTime
				gap := catalog.TimeGap{Start: now - testCase.gapSize.Milliseconds(), End: now}
				f.importWithAge([]SourceVersion{{ID: "source"}}, 0, testCase.dateOffset, testCase.clockOffset, gap)
				f.checkDue(0, 9*lifecycleDay-testCase.expectedAge, false)
				f.checkDue(0, 12*lifecycleDay-testCase.expectedAge, true)
			})
		})
	}
}

func TestLateDateOfSuccessorShortensNoNoncurrentAge(t *testing.T) {
	for _, order := range [][]int{{0, 1}, {1, 0}} {
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			runWithImport(t, VersioningEnabled, func(f *fixture) {
				history := []SourceVersion{{ID: "older"}, {ID: "newer"}}
				for _, index := range order {
					// Only the newer version arrives while the clock is behind.
					f.importWithAge(history, index, time.Duration(4-index)*day, time.Duration(3*index)*day)
				}
				f.checkDue(1, 9*lifecycleDay, false)
				f.checkDue(1, 12*lifecycleDay, true)
			})
		})
	}
}

func TestAgeOffsetPassesToTheNextStore(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		history, k := makeHistory(1), f.openImport()
		contents := makeSourceContents(fmt.Append(nil, history[0].ID, history[0].ModifiedAt))
		contents.AgeOffset = 3600
		checkCode(t, k.PutVersion(testutil.MustSucceed(k.PlanVersion(history, 0)), contents), "")
		checkEqual(t, "age_offset", f.checkHead("", "").AgeOffset, contents.AgeOffset)
	})
}

// The reading equals that for a version which is 3 days old, so no rule can tell the two apart.
func TestClockThatWasCorrectedBeforeTheTransferShortensNoAge(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		f.importWithAge([]SourceVersion{{ID: "source"}}, 0, 3*day, 0)
		testutil.ExpectFailure(t, "another store's late date counts as an age once its clock is correct", f.readValue().Versions[0].AgeOffset == 0)
	})
}
