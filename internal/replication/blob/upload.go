package blob

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"ringstore/internal/base/buffer"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// uploadWindow is the number of extents in transfer while the next one is read. Four fragments give a hard disk one write of 4 MiB.
const uploadWindow = 4

type uploadOptions struct {
	mayTravelWithRecord, usesReserve bool
	// throttle may be nil.
	throttle Throttle
	format   Format
}

// UploadBytes stores data as blob id of the object key owner. It does not retain data.
func (c *Client) UploadBytes(owner catalog.Key, id ID, origin Origin, data []byte) (*Upload, error) {
	return c.UploadStream(owner, id, origin, bytes.NewReader(data), uint64(len(data)), nil)
}

// UploadStream stores the size bytes of reader, which must end there, and returns reader's errors
// wrapped. size may be UnknownSize. On success every extent meets the write rule, or the result is
// inline. If too few devices store their copies, the error has rpc.CodeUnavailable. throttle may be nil.
func (c *Client) UploadStream(owner catalog.Key, id ID, origin Origin, reader io.Reader, size uint64, throttle Throttle) (*Upload, error) {
	return c.uploadBlob(owner, id, origin, reader, size, uploadOptions{mayTravelWithRecord: origin.mayTravelWithRecord(), throttle: throttle})
}

// UploadCiphertext is UploadStream for a blob of FormatEncrypted. size includes the authentication tags.
func (c *Client) UploadCiphertext(owner catalog.Key, id ID, origin Origin, reader io.Reader, size uint64, throttle Throttle) (*Upload, error) {
	options := uploadOptions{mayTravelWithRecord: origin.mayTravelWithRecord(), throttle: throttle, format: FormatEncrypted}
	return c.uploadBlob(owner, id, origin, reader, size, options)
}

// mayTravelWithRecord excludes parts: a re-proposal needs the inline blobs of its record, and a part is collected before its record.
func (o *Origin) mayTravelWithRecord() bool { return o.Upload == nil }

// StoreBytes is UploadBytes whose result is never inline, for a write that introduces several blobs.
func (c *Client) StoreBytes(owner catalog.Key, id ID, origin Origin, data []byte) (*Upload, error) {
	return c.uploadBlob(owner, id, origin, bytes.NewReader(data), uint64(len(data)), uploadOptions{})
}

// StoreInReserve is StoreBytes for a small blob on which the removal of others depends. Full devices give a node a part of their reserve
// for it.
func (c *Client) StoreInReserve(owner catalog.Key, id ID, origin Origin, data []byte) (*Upload, error) {
	return c.uploadBlob(owner, id, origin, bytes.NewReader(data), uint64(len(data)), uploadOptions{usesReserve: true})
}

func (c *Client) uploadBlob(
	owner catalog.Key, id ID, origin Origin, reader io.Reader, size uint64, options uploadOptions,
) (*Upload, error) {
	placement, err := c.locateOwner(owner)
	if err != nil {
		return nil, err
	}
	policy := placement.Partition.Policy()
	input := extentSplitter{reader: reader, remainingSize: size, maxExtentSize: options.format.scaleSize(getMaxExtentSize(policy))}
	defer input.release()
	if err := input.advanceExtent(); err != nil {
		return nil, err
	}
	upload := &Upload{Ref: Ref{ID: id, Format: options.format}, Origin: origin}
	switch {
	case input.extentSize == 0:
		err = input.checkEndOfStream()
	case policy == ring.Hot && input.extentSize <= options.format.scaleSize(MaxInlineSize) && options.mayTravelWithRecord:
		err = upload.readInline(&input)
	default:
		err = c.uploadExtents(upload, placement.Partition, owner, &input, options)
	}
	if err != nil {
		return nil, err
	}
	return upload, nil
}

