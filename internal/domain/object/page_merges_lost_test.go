package object

import (
	"testing"

	"ringstore/internal/cluster/catalog/catalogtest"
)

func TestUnreadablePagesDoNotBlockASpill(t *testing.T) {
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.updateBucket(setVersioning(VersioningEnabled))
		for round := range keptVersionCount + mergePageCount + 1 {
			f.putObject(f.makeData(1))
			_, err := f.gateway.CreateUpload(CreateUploadInput{Target: f.target})
			checkCode(t, err, "")
			// The spill sees pages that no device holds.
			value := f.readValue()
			for index := range value.Pages {
				value.Pages[index].Blob.ID[0]++
				value.UploadPages[index].Page.Blob.ID[0]++
			}
			if round >= keptVersionCount {
				checkCode(t, f.openRequest().spillVersions(&value, false), "")
				checkCode(t, f.openRequest().spillUploads(&value, false), "")
			}
		}
		checkEqual(t, "page_count", len(f.readValue().Pages), mergePageCount+1)
	})
}
