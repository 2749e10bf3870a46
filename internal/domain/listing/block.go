package listing

import (
	"encoding/binary"

	"ringstore/internal/transport/rpc"
)

// A block, which is also the payload of a log record, is a sequence of named entries:
//
//	{ shared_length suffix_length value_length suffix value }
//
// The lengths are unsigned varints. A name is the first shared_length bytes of the previous name,
// followed by suffix.

// maxEntryOverhead bounds the size of the three lengths of an entry.
const maxEntryOverhead = 7

// blockWriter encodes a block. The zero value is empty.
type blockWriter struct {
	encoded, lastName []byte
}

// hasCapacity reports whether the block is empty, or stays within maxSize with byteCount more bytes of name and value.
func (w *blockWriter) hasCapacity(byteCount, maxSize int) bool {
	return len(w.encoded) == 0 || len(w.encoded)+maxEntryOverhead+byteCount <= maxSize
}

func (w *blockWriter) appendEntry(name []byte, value entry) {
	if len(w.encoded) == 0 {
		w.lastName = w.lastName[:0]
	}
	sharedLength := countSharedBytes(name, w.lastName)
	for _, length := range [...]int{sharedLength, len(name) - sharedLength, len(value)} {
		w.encoded = binary.AppendUvarint(w.encoded, uint64(length))
	}
	w.encoded = append(append(w.encoded, name[sharedLength:]...), value...)
	w.lastName = append(w.lastName[:sharedLength], name[sharedLength:]...)
}

func countSharedBytes(a, b []byte) (count int) {
	for count < min(len(a), len(b)) && a[count] == b[count] {
		count++
	}
	return count
}

// blockReader decodes a block. The zero value has no entries.
type blockReader struct {
	remaining []byte
	// name is valid until the next call of advance. value aliases the block, and is nil at its end.
	name  []byte
	value entry
}

// reset positions r at the first entry of encoded, which may be nil.
func (r *blockReader) reset(encoded []byte) error {
	r.remaining, r.name = encoded, r.name[:0]
	return r.advance()
}

func (r *blockReader) advance() (err error) {
	r.value = nil
	if len(r.remaining) == 0 {
		return nil
	}
	var lengths [3]int
	rest := r.remaining
	for index := range lengths {
		length, size := binary.Uvarint(rest)
		if size <= 0 || length > uint64(len(rest)+len(r.name)) {
			return makeFormatError(r.remaining)
		}
		lengths[index], rest = int(length), rest[size:]
	}
	sharedLength, valueStart, valueEnd := lengths[0], lengths[1], lengths[1]+lengths[2]
	if sharedLength > len(r.name) || valueEnd > len(rest) {
		return makeFormatError(r.remaining)
	}
	r.name, r.remaining = append(r.name[:sharedLength], rest[:valueStart]...), rest[valueEnd:]
	if r.value, err = parseEntry(rest[valueStart:valueEnd:valueEnd]); err != nil {
		return wrapCorruption(string(r.name), err)
	}
	return nil
}

// skipTo advances r to the first name at or above from.
func (r *blockReader) skipTo(from string) (err error) {
	for r.value != nil && string(r.name) < from {
		err = r.advance()
	}
	return err
}

func makeFormatError(encoded []byte) error {
	return rpc.Errorf(rpc.CodeCorrupt, "index record %.32x is malformed or not of format_version=%d", encoded, formatVersion)
}
