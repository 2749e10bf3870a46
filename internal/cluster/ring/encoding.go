package ring

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/tinylib/msgp/msgp"
)

// A Ring is encoded as one MessagePack byte string that holds unsigned varints:
//
//	ring      = formatVersion policy partitionCount placement*
//	placement = epoch list(current) list(next)
//	list      = length device*
const formatVersion = 1

// maxListLength is the largest Policy.MaxListLength.
const maxListLength = 16

// MarshalMsg appends the encoding of r to b.
func (r *Ring) MarshalMsg(b []byte) ([]byte, error) {
	body := binary.AppendUvarint([]byte{formatVersion, byte(r.policy)}, uint64(r.partitionCount))
	for placement := range r.Placements() {
		body = binary.AppendUvarint(body, uint64(placement.Epoch))
		body = appendList(appendList(body, placement.Current), placement.Next)
	}
	return msgp.AppendBytes(b, body), nil
}

func appendList(b []byte, list List) []byte {
	b = append(b, byte(len(list)))
	for _, device := range list {
		b = binary.AppendUvarint(b, uint64(device))
	}
	return b
}

// Msgsize returns an upper bound of the length of the encoding.
func (r *Ring) Msgsize() int {
	const headerFieldCount, fieldsPerPlacement = 3, 3
	fieldCount := headerFieldCount + r.partitionCount*fieldsPerPlacement + (r.partitionCount+r.jointCount)*r.policy.MaxListLength()
	return msgp.BytesPrefixSize + fieldCount*binary.MaxVarintLen32
}

// UnmarshalMsg validates and decodes a Ring into r, which must not be in use, and returns the
// bytes that follow it.
func (r *Ring) UnmarshalMsg(b []byte) ([]byte, error) {
	body, remainder, err := msgp.ReadBytesZC(b)
	if err != nil {
		return b, fmt.Errorf("decode ring: %w", err)
	}
	decoded, err := decodeRing(&varintReader{data: body})
	if err != nil {
		return b, fmt.Errorf("decode ring: %w", err)
	}
	*r = *decoded
	return remainder, nil
}

func decodeRing(reader *varintReader) (*Ring, error) {
	if version := reader.readValue(math.MaxUint32); version != formatVersion {
		return nil, fmt.Errorf("unknown format_version=%d", version)
	}
	policy, partitionCount := Policy(reader.readValue(math.MaxUint8)), int(reader.readValue(math.MaxUint32))
	if err := errors.Join(reader.err, checkShape(policy, partitionCount)); err != nil {
		return nil, err
	}
	if partitionCount*policy.MinListLength() > len(reader.data) {
		return nil, fmt.Errorf("byte_count=%d is too small for partition_count=%d", len(reader.data), partitionCount)
	}
	r := newRing(policy, partitionCount)
	var change Change
	for index := range partitionCount {
		epoch := Epoch(reader.readValue(math.MaxUint32))
		change = Change{Index: index, Current: reader.readList(change.Current[:0]), Next: reader.readList(change.Next[:0])}
		if reader.err != nil {
			return nil, fmt.Errorf("index=%d: %w", index, reader.err)
		}
		if epoch == 0 {
			return nil, fmt.Errorf("index=%d has epoch=0", index)
		}
		if err := r.checkChange(change); err != nil {
			return nil, err
		}
		r.setPlacement(epoch, change)
	}
	if len(reader.data) > 0 {
		return nil, fmt.Errorf("trailing byte_count=%d", len(reader.data))
	}
	return r, nil
}

// varintReader returns 0 for a malformed value and records the failure in err.
type varintReader struct {
	data []byte
	err  error
}

func (v *varintReader) readValue(limit uint64) uint64 {
	value, length := binary.Uvarint(v.data)
	if length <= 0 || value > limit {
		v.err = fmt.Errorf("varint is truncated or exceeds limit=%d", limit)
		return 0
	}
	v.data = v.data[length:]
	return value
}

func (v *varintReader) readList(list List) List {
	for range v.readValue(maxListLength) {
		list = append(list, DeviceID(v.readValue(math.MaxUint32)))
	}
	return list
}

// MarshalMsg appends l to b as a MessagePack array.
func (l List) MarshalMsg(b []byte) ([]byte, error) {
	b = msgp.AppendArrayHeader(b, uint32(len(l)))
	for _, device := range l {
		b = msgp.AppendUint32(b, uint32(device))
	}
	return b, nil
}

// Msgsize returns an upper bound of the length of the encoding.
func (l List) Msgsize() int { return msgp.ArrayHeaderSize + len(l)*msgp.Uint32Size }

// UnmarshalMsg decodes into new memory, because lists are shared. An empty array decodes as nil.
func (l *List) UnmarshalMsg(b []byte) ([]byte, error) {
	length, b, err := msgp.ReadArrayHeaderBytes(b)
	if err != nil {
		return b, fmt.Errorf("decode list: %w", err)
	}
	if length > maxListLength {
		return b, fmt.Errorf("decode list: list_length=%d exceeds %d", length, maxListLength)
	}
	*l = nil
	if length > 0 {
		*l = make(List, length)
	}
	for position := range *l {
		if b, err = (*l)[position].UnmarshalMsg(b); err != nil {
			return b, fmt.Errorf("decode list: position=%d: %w", position, err)
		}
	}
	return b, nil
}
