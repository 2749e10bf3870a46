package table

import (
	"bytes"
	"encoding/binary"

	"ringstore/internal/transport/rpc"
)

// A block, which is also the payload of a log record, is a sequence of named entries:
//
//	{ shared_length suffix_length value_length suffix value }
//
// The lengths are unsigned varints. A name is the first shared_length bytes of the previous name,
// followed by suffix.

// MaxEntryOverhead bounds the size of the three lengths of an entry.
const MaxEntryOverhead = 7

// BlockWriter encodes a block. The zero value is empty.
type BlockWriter struct {
	Encoded, LastName []byte
}

// HasCapacity reports whether the block is empty, or stays within maxSize with byteCount more bytes of name and value.
func (w *BlockWriter) HasCapacity(byteCount, maxSize int) bool {
	return len(w.Encoded) == 0 || len(w.Encoded)+MaxEntryOverhead+byteCount <= maxSize
}

func (w *BlockWriter) AppendEntry(name []byte, value Entry) {
	if len(w.Encoded) == 0 {
		w.LastName = w.LastName[:0]
	}
	sharedLength := countSharedBytes(name, w.LastName)
	for _, length := range [...]int{sharedLength, len(name) - sharedLength, len(value)} {
		w.Encoded = binary.AppendUvarint(w.Encoded, uint64(length))
	}
	w.Encoded = append(append(w.Encoded, name[sharedLength:]...), value...)
	w.LastName = append(w.LastName[:sharedLength], name[sharedLength:]...)
}

func countSharedBytes(a, b []byte) (count int) {
	for count < min(len(a), len(b)) && a[count] == b[count] {
		count++
	}
	return count
}

// BlockReader decodes a block. The zero value has no entries.
type BlockReader struct {
	remaining []byte
	// Name is valid until the next call of Advance. Value aliases the block, and is nil at its end.
	Name  []byte
	Value Entry
}

// Reset positions r at the first entry of encoded, which may be nil.
func (r *BlockReader) Reset(encoded []byte) error {
	r.remaining, r.Name = encoded, r.Name[:0]
	return r.Advance()
}

func (r *BlockReader) Advance() (err error) {
	r.Value = nil
	if len(r.remaining) == 0 {
		return nil
	}
	var lengths [3]int
	rest := r.remaining
	for index := range lengths {
		length, size := binary.Uvarint(rest)
		if size <= 0 || length > uint64(len(rest)+len(r.Name)) {
			return MakeFormatError(r.remaining)
		}
		lengths[index], rest = int(length), rest[size:]
	}
	sharedLength, valueStart, valueEnd := lengths[0], lengths[1], lengths[1]+lengths[2]
	if sharedLength > len(r.Name) || valueEnd > len(rest) {
		return MakeFormatError(r.remaining)
	}
	r.Name, r.remaining = append(r.Name[:sharedLength], rest[:valueStart]...), rest[valueEnd:]
	if r.Value, err = ParseEntry(rest[valueStart:valueEnd:valueEnd]); err != nil {
		return WrapCorruption(string(r.Name), err)
	}
	return nil
}

// SkipTo advances r to the first name at or above from.
func (r *BlockReader) SkipTo(from string) (err error) {
	for r.Value != nil && string(r.Name) < from {
		err = r.Advance()
	}
	return err
}

func MakeFormatError(encoded []byte) error {
	return rpc.Errorf(rpc.CodeCorrupt, "index record %.32x is malformed or not of format_version=%d", encoded, FormatVersion)
}

func WrapCorruption(name string, err error) error {
	return rpc.Errorf(rpc.CodeCorrupt, "name=%q: %v", name, err)
}

const (
	// SummaryDelimiter is the delimiter for which a directory holds common prefixes.
	SummaryDelimiter = "/"
	// maxBlockPrefixCount bounds blockReference.Prefixes.
	maxBlockPrefixCount = 4
)

// SummarizePrefixes returns the shortest prefixes that end with SummaryDelimiter and distinguish the first
// name of block from lastName. It returns nil unless a few of them cover all names, and each entry has all of views.
func SummarizePrefixes(block, lastName []byte, views byte) (prefixes []string) {
	var reader BlockReader
	err := reader.Reset(block)
	sharedLength := countSharedBytes(reader.Name, lastName)
	for ; reader.Value != nil; err = reader.Advance() {
		index := bytes.Index(reader.Name[sharedLength:], []byte(SummaryDelimiter))
		if index < 0 || reader.Value.Views() != views {
			return nil
		}
		prefix := reader.Name[:sharedLength+index+len(SummaryDelimiter)]
		if len(prefixes) == 0 || prefixes[len(prefixes)-1] != string(prefix) {
			if len(prefixes) == maxBlockPrefixCount {
				return nil
			}
			prefixes = append(prefixes, string(prefix))
		}
	}
	if err != nil {
		return nil
	}
	return prefixes
}
