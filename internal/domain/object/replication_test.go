package object

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object/machine"
)

func TestVersionBelowFoldedDeletionsIsAConflict(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		f.setImport(catalog.Import{Run: importRun, Link: &catalog.Link{}})
		k := f.openImport()
		for range machine.MaxRemovedSourceCount + 1 {
			sequence := int64(k.condition.Sequence)
			checkCode(t, k.MirrorDeletion(machine.FormatVersionID((sourceDate+1+sequence)*1000, 1), sourceDate+1000), "")
		}
		f.importHistory(CodeImportConflict, makeSourceVersion("unreplicated", sourceDate))
		f.importHistory(CodeImportDeleted, makeSourceVersion(machine.FormatVersionID((sourceDate+2)*1000, 1), sourceDate+2))
	})
}

func TestMirroredDeletionWaitsWhileRemovalsArePaused(t *testing.T) {
	f := newMachineFixture(t, setVersioning(VersioningEnabled))
	selected := f.putVersion(1)
	f.updateBucket(func(bucket *catalog.Bucket) { bucket.Import = &catalog.Import{Run: importRun, Link: &catalog.Link{}} })
	id := machine.FormatVersionID(selected.Timestamp, selected.Nonce)
	mirror := machine.MakeMirroredDeletion(machine.ImportCondition{Run: importRun}, id, f.input.ReferenceTime.UnixMilli(), nil)
	deletion := machine.Command{Delete: &machine.DeleteCommand{Selector: selected, Mirror: mirror}}
	f.input.Map.AreRemovalsPaused = true
	f.applyCommand(deletion, CodeSlowDown)
	f.input.Map.AreRemovalsPaused = false
	f.applyCommand(deletion, "")
	checkEqual(t, "trash_count", len(f.decodeValue().Trash), 1)
}
