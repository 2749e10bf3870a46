package object

import (
	"slices"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/transport/rpc"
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

// Each round leaves a page with one upload, as a spill does after conflicts. Before cluster version 3 the key fills up.
func TestSparseUploadPagesAreMerged(t *testing.T) {
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		input := CreateUploadInput{Target: f.target}
		var expected []string
		current := f.gateway.maps
		f.gateway.maps = baseVersionSource{current}
		for round := range maxPageCount + 50 {
			if round == maxPageCount {
				checkEqual(t, "page_count", len(f.readValue().UploadPages), maxPageCount)
				f.gateway.maps = current
			}
			upload, err := f.gateway.CreateUpload(input)
			checkCode(t, err, "")
			expected = append(expected, upload.UploadID)
			checkCode(t, f.openRequest().spillUploads(new(f.readValue()), false), "")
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

// baseVersionSource reports rpc.BaseClusterVersion as active.
type baseVersionSource struct{ catalog.Source }

func (s baseVersionSource) Current() *catalog.Map {
	m := *s.Source.Current()
	m.ClusterVersion = rpc.BaseClusterVersion
	return &m
}
