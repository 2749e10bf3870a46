package object

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"ringstore/internal/domain/object/machine"
)

// makeDatedHistory has one version or delete marker for each second.
func makeDatedHistory(count int) []SourceVersion {
	history := makeHistory(count)
	for index, version := range history {
		history[index].ModifiedAt += int64(index) * 1000
		if !version.IsDeleteMarker {
			history[index] = makeSourceVersion(version.ID, history[index].ModifiedAt)
		}
	}
	return history
}

func TestImportInsertsVersionsBelowAnyNumberOfNewerOnes(t *testing.T) {
	const count = 420
	for name, isLate := range map[string]func(index int) bool{
		"oldest":      func(index int) bool { return index == 0 },
		"older third": func(index int) bool { return index < count/3 },
		"alternating": func(index int) bool { return index%2 == 0 },
	} {
		t.Run(name, func(t *testing.T) {
			runWithImport(t, VersioningEnabled, func(f *fixture) {
				history := makeDatedHistory(count)
				history[51] = makeSourceVersion(NullVersion, history[51].ModifiedAt)
				var early, late []int
				for index := range history {
					if isLate(index) {
						late = append(late, index)
					} else {
						early = append(early, index)
					}
				}
				rand.New(rand.NewPCG(1, 1)).Shuffle(len(late), func(a, b int) { late[a], late[b] = late[b], late[a] })
				for _, indexes := range [][]int{early, late} {
					k := f.openImport()
					for _, index := range indexes {
						checkCode(t, putSourceVersion(k, history, index), "")
					}
				}
				f.checkHistory(history...)
				oldest := history[0]
				f.checkContents(GetInput{VersionID: oldest.ID}, fmt.Append(nil, oldest.ID, oldest.ModifiedAt))
				for length := count - 1; length >= count-30; length-- {
					f.deleteVersion(history[length].ID)
					checkEqual(t, "current_version_id", f.readValue().Versions[0].FormatID(), history[length-1].ID)
				}
			})
		})
	}
}

func TestSpillMovesInsertedVersionsToPagesOfBoundedSize(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		history := makeDatedHistory(160)
		f.importHistory("", slices.Concat(history[:1], history[140:])...)
		k := f.openImport()
		for index, version := range history {
			if k.FindVersion(version) != nil {
				continue
			}
			pending, err := k.PlanVersion(history, index)
			checkCode(t, err, "")
			var contents *SourceContents
			if !version.IsDeleteMarker {
				contents = makeSourceContents(fmt.Append(nil, version.ID, version.ModifiedAt))
				contents.Attributes.Headers = []Header{{Name: "content-disposition", Value: strings.Repeat("a", 6000)}}
			}
			checkCode(t, k.PutVersion(pending, contents), "")
		}
		f.checkHistory(history...)
		f.putVersions(3*machine.SpillVersionCount, 0)
		value := f.readValue()
		checkEqual(t, "has_inserted_version", value.HasInsertedVersion(), false)
		for _, ref := range value.Pages {
			if ref.Blob.Size > maxEditedPageSize+machine.MaxRecordVersionsSize {
				t.Errorf("page_size=%d, expected at most %d", ref.Blob.Size, maxEditedPageSize+machine.MaxRecordVersionsSize)
			}
		}
	})
}

func TestInsertionStaysBelowWritesThatHaveMovedToAPage(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		k := f.openImport()
		f.putVersions(1, 0)
		f.runtime.Sleep(lifecycleDay)
		history := []SourceVersion{makeSourceVersion("late", f.node.maps.ReferenceTime().UnixMilli())}
		f.runtime.Sleep(lifecycleDay)
		f.putVersions(2*machine.SpillVersionCount, 0)
		checkCode(t, putSourceVersion(k, history, 0), CodeImportStale)
	})
}

func TestInsertionsInterleaveWithEditsAndDeletes(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		random, history := rand.New(rand.NewPCG(*seed, 2)), makeDatedHistory(120)
		history[40] = makeSourceVersion(NullVersion, history[40].ModifiedAt)
		isPresent := map[VersionID]bool{}
		for _, index := range random.Perm(len(history)) {
			checkCode(t, putSourceVersion(f.openImport(), history, index), "")
			isPresent[history[index].ID] = true
			expected := slices.DeleteFunc(slices.Clone(history), func(version SourceVersion) bool { return !isPresent[version.ID] })
			switch selected := expected[random.IntN(len(expected))]; random.IntN(8) {
			case 0:
				selected = expected[len(expected)-1]
				fallthrough
			case 1:
				f.deleteVersion(selected.ID)
				delete(isPresent, selected.ID)
			case 2:
				if !selected.IsDeleteMarker {
					_, err := f.gateway.PutTags(f.target, selected.ID, []Tag{{Key: "edited"}})
					checkCode(t, err, "")
				}
			}
			f.checkHistory(slices.DeleteFunc(expected, func(version SourceVersion) bool { return !isPresent[version.ID] })...)
		}
	})
}

func TestFinishedImportLeavesNoVersionWithinAPage(t *testing.T) {
	for _, isReopened := range []bool{false, true} {
		t.Run(fmt.Sprint(isReopened), func(t *testing.T) {
			runWithImport(t, VersioningEnabled, func(f *fixture) {
				history := makeDatedHistory(21)
				f.importHistory("", slices.Concat(history[:2], history[3:])...)
				k := f.openImport()
				checkCode(t, putSourceVersion(k, history, 2), "")
				checkEqual(t, "has_inserted_version", new(f.readValue()).HasInsertedVersion(), true)
				if isReopened {
					k = f.openImport()
				}
				checkCode(t, k.FinishWrites(), "")
				checkEqual(t, "has_inserted_version", new(f.readValue()).HasInsertedVersion(), false)
				f.checkHistory(history...)
			})
		})
	}
}
