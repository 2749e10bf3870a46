package blob

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"time"

	"ringstore/internal/base/buffer"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

const (
	// readWindow is the number of spans in transfer while one is written to the caller.
	readWindow = 2
	// maxHotSpanSize lets the disk read, the transfer and the response of one extent overlap.
	maxHotSpanSize = 1 << 20
	// minSequentialSize is the smallest part, and so the smallest range into which clients split a download.
	minSequentialSize = 5 << 20
)

// ReadRange writes length bytes from offset of the concatenation of refs to writer, and returns writer's
// errors wrapped. It reads ahead across blobs. Every byte has passed its block checksum. copies are
// unverified ones that arrived with the probes. If too few copies are readable, the error has
// rpc.CodeUnavailable.
func (c *Client) ReadRange(writer io.Writer, owner catalog.Key, refs []Ref, offset, length uint64, copies []Copy) error {
	return c.readSpans(writer, owner, refs, offset, length, copies, nil)
}

// ReadStream is ReadRange for a large transfer, whose spans wait for throttle unless it is nil.
func (c *Client) ReadStream(writer io.Writer, owner catalog.Key, refs []Ref, offset, length uint64, throttle Throttle) error {
	return c.readSpans(writer, owner, refs, offset, length, nil, throttle)
}

func (c *Client) readSpans(writer io.Writer, owner catalog.Key, refs []Ref, offset, length uint64, copies []Copy, throttle Throttle) error {
	cursor, err := c.makeSpanCursor(owner, refs, offset, length)
	if err != nil {
		return err
	}
	transfers := pipeline[*rangeReader]{runtime: c.environment.Runtime}
	writeRange := func(reader *rangeReader) error {
		defer reader.contents.release()
		return reader.writePrefix(writer, reader.end-reader.start)
	}
	for !cursor.isAtEnd() {
		reader := cursor.selectNextSpan(coldExtentSize)
		reader.addProbedFragments(copies)
		if cursor.isAtEnd() && len(transfers.pending) == 0 && throttle == nil {
			return writeRange(reader.fetchRange())
		}
		transfers.startTask(reader.throttleFetch(throttle))
		if err := transfers.drainTo(readWindow, writeRange); err != nil {
			return err
		}
	}
	return transfers.drainTo(0, writeRange)
}

// spanCursor divides the bytes [start, end) of the concatenation of refs into spans.
type spanCursor struct {
	client       *Client
	owner        catalog.Key
	partition    ring.PartitionID
	isSequential bool
	refs         []Ref
	start, end   int
}

func (c *Client) makeSpanCursor(owner catalog.Key, refs []Ref, offset, length uint64) (spanCursor, error) {
	var size uint64
	for _, ref := range refs {
		size += ref.Size
	}
	if offset > size || length > size-offset {
		return spanCursor{}, rpc.Errorf(rpc.CodeInvalid, "offset=%d length=%d exceeds size=%d of the blobs of owner=%v", offset, length, size, owner)
	}
	if length == 0 {
		return spanCursor{}, nil
	}
	// The blobs with bytes share one partition.
	first := slices.IndexFunc(refs, func(ref Ref) bool { return ref.Size > 0 })
	if refs[first].IsAnchored {
		c.WaitForColdRing(owner)
	}
	placement, err := c.locateOwner(refs[first].ResolveOwner(owner))
	return spanCursor{
		client: c, owner: owner, partition: placement.Partition, refs: refs, start: int(offset), end: int(offset + length),
		isSequential: length > maxHotSpanSize && length >= min(size, minSequentialSize),
	}, err
}

func (c *spanCursor) isAtEnd() bool { return c.start == c.end }

// selectNextSpan moves c past the result, which crosses no multiple of maxSize in its blob.
func (c *spanCursor) selectNextSpan(maxSize int) *rangeReader {
	for size := int(c.refs[0].Size); c.start >= size; size = int(c.refs[0].Size) {
		c.refs, c.start, c.end = c.refs[1:], c.start-size, c.end-size
	}
	reader := &rangeReader{extentReader: extentReader{client: c.client, partition: c.partition, ref: c.refs[0], priority: c.client.priority}}
	reader.owner, reader.isSequential = c.refs[0].ResolveOwner(c.owner), c.isSequential
	c.start += reader.selectSpan(c.start, min(c.end, reader.findBoundary(c.start, maxSize)))
	return reader
}

