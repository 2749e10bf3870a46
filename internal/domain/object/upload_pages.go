package object

import (
	"cmp"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object/machine"
)

// ListUploads returns all open uploads of one key, oldest first.
func (s *Service) ListUploads(target Target) ([]UploadInfo, error) {
	h, err := s.openTarget(target)
	if err != nil {
		return nil, err
	}
	value, err := h.readValue()
	if err != nil {
		return nil, err
	}
	// The attributes of all pages together can occupy 100 MiB, so only one page is held at a time.
	var infos []UploadInfo
	for pageIndex := range len(value.UploadPages) + 1 {
		uploads := value.Uploads
		if pageIndex < len(value.UploadPages) {
			if uploads, err = h.readUploadPage(&value.UploadPages[pageIndex]); err != nil {
				return nil, err
			}
		}
		for index := range uploads {
			infos = append(infos, uploads[index].MakeInfo())
		}
	}
	return infos, nil
}

// readUploadPage returns the uploads that remain in a page, with the size of all their parts.
func (h *objectRequest) readUploadPage(ref *machine.UploadPageRef) ([]machine.OpenUpload, error) {
	decoded, err := readMetadataBlob(h, h.uploadPages, ref.Page.Blob)
	if err != nil {
		return nil, err
	}
	uploads := slices.Clone(decoded.Uploads)
	for _, counter := range ref.Counters {
		uploads[counter.Index].PartByteCount += counter.ByteCount
	}
	return machine.SelectRemaining(&ref.Page, uploads), nil
}

// readAllUploads returns the open uploads, oldest first. After an error it returns those that it could read.
func (h *objectRequest) readAllUploads(value *machine.Value) (uploads []machine.OpenUpload, firstErr error) {
	for index := range value.UploadPages {
		paged, err := h.readUploadPage(&value.UploadPages[index])
		uploads, firstErr = append(uploads, paged...), cmp.Or(firstErr, err)
	}
	return append(uploads, value.Uploads...), firstErr
}

// findUpload returns CodeNoSuchUpload only if value proves that the upload is not open. paged is nil for an upload
// in the record.
func (h *objectRequest) findUpload(value *machine.Value, id catalog.UploadID) (upload *machine.OpenUpload, paged *machine.PagedUpload, firstErr error) {
	if index := value.FindUploadIndex(id); index >= 0 {
		return &value.Uploads[index], nil, nil
	}
	for _, ref := range slices.Backward(value.UploadPages) {
		decoded, err := readMetadataBlob(h, h.uploadPages, ref.Page.Blob)
		if err != nil {
			firstErr = cmp.Or(firstErr, err)
			continue
		}
		index := slices.IndexFunc(decoded.Uploads, func(upload machine.OpenUpload) bool { return upload.ID == id })
		if index >= 0 && !ref.Page.IsRemoved(index) {
			paged = &machine.PagedUpload{PageID: ref.Page.Blob.ID, Index: index, Upload: decoded.Uploads[index]}
			return &paged.Upload, paged, nil
		}
	}
	return nil, nil, cmp.Or(firstErr, error(machine.NewNoSuchUploadError(id)))
}

// attachPagedUpload adds to a command the upload that it closes or counts a part of.
func (h *objectRequest) attachPagedUpload(m *mutation, value *machine.Value) (err error) {
	var id catalog.UploadID
	switch c := &m.command; {
	case c.Put != nil:
		id = *c.Put.Version.Upload
	case c.AbortUpload != nil:
		id = c.AbortUpload.ID
	case c.CountPart != nil:
		id = c.CountPart.Upload
	case c.Remove != nil:
		id = c.Remove.Upload
	}
	_, m.command.PagedUpload, err = h.findUpload(value, id)
	return err
}

// spillUploads moves all uploads of the record to the newest page or, unless mayMerge, to a new one.
func (h *objectRequest) spillUploads(value *machine.Value, mayMerge bool) error {
	if _, err := h.mergeUploadPages(value); err != nil && len(value.UploadPages) >= machine.MaxPageCount {
		return err
	}
	var merged *machine.UploadPageRef
	if count := len(value.UploadPages); mayMerge && count > 0 && value.UploadPages[count-1].Page.HasRoom() {
		// An unreadable page stays as it is, so that the key still takes uploads.
		if _, err := h.readUploadPage(&value.UploadPages[count-1]); err == nil {
			merged = &value.UploadPages[count-1]
		}
	}
	return h.commitUploadPage(merged, value.Uploads)
}

// foldPartCounters rewrites the page with the most counters.
func (h *objectRequest) foldPartCounters(value *machine.Value) error {
	fullest := slices.MaxFunc(value.UploadPages, func(a, b machine.UploadPageRef) int { return cmp.Compare(len(a.Counters), len(b.Counters)) })
	return h.commitUploadPage(&fullest, nil)
}

// commitUploadPage accepts a nil replaced.
func (h *objectRequest) commitUploadPage(replaced *machine.UploadPageRef, spilled []machine.OpenUpload) error {
	request, contents := &machine.RepageUploadsCommand{Spilled: spilled}, spilled
	if replaced != nil {
		older, err := h.readUploadPage(replaced)
		if err != nil {
			return err
		}
		request.Replaced, contents = &replaced.Page, slices.Concat(older, spilled)
	}
	m := &mutation{key: h.key, command: machine.Command{RepageUploads: request}, data: machine.Encode(&machine.UploadPage{Uploads: contents}), blobRef: &request.Added}
	return h.commitPage(m)
}
