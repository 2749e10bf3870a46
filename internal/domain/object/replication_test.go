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