// ReadAll returns a whole blob.
// The result may alias one of copies, and must not be modified.
func (c *Client) ReadAll(owner catalog.Key, ref Ref, copies []Copy) ([]byte, error) {
	if contents := findWholeReplica(copies, ref); contents != nil {
		return contents, nil
	}
	if contents := c.findPlainContents(copies, ref); contents != nil {
		return contents, nil
	}
	// The spare capacity is the padding of a plain copy.
	contents := bytes.NewBuffer(make([]byte, 0, ref.Size+ring.DataFragmentCount-1))
	if err := c.ReadRange(contents, owner, []Ref{ref}, 0, ref.Size, copies); err != nil {
		return nil, err
	}
	c.offerPlainCopy(ref.ResolveOwner(owner), ref, contents.Bytes(), copies)
	return contents.Bytes(), nil
}

// findWholeReplica returns the verified bytes of ref if one of copies holds them all.
func findWholeReplica(copies []Copy, ref Ref) []byte {
	for index := range copies {
		if replica := &copies[index]; replica.isWholeCopyOf(ring.Hot, ref) {
			return replica.Data[:ref.Size:ref.Size]
		}
	}
	return nil
}

// FetchInline returns a verified copy of an inline blob.
func (c *Client) FetchInline(owner catalog.Key, id ID, deadline time.Time) (*Copy, error) {
	placement, err := c.locateOwner(owner)
	if err != nil {
		return nil, err
	}
	if placement.Partition.Policy() != ring.Hot {
		return nil, rpc.Errorf(rpc.CodeInvalid, "partition=%v has no inline blobs", placement.Partition)
	}
	reader := &extentReader{client: c, partition: placement.Partition, owner: owner, ref: Ref{ID: id}, span: span{fragments: 1, blockCount: 1}}
	defer reader.blocks.release()
	if err := reader.fetchBlocks(deadline); err != nil {
		return nil, err
	}
	return &Copy{Header: *reader.header, Data: bytes.Clone(reader.blocks[0].Data)}, nil
}

// isWholeCopyOf reports whether c is an intact copy, one block long, of the only extent of ref.
func (c *Copy) isWholeCopyOf(policy ring.Policy, ref Ref) bool {
	return !c.IsPlain && len(c.Data) <= ref.Format.storedBlockSize() && c.Header.describesBlob(policy, ref) &&
		verifyCopy(policy, &c.Header, c.Data) == nil
}

// describesBlob reports whether h belongs to the only extent of ref, and holds the digests from its upload.
func (h *Header) describesBlob(policy ring.Policy, ref Ref) bool {
	return h.ID == ref.ID && h.Extent == 0 && uint64(h.ExtentSize) == ref.Size && len(h.Digests) == countFragments(policy) &&
		extendBlobDigest(0, h.Digests) == ref.Digest && h.Format == ref.Format
}

// rangeReader reads the bytes [start, end) of one extent, which lie in one span.
type rangeReader struct {
	extentReader
	start, end int
	// contents holds the bytes of each fragment of the span from its first block, with a block at every Format.readStride.
	contents stripe
	err      error
}

// findBoundary returns the first multiple of plainSize after offset, scaled to the format of the blob.
func (r *rangeReader) findBoundary(offset, plainSize int) int {
	size := r.ref.Format.scaleSize(plainSize)
	return (offset/size + 1) * size
}

// measureMemory returns the size of the buffers that the span will fill.
func (r *rangeReader) measureMemory() int64 {
	return int64(r.fragments.count()) * buffer.GetCapacity(int64(r.getStoredSize()))
}

// selectSpan selects the longest prefix of the blob's bytes [start, end) that needs the same blocks of
// each of its fragments, and returns its length.
func (r *rangeReader) selectSpan(start, end int) int {
	policy, format := r.partition.Policy(), r.ref.Format
	maxExtentSize := format.scaleSize(getMaxExtentSize(policy))
	r.extent, r.start = start/maxExtentSize, start%maxExtentSize
	geometry := r.ref.makeLayout(policy, r.extent)
	limit, fragmentSize := min(r.start+end-start, geometry.extentSize), geometry.payloadSize()
	if policy == ring.Hot {
		limit = min(limit, r.findBoundary(r.start, maxHotSpanSize))
	}
	for r.end = r.start; r.end < limit; {
		fragment, offset := r.end/fragmentSize, r.end%fragmentSize
		size := min(fragmentSize-offset, limit-r.end)
		firstBlock := offset / format.blockSize()
		blockCount := divideRoundingUp(offset+size, format.blockSize()) - firstBlock
		if r.fragments != 0 && (firstBlock != r.firstBlock || blockCount != r.blockCount) {
			break
		}
		r.fragments |= 1 << fragment
		r.firstBlock, r.blockCount, r.end = firstBlock, blockCount, r.end+size
	}
	return r.end - r.start
}

