package event

import (
	"encoding/binary"
	"fmt"

	"github.com/tinylib/msgp/msgp"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/version"
)

const (
	// outboxTag is the first byte of a value that begins with an outbox. It is no format version of any value.
	outboxTag    = 0xe1
	positionSize = version.EncodedSize + 2
	// FramingSize bounds the bytes that Outbox.Attach adds beyond the outbox.
	FramingSize = 1 + msgp.BytesPrefixSize
)

// Position orders the changes of one key: a version of its partition, and an index among the changes that share it.
// The empty Position precedes all others.
type Position string

// Outbox holds the changes of a key that may not be in their queues yet, oldest first. Each is a MessagePack
// byte string with a Position and an encoded Change.
type Outbox []byte

// HasOutbox reports whether the value of a record begins with an outbox.
func HasOutbox(value []byte) bool { return len(value) > 0 && value[0] == outboxTag }

// SplitValue is the inverse of Outbox.Attach. A malformed value is returned whole, so that its decoder refuses it.
func SplitValue(value []byte) (outbox Outbox, contents []byte) {
	if HasOutbox(value) {
		if outbox, contents, err := msgp.ReadBytesZC(value[1:]); err == nil {
			return outbox, contents
		}
	}
	return nil, value
}

// Attach returns the value of a record with o and contents. An empty outbox adds no byte.
func (o Outbox) Attach(contents []byte) []byte {
	if len(o) == 0 {
		return contents
	}
	value := append(make([]byte, 0, FramingSize+len(o)+len(contents)), outboxTag)
	return append(msgp.AppendBytes(value, o), contents...)
}

// cutFirst returns an empty position if o is empty or malformed. The results alias o.
func (o Outbox) cutFirst() (position, change []byte, rest Outbox) {
	entry, rest, err := msgp.ReadBytesZC(o)
	if err != nil || len(entry) < positionSize {
		return nil, nil, nil
	}
	return entry[:positionSize], entry[positionSize:], rest
}

// AppendChange returns a copy of o with change. at is at or above the version of every change in o.
func (o Outbox) AppendChange(at version.Version, change *Change) Outbox {
	entry, index := at.AppendOrdered(make([]byte, 0, positionSize+change.Msgsize())), uint16(0)
	for position, _, rest := o.cutFirst(); position != nil; position, _, rest = rest.cutFirst() {
		if string(position[:version.EncodedSize]) == string(entry) {
			index++
		}
	}
	// The generated encoder of a struct of plain fields cannot fail.
	entry, _ = change.MarshalMsg(binary.BigEndian.AppendUint16(entry, index))
	return msgp.AppendBytes(append(make([]byte, 0, len(o)+msgp.BytesPrefixSize+len(entry)), o...), entry)
}

// SkipThrough returns the part of o whose positions are above through.
func (o Outbox) SkipThrough(through Position) Outbox {
	for position, _, rest := o.cutFirst(); position != nil && Position(position) <= through; position, _, rest = rest.cutFirst() {
		o = rest
	}
	return o
}

// VisitEvents calls visit for each event of o, the outbox of key, in order.
func (o Outbox) VisitEvents(key catalog.Key, visit func(Position, catalog.TargetID, Event)) error {
	for len(o) > 0 {
		encodedPosition, encoded, rest := o.cutFirst()
		var change Change
		if _, err := change.UnmarshalMsg(encoded); err != nil {
			return fmt.Errorf("decode the outbox of key=%v: %w", key, err)
		}
		position := Position(encodedPosition)
		for index, changed := range change.Versions {
			sequencer := binary.BigEndian.AppendUint16([]byte(position), uint16(index))
			for _, destination := range change.Destinations {
				visit(position, destination.Target, Event{
					Bucket: key.Bucket(), Name: key.Name(), Sequencer: sequencer, Type: change.Type, Time: change.Time, Request: change.Request,
					Version: changed, RuleID: destination.RuleID,
				})
			}
		}
		o = rest
	}
	return nil
}