func (u *Upload) readInline(input *extentSplitter) error {
	u.Ref.Size = uint64(input.extentSize)
	pooled := buffer.Get(input.extentSize + checksumSize)
	stored := pooled.Data
	if err := u.Ref.Format.fillCopy(CopyID{Blob: u.Ref.ID}, stored, input.contents, input.extentSize); err != nil {
		return err
	}
	digests := []uint64{u.Ref.Format.computeCopyDigest(stored)}
	header := Header{ID: u.Ref.ID, ExtentSize: uint32(u.Ref.Size), Origin: u.Origin, Digests: digests, Format: u.Ref.Format}
	u.Inline = &Copy{Header: header, Data: stored, Buffer: pooled}
	u.Ref.Digest = extendBlobDigest(0, digests)
	return input.checkEndOfStream()
}

// storedExtent is the result of the upload of one extent.
type storedExtent struct {
	digests  []uint64
	receipts Receipts
	err      error
}

// checkRefused fails if a device may hold a copy of the extent. The zero value stands for one that was never sent.
func (e storedExtent) checkRefused() error {
	if e.digests == nil || errors.Is(e.err, ErrNothingStored) {
		return nil
	}
	return errors.New("the extent may have a copy")
}

func (c *Client) uploadExtents(
	upload *Upload, partition ring.PartitionID, owner catalog.Key, input *extentSplitter, options uploadOptions,
) (err error) {
	transfers := pipeline[storedExtent]{runtime: c.environment.Runtime}
	var last storedExtent
	defer func() {
		mayHaveCopies := upload.Receipts != nil || last.checkRefused() != nil
		if errors.Is(err, ErrNothingStored) && (mayHaveCopies || transfers.drainTo(0, storedExtent.checkRefused) != nil) {
			err = rpc.Errorf(rpc.CodeUnavailable, "only some extents of the blob were refused: %v", err)
		}
	}()
	for extent := 0; ; extent++ {
		geometry := layout{partition.Policy(), input.extentSize, options.format}
		upload.Ref.Size += uint64(input.extentSize)
		writer := &extentWriter{
			client: c, partition: partition, owner: owner, usesReserve: options.usesReserve,
			header: Header{
				ID: upload.Ref.ID, Extent: uint32(extent), ExtentSize: uint32(geometry.extentSize), Origin: upload.Origin, Format: options.format,
			},
		}
		writer.followingBytes = input.estimateRemainingSize(upload.Ref.Size) / uint64(CountDataFragments(partition.Policy()))
		writer.sendsPlainCopy = options.mayTravelWithRecord && getPlainCopySize(partition.Policy(), &writer.header) > 0
		err := writer.copies.readData(writer.header.CopyID(), geometry, input.contents)
		if err == nil && input.isLast {
			err = input.checkEndOfStream()
		}
		if err == nil {
			err = transfers.drainTo(uploadWindow-1, upload.addExtent)
		}
		if err != nil {
			writer.copies.release()
			return err
		}
		if !input.isLast {
			transfers.startTask(writer.throttleStore(options.throttle))
			if err := input.advanceExtent(); err != nil {
				return err
			}
			continue
		}
		if extent == 0 {
			upload.RequestedAt = c.environment.Runtime.BootNow()
		}
		last = writer.throttleStore(options.throttle)()
		if err := transfers.drainTo(0, upload.addExtent); err != nil {
			return err
		}
		return upload.addExtent(last)
	}
}

// estimateRemainingSize expects a stream of unknown size to grow by an eighth of the readSize bytes so far.
func (s *extentSplitter) estimateRemainingSize(readSize uint64) uint64 {
	switch {
	case s.isLast:
		return 0
	case s.remainingSize == UnknownSize:
		return readSize / 8
	}
	return s.remainingSize
}

func (w *extentWriter) encodeAndStore() storedExtent {
	defer w.copies.release()
	if w.partition.Policy() == ring.Cold {
		if err := w.copies.encodeParity(w.header.Format, w.header.CopyID()); err != nil {
			return storedExtent{err: err}
		}
	}
	w.header.Digests = w.copies.computeDigests(w.header.Format, w.partition.Policy())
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
		u.Ref.Devices = make([]ring.DeviceID, 0, cap(extent.receipts))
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
