package object

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"ringstore/internal/base/sched"
)

func makeLargestTags() (tags []Tag) {
	for index := range maxTagCount {
		tags = append(tags, Tag{Key: strconv.Itoa(index) + strings.Repeat("語", maxTagKeyLength-1), Value: strings.Repeat("語", maxTagValueLength)})
	}
	return tags
}

// A second task deletes every tenth version meanwhile, which conflicts with the splits.
func TestEditedPagesAreSplit(t *testing.T) {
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
	versions := []descriptor{{Attributes: Attributes{Tags: makeLargestTags()[:1]}}}
	lock := Lock{LegalHold: LegalHoldOn, Retention: Retention{Mode: Compliance, RetainUntil: 1 << 42}}
	checkCode(t, checkEditAddsNoBytes(versions, &editCommand{SetsRetention: true, Attributes: Attributes{Lock: lock}}), "")
	checkCode(t, checkEditAddsNoBytes(versions, &editCommand{ReplacesTags: true}), "")
	checkCode(t, checkEditAddsNoBytes(versions, &editCommand{ReplacesTags: true, Attributes: Attributes{Tags: makeLargestTags()}}),
		CodeInvalidRequest)
}
