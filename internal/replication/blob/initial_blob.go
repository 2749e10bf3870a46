package blob

import (
	"io"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/storage"
)

// InitialBlob holds all copies of a blob of one extent, for devices that are written before their first start.
type InitialBlob struct {
	// Ref is that of an upload to the primaries.
	Ref       Ref
	partition ring.PartitionID
	header    Header
	copies    stripe
}

// Encode replaces b with the ref.Size bytes of reader, which are between 1 and MaxInlineSize. ref needs only ID, Size and Format.
func (b *InitialBlob) Encode(placement ring.Placement, ref Ref, origin Origin, reader io.Reader) error {
	policy := placement.Partition.Policy()
	b.copies.release()
	b.Ref, b.partition = ref, placement.Partition
	b.header = Header{ID: ref.ID, ExtentSize: uint32(ref.Size), Origin: origin, Format: ref.Format}
	err := b.copies.readData(b.header.CopyID(), b.header.makeLayout(policy), reader)
	if err == nil && policy == ring.Cold {
		b.Ref.Devices, err = placement.BlobPrimaries(), b.copies.encodeParity(ref.Format, b.header.CopyID())
	}
	if err != nil {
		return err
	}
	b.header.Digests = b.copies.computeDigests(ref.Format, policy)
	b.Ref.Digest = extendBlobDigest(0, b.header.Digests)
	return nil
}

// AddCopy adds the copy of the primary at position to batch, which aliases b until the next Encode.
func (b *InitialBlob) AddCopy(batch *storage.Batch, owner catalog.Key, position int) {
	header := b.header
	header.Fragment = GetPositionFragment(b.partition.Policy(), position)
	policy, data := b.partition.Policy(), b.copies[header.Fragment].Data
	if mayHavePlainCopy(policy, header.CopyID()) && header.fitsOnFlash() {
		data = b.copies.appendPlainCopy(append(batch.Allocate(len(data)+getPlainCopySize(policy, &header)), data...))
	}
	addLiveCopy(batch, Address{b.partition, owner, header.CopyID()}, header, storage.PreparedBlob{Data: data})
}