func (r *rangeReader) addProbedFragments(copies []Copy) {
	for index := range copies {
		if fragment := &copies[index]; fragment.isWholeCopyOf(r.partition.Policy(), r.ref) {
			r.blocks[fragment.Header.Fragment].Data = fragment.Data
		}
	}
}

func (r *rangeReader) fetchRange() *rangeReader {
	requested := r.span
	admitted := r.takeCachedChunks()
	if admitted != 0 {
		r.firstBlock -= r.firstBlock % chunkBlockCount
		r.blockCount = chunkBlockCount
	}
	r.err = r.fetchBlocks(r.client.makeExtentDeadline())
	for fetched := r.fragments; fetched != 0 && r.err == nil; fetched &= fetched - 1 {
		fragment := fetched.findLowest()
		contents := r.blocks[fragment]
		if r.ref.Format.readStride() == r.ref.Format.blockSize() {
			contents.Data = r.ref.Format.removeChecksums(contents.Data)
		}
		if admitted.contains(fragment) {
			r.client.cache.addChunk(r.makeChunkID(fragment), contents)
		}
		contents.Data = contents.Data[(requested.firstBlock-r.firstBlock)*r.ref.Format.readStride():]
		r.contents[fragment], r.blocks[fragment] = contents, rpc.Payload{}
	}
	r.blocks.release()
	r.span = requested
	return r
}

func (r *rangeReader) makeChunkID(fragment int) chunkID {
	return chunkID{r.makeCopyID(uint8(fragment)), uint8(r.firstBlock / chunkBlockCount)}
}

// computeAmplification returns the length of the chunk that contains the span, divided by that of the span.
func (r *rangeReader) computeAmplification() int {
	copyBlockCount := divideRoundingUp(r.ref.makeLayout(r.partition.Policy(), r.extent).payloadSize(), r.ref.Format.blockSize())
	chunkStart := r.firstBlock - r.firstBlock%chunkBlockCount
	return min(copyBlockCount-chunkStart, chunkBlockCount) / r.blockCount
}

// takeCachedChunks moves the cached fragments from r.fragments to r.contents, and returns the others
// that the cache admits.
func (r *rangeReader) takeCachedChunks() (admitted fragmentSet) {
	if !r.client.cache.acceptsBlob(r.ref) {
		return 0
	}
	amplification := r.computeAmplification()
	for remaining := r.fragments; remaining != 0; remaining &= remaining - 1 {
		fragment := remaining.findLowest()
		switch contents, isAdmitted := r.client.cache.findChunk(r.makeChunkID(fragment), amplification); {
		case contents.Data != nil:
			contents.Data = contents.Data[r.firstBlock%chunkBlockCount*r.ref.Format.readStride():]
			r.contents[fragment] = contents
			r.fragments &^= 1 << fragment
		case isAdmitted:
			admitted |= 1 << fragment
		}
	}
	return admitted
}

// writePrefix moves r.start past the byteCount bytes that it writes.
func (r *rangeReader) writePrefix(writer io.Writer, byteCount int) error {
	if r.err != nil {
		return r.err
	}
	for end := r.start + byteCount; r.start < end; {
		contents := r.sliceFragment(r.start)
		contents = contents[:min(len(contents), end-r.start)]
		if _, err := writer.Write(contents); err != nil {
			return fmt.Errorf("write blob contents: %w", err)
		}
		r.start += len(contents)
	}
	return nil
}

// sliceFragment returns the bytes of the span that are contiguous in memory from offset.
func (r *rangeReader) sliceFragment(offset int) []byte {
	format, fragmentSize := r.ref.Format, r.ref.makeLayout(r.partition.Policy(), r.extent).payloadSize()
	contents, start := r.contents[offset/fragmentSize].Data, offset%fragmentSize-r.firstBlock*format.blockSize()
	if format.readStride() != format.blockSize() {
		contents, _ = format.splitBlock(contents, start/format.blockSize())
		start %= format.blockSize()
	}
	return contents[start:]
}
