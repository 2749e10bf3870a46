package object

import (
	"ringstore/internal/replication/blob"
)

// Deletions and concurrent spills leave pages sparse. From mergePageCount pages on, each spill first merges two adjacent
// ones. So a key reaches maxPageCount only once its pages hold mergedPageSize bytes on average.
const mergePageCount = maxPageCount * 3 / 4

func (r *pageRef) estimateRemainingSize() int {
	return int(r.Blob.Size) * r.VersionCount / r.countElements()
}

// selectPagePair returns the first index of the smallest pair of adjacent pages for which mayMerge holds, or -1 if no merge is due.
func selectPagePair(pages []pageRef, mayMerge func(index int) bool) int {
	selected, selectedSize := -1, 2*mergedPageSize
	for index := 0; len(pages) >= mergePageCount && index+1 < len(pages); index++ {
		if size := pages[index].estimateRemainingSize() + pages[index+1].estimateRemainingSize(); size < selectedSize && mayMerge(index) {
			selected, selectedSize = index, size
		}
	}
	return selected
}

// mergeVersionPages spares the newest page, which the following spill of the same value may replace.
func (h *objectRequest) mergeVersionPages(value *objectValue) error {
	index := selectPagePair(value.Pages, func(index int) bool {
		return index > 0 && !value.hasNullVersionBetween(value.Pages[index+1].Oldest, value.Pages[index].Newest)
	})
	if index < 0 {
		return nil
	}
	pair := value.Pages[index : index+2]
	contents, err := h.readAllVersions(nil, pair)
	if err != nil {
		return err
	}
	request := &repageCommand{Replaced: []blob.ID{pair[0].Blob.ID, pair[1].Blob.ID}, Added: new(makePageRef(contents))}
	return h.commitPage(&mutation{key: h.key, command: command{Repage: request}, data: encode(&page{contents}), blobRef: &request.Added.Blob})
}

// mergeUploadPages is mergeVersionPages for uploads. It reports whether a merge was due.
func (h *objectRequest) mergeUploadPages(value *objectValue) (wasDue bool, err error) {
	pages := make([]pageRef, len(value.UploadPages))
	for index := range pages {
		pages[index] = value.UploadPages[index].Page
	}
	index := selectPagePair(pages, func(index int) bool { return index+2 < len(pages) })
	if index < 0 {
		return false, nil
	}
	contents, err := h.readAllUploads(&objectValue{UploadPages: value.UploadPages[index : index+2]})
	if err != nil {
		return true, err
	}
	request := &repageUploadsCommand{Replaced: &pages[index], Following: &pages[index+1]}
	m := &mutation{key: h.key, command: command{RepageUploads: request}, data: encode(&uploadPage{contents}), blobRef: &request.Added}
	return true, h.commitPage(m)
}

// commitCreateUpload merges pages of a key that is at its limit, where no spill takes place.
func (h *objectRequest) commitCreateUpload(m *mutation) (result, error) {
	for attempt := 1; ; attempt++ {
		applied, refusal := h.commitWithPaging(m)
		if GetCode(refusal) != CodeInvalidRequest {
			return applied, refusal
		}
		value, err := h.readValue()
		if err != nil {
			return result{}, err
		}
		switch wasDue, err := h.mergeUploadPages(&value); {
		case err != nil:
			return result{}, err
		case !wasDue, attempt == maxAttemptCount && len(value.UploadPages) < maxPageCount:
			return result{}, refusal
		case attempt == maxAttemptCount:
			return result{}, newError(CodeSlowDown, "the pages of the key changed during each of %d attempts", maxAttemptCount)
		}
	}
}
