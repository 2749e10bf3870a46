package simulation

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/importer"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/testing/testutil"
)

// addNullVersion writes name now, by the clock of the source.
func (s *importSource) addNullVersion(name string) {
	version := s.addVersion(name, 1)
	s.partsByID[object.NullVersion] = s.partsByID[version.ID]
	version.ID, version.ModifiedAt = object.NullVersion, s.world.Now().Add(s.clockOffset).UnixMilli()
	s.histories[name] = []object.SourceVersion{version}
}

func TestNullVersionWrittenAfterDeleteIsReported(t *testing.T) {
	for _, clockOffset := range []time.Duration{0, 10*time.Minute + 400*time.Millisecond, -time.Hour - 900*time.Millisecond} {
		t.Run(fmt.Sprint(clockOffset), func(t *testing.T) {
			s, m := newImportScenario(t, 0)
			s.importSource.clockOffset = clockOffset
			m.waitForRun()
			deleteNullVersion := func(name string) {
				s.world.RunFor(200 * time.Millisecond)
				m.runTask(func() {
					_, err := m.objects.Delete(object.DeleteInput{Target: m.makeTarget(name), VersionID: object.NullVersion})
					testutil.RequireNoError(t, err)
				})
				s.world.RunFor(200 * time.Millisecond)
			}
			requireCounts := func(expected importer.Counts) {
				t.Helper()
				m.startRun()
				if counts := m.waitForRun(); counts != expected {
					t.Fatalf("counts=%+v, expected %+v", counts, expected)
				}
			}
			s.importSource.addNullVersion("earlier")
			deleteNullVersion("earlier")
			deleteNullVersion("later")
			s.importSource.addNullVersion("later")
			requireCounts(importer.Counts{KeyCount: 2, Deleted: 1, Conflicting: 1})
			deleteNullVersion("later")
			requireCounts(importer.Counts{KeyCount: 2, Deleted: 2})
		})
	}
}

func TestImportStoresOffsetOfLateSource(t *testing.T) {
	const clockOffset = 72 * time.Hour
	s, m := newImportScenario(t, 0)
	m.waitForRun()
	s.importSource.clockOffset = -clockOffset
	s.importSource.addNullVersion("key")
	m.startRun()
	m.waitForRun()
	if offset := time.Duration(m.readCurrentVersion("key").AgeOffset) * time.Second; (offset - clockOffset).Abs() > 5*time.Second {
		t.Errorf("age_offset=%v, expected %v", offset, clockOffset)
	}
}

func (m *importModel) readCurrentVersion(name string) *machine.Descriptor {
	var value machine.Value
	if err := value.DecodeRecord(m.disks.getKey(catalog.MakeObjectKey(m.bucket, name)).chosen); err != nil {
		m.reportViolation("decode key=%s: %w", name, err)
	}
	return value.FindCurrent()
}
