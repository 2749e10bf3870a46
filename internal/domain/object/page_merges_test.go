package object

import (
	"slices"
	"testing"

	"ringstore/internal/cluster/catalog/catalogtest"
)

// Each round leaves a page with one version, as the deletion of all its other versions does.
func TestSparseVersionPagesAreMerged(t *testing.T) {
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.updateBucket(setVersioning(VersioningEnabled))
		var expected []VersionID
		for round := range maxPageCount + 50 {
			expected = slices.Insert(expected, 0, f.putObject(f.makeData(1)).VersionID)
			if round >= keptVersionCount {
				checkCode(t, f.openRequest().spillVersions(new(f.readValue()), false), "")
			}
		}
		hasID := func(version Info, id VersionID) bool { return version.VersionID == id }
		checkEqual(t, "lists_versions", slices.EqualFunc(f.listVersions(), expected, hasID), true)
		for _, id := range expected {
			f.checkHead(id, "")
		}
		checkEqual(t, "referenced_count", f.classifyBlobs()[Referenced], len(expected)+len(f.readValue().Pages))
	})
}

// Each round leaves a page with one upload, as a spill does after conflicts. The first maxPageCount rounds
// do not merge, and so fill the key as release b0d198e did.
func TestSparseUploadPagesAreMerged(t *testing.T) {
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		input := CreateUploadInput{Target: f.target}
		var expected []string
		for round := range maxPageCount + 50 {
			if round == maxPageCount {
				checkEqual(t, "page_count", len(f.readValue().UploadPages), maxPageCount)
			}
			upload, err := f.gateway.CreateUpload(input)
			checkCode(t, err, "")
			expected = append(expected, upload.UploadID)
			if round < maxPageCount {
				checkCode(t, f.openRequest().commitUploadPage(nil, f.readValue().Uploads), "")
			} else {
				checkCode(t, f.openRequest().spillUploads(new(f.readValue()), false), "")
			}
			if round%8 == 0 {
				f.uploadPart(upload.UploadID, 1, f.makeData(1))
			}
		}
		f.checkUploads(expected, (len(expected)+7)/8)
	})
}

func (f *fixture) openRequest() *objectRequest {
	h, err := f.gateway.openTarget(f.target)
	checkCode(f.t, err, "")
	return &h
}
