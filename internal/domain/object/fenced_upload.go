package object

import (
	"errors"

	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
)

// maxFencedCopyCount bounds the copies of one streamed blob.
const maxFencedCopyCount = 2

// sendStreamedCommand is sendCommand for a blob whose bytes the gateway no longer has. The removal of a later blob of the key may have
// raised the fence above it. The refused blob usually still exists, so a copy of it, which starts above the fence, takes its place.
func (h *objectRequest) sendStreamedCommand(write register.Write, m *mutation, upload *blob.Upload) ([]byte, error) {
	for copyCount := 0; ; copyCount++ {
		m.keepsFencedBlob = copyCount < maxFencedCopyCount
		encoded, err := h.sendCommand(write, m, upload)
		if !m.keepsFencedBlob || !errors.Is(err, register.ErrBlobFenced) {
			return encoded, err
		}
		next, copied, copyErr := h.copyFencedBlob(m, upload.Ref)
		h.records.Abandon(write)
		if copyErr != nil {
			return nil, err
		}
		write, upload = next, copied
	}
}

// copyFencedBlob copies the stored bytes of source, so it needs no key.
func (h *objectRequest) copyFencedBlob(m *mutation, source blob.Ref) (register.Write, *blob.Upload, error) {
	write, err := h.beginWrite(m.key, blob.Streamed)
	if err != nil {
		return write, nil, err
	}
	reader := &sectionReader{section: section{blobs: h.blobs, owner: h.key, refs: []blob.Ref{source}, length: int64(source.Size)}}
	defer reader.releaseBuffer()
	transfer := h.startTransfer(reader)
	copied, err := h.storeBlob(write, m, makeBlobCopier(h.blobs, source, transfer, h.throttle))
	transfer.finishSegment()
	if err != nil {
		h.abandonUpload(write, err)
	}
	return write, copied, err
}
