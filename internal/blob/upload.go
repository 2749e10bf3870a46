package blob

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"ringstore/internal/catalog"
	"ringstore/internal/ring"
	"ringstore/internal/rpc"
)

// uploadWindow is the number of extents in transfer while the next one is read.
const uploadWindow = 2

// UploadBytes stores data as blob id of the object key owner. It does not retain data.
func (c *Client) UploadBytes(owner catalog.Key, id ID, origin Origin, data []byte) (*Upload, error) {
	return c.UploadStream(owner, id, origin, bytes.NewReader(data), uint64(len(data)))
}

// UploadStream stores the size bytes of reader, which must end there, and returns reader's errors
// wrapped. On success every extent meets the write rule, or the result is inline. If too few devices
// store their copies, the error has rpc.CodeUnavailable.
func (c *Client) UploadStream(owner catalog.Key, id ID, origin Origin, reader io.Reader, size uint64) (*Upload, error) {
	_, placement, err := c.locateOwner(owner)
	if err != nil {
		return nil, err
	}
	upload := &Upload{Ref: Ref{ID: id, Size: size}, Origin: origin}
	switch policy := placement.Partition.Policy(); {
	case size == 0:
		err = checkEndOfStream(reader, size)
	case policy == ring.Hot && size <= MaxInlineSize:
		err = upload.readInline(reader)
	default:
		err = c.uploadExtents(upload, placement.Partition, owner, reader)
	}
	if err != nil {
		return nil, err
	}
	return upload, nil
}

func checkEndOfStream(reader io.Reader, size uint64) error {
	var excess [1]byte
	switch _, err := io.ReadFull(reader, excess[:]); err {
	case io.EOF:
		return nil
	case nil:
		return rpc.Errorf(rpc.CodeInvalid, "contents are longer than size=%d", size)
	default:
		return fmt.Errorf("read the end of the contents at size=%d: %w", size, err)
	}
}

func (u *Upload) readInline(reader io.Reader) error {
	stored := make([]byte, u.Ref.Size+checksumSize)
	if err := fillCopy(CopyID{Blob: u.Ref.ID}, stored, reader, int(u.Ref.Size)); err != nil {
		return err
	}
	digests := []uint64{computeCopyDigest(stored)}
	u.Inline = &Copy{Header{ID: u.Ref.ID, ExtentSize: uint32(u.Ref.Size), Origin: u.Origin, Digests: digests}, stored}
	u.Ref.Digest = extendBlobDigest(0, digests)
	return checkEndOfStream(reader, u.Ref.Size)
}

// storedExtent is the result of the upload of one extent.
type storedExtent struct {
	digests  []uint64
	receipts Receipts
	err      error
}

func (c *Client) uploadExtents(upload *Upload, partition ring.PartitionID, owner catalog.Key, reader io.Reader) error {
	transfers := pipeline[storedExtent]{runtime: c.environment.Runtime}
	lastExtent := countExtents(partition.Policy(), upload.Ref.Size) - 1
	for extent := 0; ; extent++ {
		geometry := makeLayout(partition.Policy(), upload.Ref.Size, extent)
		writer := &extentWriter{
			client: c, partition: partition, owner: owner,
			header: Header{ID: upload.Ref.ID, Extent: uint32(extent), ExtentSize: uint32(geometry.extentSize), Origin: upload.Origin},
		}
		err := writer.copies.readData(writer.header.CopyID(), geometry, reader)
		if err == nil && extent == lastExtent {
			err = checkEndOfStream(reader, upload.Ref.Size)
		}
		if err == nil {
			err = transfers.drainTo(uploadWindow-1, upload.addExtent)
		}
		if err != nil {
			writer.copies.release()
			return err
		}
		if extent < lastExtent {
			transfers.startTask(writer.encodeAndStore)
			continue
		}
		last := writer.encodeAndStore()
		if err := transfers.drainTo(0, upload.addExtent); err != nil {
			return err
		}
		return upload.addExtent(last)
	}
}

func (w *extentWriter) encodeAndStore() storedExtent {
	defer w.copies.release()
	if w.partition.Policy() == ring.Cold {
		if err := w.copies.encodeParity(w.header.CopyID()); err != nil {
			return storedExtent{err: err}
		}
	}
	w.header.Digests = w.copies.computeDigests(w.partition.Policy())
	receipts, err := w.storeCopies(w.client.makeExtentDeadline())
	return storedExtent{w.header.Digests, receipts, err}
}

func (u *Upload) addExtent(extent storedExtent) error {
	if extent.err != nil {
		return extent.err
	}
	u.Ref.Digest = extendBlobDigest(u.Ref.Digest, extent.digests)
	u.Receipts = appendDistinctReceipts(u.Receipts, extent.receipts)
	if u.Ref.Devices == nil {
		u.Ref.Devices = make([]ring.DeviceID, 0, len(extent.receipts))
	}
	for _, receipt := range extent.receipts {
		if !slices.Contains(u.Ref.Devices, receipt.Device) {
			u.Ref.Devices = append(u.Ref.Devices, receipt.Device)
		}
	}
	return nil
}

func appendDistinctReceipts(all []Receipts, added Receipts) []Receipts {
	if slices.ContainsFunc(all, func(other Receipts) bool { return slices.Equal(other, added) }) {
		return all
	}
	return append(all, added)
}
