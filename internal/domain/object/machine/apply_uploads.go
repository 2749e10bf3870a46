package machine

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

func NewNoSuchUploadError(id catalog.UploadID) *Error {
	return NewError(CodeNoSuchUpload, "upload_id=%x does not exist, or was completed or aborted", id)
}

func (u *update) createUpload() error {
	upload := *u.command.CreateUpload
	if err := u.checkNewLock(upload.Attributes.Lock); err != nil {
		return err
	}
	switch {
	case len(u.value.UploadPages) >= MaxPageCount:
		return NewError(CodeInvalidRequest, "the open uploads of the key fill the limit of %d pages; complete or abort some", MaxPageCount)
	case u.value.AreUploadsFull():
		return &Error{Code: CodeNeedsSpill}
	}
	upload.Timestamp = u.issueTimestamp()
	u.value.Uploads = append(u.value.Uploads, upload)
	u.result.ShouldSpill = u.value.AreUploadsFull()
	return nil
}

// locatePagedUpload returns the index of the page with the upload id, which the record itself lacks.
func (u *update) locatePagedUpload(id catalog.UploadID) (pageIndex int, err error) {
	paged := u.command.PagedUpload
	if len(u.value.UploadPages) == 0 {
		return 0, NewNoSuchUploadError(id)
	}
	if paged == nil {
		return 0, &Error{Code: CodeNeedsUploadPage}
	}
	pageIndex = u.value.findUploadPageIndex(paged.PageID)
	switch {
	case pageIndex < 0:
		return 0, &Error{Code: CodeNeedsUploadPage}
	case paged.Upload.ID != id || !u.value.UploadPages[pageIndex].Page.hasIndex(paged.Index):
		return 0, rpc.Errorf(rpc.CodeInvalid, "command for key=%v carries upload_id=%x at index=%d, which it does not name",
			u.input.Key, paged.Upload.ID, paged.Index)
	case u.value.UploadPages[pageIndex].Page.IsRemoved(paged.Index):
		return 0, NewNoSuchUploadError(id)
	}
	return pageIndex, nil
}

func (v *Value) findUploadPageIndex(id blob.ID) int {
	return slices.IndexFunc(v.UploadPages, func(ref UploadPageRef) bool { return ref.Page.Blob.ID == id })
}

func (r *UploadPageRef) findCounterIndex(index int) int {
	return slices.IndexFunc(r.Counters, func(counter partCounter) bool { return counter.Index == index })
}

// retireUpload reports that no part of the upload id, which may be nil, stays referenced. After a rebuild, only that
// distinguishes its parts from those of a lost record.
func (u *update) retireUpload(id *catalog.UploadID) {
	if id != nil {
		u.retired = append(u.retired, blob.ID(*id))
	}
}

// closeUpload is final: the ID of an upload is random, and the write that opened it applies once.
func (u *update) closeUpload(id catalog.UploadID) (OpenUpload, error) {
	u.retiresUnlisted = true
	if u.command.Put == nil {
		u.retireUpload(&id)
	}
	if index := u.value.FindUploadIndex(id); index >= 0 {
		upload := u.value.Uploads[index]
		u.retireAnchors(&upload.Attributes)
		u.value.Uploads = slices.Delete(u.value.Uploads, index, index+1)
		return upload, u.checkRemovedUploadSize(upload.PartByteCount)
	}
	pageIndex, err := u.locatePagedUpload(id)
	if err != nil {
		return OpenUpload{}, err
	}
	ref, paged := &u.value.UploadPages[pageIndex], u.command.PagedUpload
	u.retireAnchors(&paged.Upload.Attributes)
	byteCount := paged.Upload.PartByteCount
	if index := ref.findCounterIndex(paged.Index); index >= 0 {
		byteCount += ref.Counters[index].ByteCount
		ref.Counters = slices.Delete(ref.Counters, index, index+1)
	}
	ref.Page.markRemoved(paged.Index, byteCount)
	if ref.Page.VersionCount == 0 {
		u.retireBlob(ref.Page.Blob)
		u.value.UploadPages = slices.Delete(u.value.UploadPages, pageIndex, pageIndex+1)
	}
	return paged.Upload, u.checkRemovedUploadSize(byteCount)
}

