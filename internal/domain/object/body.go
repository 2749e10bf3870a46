package object

import (
	"bytes"
	"cmp"
	"io"

	"ringstore/internal/base/buffer"
	"ringstore/internal/base/checksum"
	"ringstore/internal/base/encryption"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/blob"
	"ringstore/internal/transport/rpc"
)

// copyChunkSize is the number of bytes that a sectionReader without read-ahead reads at a time: a whole number of extents.
const copyChunkSize = 8 << 20

// section is a byte range of the concatenation of refs.
type section struct {
	blobs          *blob.Client
	owner          catalog.Key
	refs           []blob.Ref
	offset, length int64
	throttle       blob.Throttle
	// Unless dataKey is nil, encrypted describes each of refs, and the range is one of their plaintext.
	dataKey   *encryption.DataKey
	encrypted []encryption.Blob
	// relocation is zero unless a transition may replace refs.
	relocation relocation
	// copies is nil unless refs is one small blob, and holds what the probes have returned of it.
	copies []blob.Copy
}

// makeSection reads the manifest, if version has one. dataKey is nil for plaintext.
func (h *objectRequest) makeSection(version *machine.Descriptor, dataKey *encryption.DataKey, offset, length int64) (section, error) {
	parts, err := h.readVersionParts(version)
	partCount := len(parts)
	for len(parts) > 0 && offset >= parts[0].Blob.ContentSize() {
		parts, offset = parts[1:], offset-parts[0].Blob.ContentSize()
	}
	selected := section{blobs: h.blobs, owner: h.key, offset: offset, length: length, dataKey: dataKey}
	if GetContentPolicy(h.bucket, version.Attributes.StorageClass) == ring.Hot && SupportsColdClasses(h.maps.Current()) {
		selected.relocation = relocation{service: h.Service, version: version.MakeSelector(), firstPart: partCount - len(parts)}
	}
	for size := int64(0); len(parts) > 0 && size < offset+length; parts = parts[1:] {
		selected.refs, size = append(selected.refs, parts[0].Blob), size+parts[0].Blob.ContentSize()
		if dataKey != nil {
			selected.encrypted = append(selected.encrypted, encryption.Blob{PlaintextSize: parts[0].Blob.ContentSize(), Salt: parts[0].Salt})
		}
	}
	if length > maxBufferedSize {
		selected.throttle = h.throttle
	}
	return selected, err
}

func (s *section) writeStoredBytes(writer io.Writer, offset, length int64) error {
	if s.copies != nil {
		data, err := s.blobs.ReadAll(s.owner, s.refs[0], s.copies)
		if err == nil {
			_, err = writer.Write(data[offset:][:length])
		}
		return convertReadError(err)
	}
	counter := countingWriter{destination: writer}
	err := s.blobs.ReadStream(&counter, s.owner, s.refs, uint64(offset), uint64(length), s.throttle)
	if code, _ := rpc.FindCode(err); code == rpc.CodeUnavailable && s.followTransition() {
		return s.writeStoredBytes(writer, offset+counter.byteCount, length-counter.byteCount)
	}
	return convertReadError(err)
}

// readBytes returns all bytes in a buffer that the caller releases.
func (s *section) readBytes() (*buffer.Buffer, error) {
	if s.dataKey != nil {
		decrypter := s.dataKey.NewDecrypter(s.encrypted, s.offset, s.length)
		defer decrypter.Release()
		if err := s.writeStoredBytes(decrypter, decrypter.CiphertextOffset, decrypter.CiphertextLength); err != nil {
			return nil, err
		}
		return decrypter.TakePlaintext(), nil
	}
	pooled := buffer.Get(int(s.length))
	if err := s.writeStoredBytes(bytes.NewBuffer(pooled.Data[:0]), s.offset, s.length); err != nil {
		pooled.Release()
		return nil, err
	}
	return pooled, nil
}

// sectionReader is the source of a copy.
type sectionReader struct {
	// section holds the bytes after chunk.
	section section
	chunk   *buffer.Buffer
	unread  []byte
	// stream, unless it is nil, supplies the chunks, and reads ahead of them.
	stream *download
	// checkEnd, unless it is nil, runs after the last byte. Its error replaces io.EOF.
	checkEnd func() error
}

func (r *sectionReader) makePayload(algorithm checksum.Algorithm) Payload {
	return Payload{Reader: r, Size: r.section.length, Checksum: checksum.Value{Algorithm: algorithm}}
}

// enableReadAhead precedes the first Read. The reads of a large section then overlap with the work of the caller.
func (r *sectionReader) enableReadAhead() {
	if r.section.length > maxBufferedSize {
		r.stream = &download{section: r.section}
	}
}

func (r *sectionReader) Read(destination []byte) (count int, err error) {
	if len(r.unread) == 0 {
		r.releaseChunk()
		if r.section.length == 0 {
			if r.checkEnd != nil {
				err = r.checkEnd()
			}
			return 0, cmp.Or(err, io.EOF)
		}
		if r.chunk, err = r.readChunk(); err != nil {
			return 0, err
		}
		r.unread = r.chunk.Data
		r.section.offset += int64(len(r.unread))
		r.section.length -= int64(len(r.unread))
	}
	count = copy(destination, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

func (r *sectionReader) readChunk() (*buffer.Buffer, error) {
	if r.stream != nil {
		return r.stream.readSegment()
	}
	next := r.section
	next.length = min(next.length, copyChunkSize)
	return next.readBytes()
}

func (r *sectionReader) releaseChunk() {
	r.chunk.Release()
	r.chunk, r.unread = nil, nil
}

// releaseBuffer ends the use of a reader with read-ahead.
func (r *sectionReader) releaseBuffer() {
	r.releaseChunk()
	if r.stream != nil {
		r.stream.close()
	}
}

// Body is the selected bytes of one version.
type Body struct {
	// streamed is nil if data holds the bytes. pooled may own data.
	streamed *download
	data     []byte
	pooled   buffer.List
}

func newPooledBody(pooled *buffer.Buffer) *Body {
	return &Body{data: pooled.Data, pooled: buffer.List{pooled}}
}

// WriteTo writes the bytes once. An error after the first byte must abort the response.
func (b *Body) WriteTo(writer io.Writer) (int64, error) {
	if b.streamed == nil {
		count, err := writer.Write(b.data)
		return int64(count), err
	}
	return b.streamed.writeBytes(writer)
}

// Bytes returns all bytes if they are in memory (always, up to 1 MiB). They are valid until Close,
// and must not be modified.
func (b *Body) Bytes() ([]byte, bool) { return b.data, b.streamed == nil }

// Close releases the buffers.
func (b *Body) Close() {
	b.pooled.Release()
	b.data, b.pooled = nil, nil
}

type countingWriter struct {
	destination io.Writer
	byteCount   int64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	count, err := w.destination.Write(data)
	w.byteCount += int64(count)
	return count, err
}
