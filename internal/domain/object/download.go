package object

import (
	"bytes"
	"io"

	"ringstore/internal/base/buffer"
	"ringstore/internal/base/encryption"
	"ringstore/internal/replication/blob"
	"ringstore/internal/transport/rpc"
)

// download reads a section one segment at a time. Each segment is decrypted or copied into a buffer of its own, so a
// consumer that blocks holds none of the stream's larger ones.
type download struct {
	section section
	options blob.StreamOptions

	isOpen bool
	// decrypter is nil for plaintext.
	decrypter *encryption.Decrypter
	// stream, unless it is nil, returns the storedLength bytes from storedOffset of section.refs.
	stream                     *blob.Stream
	storedOffset, storedLength int64
}

func (d *download) writeBytes(writer io.Writer) (total int64, err error) {
	defer d.close()
	for {
		segment, err := d.readSegment()
		if segment == nil {
			return total, err
		}
		byteCount, err := writer.Write(segment.Data)
		segment.Release()
		total += int64(byteCount)
		if err != nil {
			return total, err
		}
	}
}

// readSegment returns at least one byte in a buffer that the caller releases, or nil after the last byte or with an error.
func (d *download) readSegment() (*buffer.Buffer, error) {
	if !d.isOpen {
		d.open()
	}
	for d.storedLength > 0 {
		segment, err := d.readStoredSegment()
		if err == nil && len(segment.Data) > 0 {
			return segment, nil
		}
		segment.Release()
		if code, _ := rpc.FindCode(err); code == rpc.CodeUnavailable && d.section.followTransition() {
			d.closeStream()
		} else if err != nil {
			return nil, convertReadError(err)
		}
	}
	return nil, nil
}

func (d *download) open() {
	s := &d.section
	d.isOpen, d.options.Throttle, d.storedOffset, d.storedLength = true, s.throttle, s.offset, s.length
	if s.dataKey != nil {
		d.decrypter = s.dataKey.NewDecrypter(s.encrypted, s.offset, s.length)
		d.decrypter.LimitOutput(blob.MaxSegmentSize)
		d.storedOffset, d.storedLength = d.decrypter.CiphertextOffset, d.decrypter.CiphertextLength
	}
}

// readStoredSegment returns no bytes if the segment completes no encrypted chunk.
func (d *download) readStoredSegment() (segment *buffer.Buffer, err error) {
	if d.stream == nil {
		s := &d.section
		if d.stream, err = s.blobs.OpenStream(s.owner, s.refs, uint64(d.storedOffset), uint64(d.storedLength), d.options); err != nil {
			return nil, err
		}
	}
	var byteCount int
	if d.decrypter != nil {
		byteCount, err = d.stream.WriteSegment(d.decrypter)
		segment = d.decrypter.TakePlaintext()
	} else {
		segment = buffer.Get(blob.MaxSegmentSize)
		byteCount, err = d.stream.WriteSegment(bytes.NewBuffer(segment.Data[:0]))
		segment.Data = segment.Data[:byteCount]
	}
	d.storedOffset, d.storedLength = d.storedOffset+int64(byteCount), d.storedLength-int64(byteCount)
	return segment, err
}

func (d *download) closeStream() {
	if d.stream != nil {
		d.stream.Close()
		d.stream = nil
	}
}

func (d *download) close() {
	d.closeStream()
	if d.decrypter != nil {
		d.decrypter.Release()
	}
}
