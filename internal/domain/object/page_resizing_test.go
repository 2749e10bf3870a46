package object

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/domain/object/machine"
)

// Each round leaves a page with one version, as the deletion of all its other versions does.
func TestSparseVersionPagesAreMerged(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.updateBucket(setVersioning(VersioningEnabled))
		var expected []VersionID
		for round := range machine.MaxPageCount + 50 {
			expected = slices.Insert(expected, 0, f.putObject(f.makeData(1)).VersionID)
			if round >= machine.KeptVersionCount {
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
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		input := CreateUploadInput{Target: f.target}
		var expected []string
		for round := range machine.MaxPageCount + 50 {
			if round == machine.MaxPageCount {
				checkEqual(t, "page_count", len(f.readValue().UploadPages), machine.MaxPageCount)
			}
			upload, err := f.gateway.CreateUpload(input)
			checkCode(t, err, "")
			expected = append(expected, upload.UploadID)
			if round < machine.MaxPageCount {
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

func TestUnreadablePagesDoNotBlockASpill(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.updateBucket(setVersioning(VersioningEnabled))
		for round := range machine.KeptVersionCount + mergePageCount + 1 {
			f.putObject(f.makeData(1))
			_, err := f.gateway.CreateUpload(CreateUploadInput{Target: f.target})
			checkCode(t, err, "")
			// The spill sees pages that no device holds.
			value := f.readValue()
			for index := range value.Pages {
				value.Pages[index].Blob.ID[0]++
				value.UploadPages[index].Page.Blob.ID[0]++
			}
			if round >= machine.KeptVersionCount {
				checkCode(t, f.openRequest().spillVersions(&value, false), "")
				checkCode(t, f.openRequest().spillUploads(&value, false), "")
			}
		}
		checkEqual(t, "page_count", len(f.readValue().Pages), mergePageCount+1)
	})
}

func makeLargestTags() (tags []Tag) {
	for index := range machine.MaxTagCount {
		tags = append(tags, Tag{Key: strconv.Itoa(index) + strings.Repeat("語", machine.MaxTagKeyLength-1), Value: strings.Repeat("語", machine.MaxTagValueLength)})
	}
	return tags
}

// A second task deletes every tenth version meanwhile, which conflicts with the splits.
func TestEditedPagesAreSplit(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		f.updateBucket(setVersioning(VersioningEnabled))
		var edited, deleted []VersionID
		for index := range 100 {
			if id := f.putObject(f.makeData(1)).VersionID; index%10 == 0 {
				deleted = append(deleted, id)
			} else {
				edited = slices.Insert(edited, 0, id)
			}
		}
		for index, id := range deleted {
			sched.ForEach(f.runtime, 10, 10, func(offset int) {
				if offset == 9 {
					f.deleteVersion(id)
					return
				}
				_, err := f.gateway.PutTags(f.target, edited[9*index+offset], makeLargestTags())
				checkCode(t, err, "")
			})
		}
		pages := f.readValue().Pages
		for _, ref := range pages {
			checkEqual(t, "is_page_size_bounded", ref.Blob.Size < maxEditedPageSize+16<<10, true)
		}
		isEdited := func(version Info, id VersionID) bool {
			return version.VersionID == id && slices.Equal(version.Tags, makeLargestTags())
		}
		checkEqual(t, "lists_edited_versions", slices.EqualFunc(f.listVersions(), edited, isEdited), true)
		checkEqual(t, "referenced_count", f.classifyBlobs()[Referenced], len(edited)+len(pages))
	})
}

func TestFullKeyAcceptsOnlyEditsThatAddNoBytes(t *testing.T) {
	t.Parallel()
	versions := []machine.Descriptor{{Attributes: Attributes{Tags: makeLargestTags()[:1]}}}
	lock := Lock{LegalHold: LegalHoldOn, Retention: Retention{Mode: Compliance, RetainUntil: 1 << 42}}
	checkCode(t, checkEditAddsNoBytes(versions, &machine.EditCommand{SetsRetention: true, Attributes: Attributes{Lock: lock}}), "")
	checkCode(t, checkEditAddsNoBytes(versions, &machine.EditCommand{ReplacesTags: true}), "")
	checkCode(t, checkEditAddsNoBytes(versions, &machine.EditCommand{ReplacesTags: true, Attributes: Attributes{Tags: makeLargestTags()}}),
		CodeInvalidRequest)
}