// checkRemovedUploadSize refuses a removal for which the breakers have counted fewer than the partByteCount of its upload.
func (u *update) checkRemovedUploadSize(partByteCount int64) error {
	if request := u.command.Remove; request != nil && request.Size < partByteCount {
		return NewError(CodePreconditionFailed, "the removal for key=%v states size=%d, expected %d", u.input.Key, request.Size, partByteCount)
	}
	return nil
}

func (u *update) abortUpload() error {
	u.freesSpace = true
	_, err := u.closeUpload(u.command.AbortUpload.ID)
	return err
}

func (u *update) countPart() error {
	request := u.command.CountPart
	if index := u.value.FindUploadIndex(request.Upload); index >= 0 {
		u.value.Uploads[index].PartByteCount += request.Size
		return nil
	}
	pageIndex, err := u.locatePagedUpload(request.Upload)
	if err != nil {
		return err
	}
	ref := &u.value.UploadPages[pageIndex]
	switch index := ref.findCounterIndex(u.command.PagedUpload.Index); {
	case index >= 0:
		ref.Counters[index].ByteCount += request.Size
	case u.value.ArePartCountersFull():
		return &Error{Code: CodeNeedsSpill}
	default:
		ref.Counters = append(ref.Counters, partCounter{Index: u.command.PagedUpload.Index, ByteCount: request.Size})
	}
	ref.Page.ByteCount += request.Size
	return nil
}

// movePagedUploads succeeds only if the replaced page is unchanged, and every spilled upload is still in the record.
func (u *update) movePagedUploads() error {
	request, value, conflict := u.command.RepageUploads, &u.value, &Error{Code: CodeNeedsPage}
	added, pageIndex := UploadPageRef{Page: PageRef{Blob: request.Added}}, len(value.UploadPages)
	for _, replaced := range []*PageRef{request.Following, request.Replaced} {
		if replaced == nil {
			continue
		}
		pageIndex = value.findUploadPageIndex(replaced.Blob.ID)
		if pageIndex < 0 {
			return conflict
		}
		// While the number of uploads is constant, that of bytes only grows.
		current := value.UploadPages[pageIndex].Page
		if current.VersionCount != replaced.VersionCount || current.ByteCount != replaced.ByteCount {
			return conflict
		}
		u.retireBlob(replaced.Blob)
		value.UploadPages = slices.Delete(value.UploadPages, pageIndex, pageIndex+1)
		added.Page.VersionCount += replaced.VersionCount
		added.Page.ByteCount += replaced.ByteCount
	}
	for _, spilled := range request.Spilled {
		if len(value.Uploads) == 0 || value.Uploads[0].ID != spilled.ID {
			return conflict
		}
		byteCount := value.Uploads[0].PartByteCount
		if growth := byteCount - spilled.PartByteCount; growth != 0 {
			added.Counters = append(added.Counters, partCounter{Index: added.Page.VersionCount, ByteCount: growth})
		}
		added.Page.VersionCount++
		added.Page.ByteCount += byteCount
		value.Uploads = value.Uploads[1:]
	}
	if added.Page.VersionCount == 0 {
		return rpc.Errorf(rpc.CodeInvalid, "command for key=%v stores an empty page of uploads", u.input.Key)
	}
	value.UploadPages = slices.Insert(value.UploadPages, pageIndex, added)
	return nil
}

// putPart retires no blob: a CompleteUpload that read the previous part may still commit.
func (u *update) putPart() (*register.State, error) {
	stored := *u.command.PutPart
	if _, partNumber := u.input.Key.Part(); stored.Number != int(partNumber) {
		return nil, rpc.Errorf(rpc.CodeInvalid, "part_number=%d does not match key=%v", stored.Number, u.input.Key)
	}
	if err := u.command.CheckKeptPart(&u.input.Current); err != nil {
		return nil, err
	}
	stored.Timestamp = u.issueTimestamp()
	return &register.State{Value: Encode(&stored)}, nil
}
