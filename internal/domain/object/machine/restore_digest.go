package machine

import (
	"github.com/tinylib/msgp/msgp"

	"ringstore/internal/replication/blob"
)

// These are indexes in the tuples of a Value, a Descriptor, its Attributes and a PageRef.
const (
	versionsFieldIndex   = 1
	pagesFieldIndex      = 2
	trashFieldIndex      = 4
	trashPagesFieldIndex = 5
	importMarkFieldIndex = 9

	versionBlobFieldIndex = 8
	attributesFieldIndex  = 11

	lockFieldIndex   = 2
	sourceFieldIndex = 6

	pageBlobFieldIndex = 0
)

// encodeForDigest is Encode, but omits the last fields of each Descriptor and of its parts if they are zero. So it equals
// the encoding of an earlier release, which may compute the digest that this one compares.
func (v *Value) encodeForDigest() []byte {
	fields := splitArray(Encode(v)[1:])
	fields[versionsFieldIndex] = trimElements(fields[versionsFieldIndex], v.Versions, trimDescriptor)
	fields[trashFieldIndex] = trimElements(fields[trashFieldIndex], v.Trash, trimDescriptor)
	fields[pagesFieldIndex] = trimElements(fields[pagesFieldIndex], v.Pages, trimPageRef)
	fields[trashPagesFieldIndex] = trimElements(fields[trashPagesFieldIndex], v.TrashPages, trimPageRef)
	// The digest covers neither the ImportMark nor a later field.
	return appendArray([]byte{formatVersion}, fields[:importMarkFieldIndex])
}

// trimElements applies trim to each tuple of the array encoded, which is the encoding of elements.
func trimElements[T any](encoded []byte, elements []T, trim func(*T, []msgp.Raw) []msgp.Raw) []byte {
	tuples := splitArray(encoded)
	for index := range elements {
		tuples[index] = appendArray(nil, trim(&elements[index], splitArray(tuples[index])))
	}
	return appendArray(nil, tuples)
}

func trimDescriptor(version *Descriptor, tuple []msgp.Raw) []msgp.Raw {
	trimBlobRef(&version.Blob, &tuple[versionBlobFieldIndex])
	attributes, fields := &version.Attributes, splitArray(tuple[attributesFieldIndex])
	removeZeroFields(&fields[lockFieldIndex], attributes.Lock.ClockOffset == 0, attributes.Lock.GovernanceUntil == 0)
	if attributes.Source != nil {
		removeZeroFields(&fields[sourceFieldIndex], attributes.Source.EditedFields == 0)
	}
	tuple[attributesFieldIndex] = appendArray(nil, fields)
	removeZeroFields(&tuple[attributesFieldIndex], attributes.Source == nil, !attributes.StorageClass.IsCold(), len(attributes.Envelope) == 0)
	if version.ReservedTimestamp != 0 {
		return tuple
	}
	tuple = tuple[:len(tuple)-1]
	if version.AgeOffset != 0 {
		return tuple
	}
	tuple = tuple[:len(tuple)-1]
	if version.ClusterTimeAge == 0 && version.MarkerOrigin == MarkerOriginUnknown {
		return tuple[:len(tuple)-2]
	}
	return tuple
}

func trimPageRef(ref *PageRef, tuple []msgp.Raw) []msgp.Raw {
	trimBlobRef(&ref.Blob, &tuple[pageBlobFieldIndex])
	if ref.ColdClassByteCount == 0 {
		return tuple[:len(tuple)-1]
	}
	return tuple
}

func trimBlobRef(ref *blob.Ref, encoded *msgp.Raw) {
	removeZeroFields(encoded, !ref.IsAnchored, ref.Format == blob.FormatPlain)
}

// removeZeroFields shortens the tuple encoded while its last field is zero. isZero describes its fields from the last one on.
func removeZeroFields(encoded *msgp.Raw, isZero ...bool) {
	tuple := splitArray(*encoded)
	for ; len(isZero) > 0 && isZero[0]; isZero = isZero[1:] {
		tuple = tuple[:len(tuple)-1]
	}
	*encoded = appendArray(nil, tuple)
}

// splitArray returns the elements of a MessagePack array that this process has encoded.
func splitArray(encoded []byte) []msgp.Raw {
	count, rest, err := msgp.ReadArrayHeaderBytes(encoded)
	elements := make([]msgp.Raw, count)
	for index := 0; index < len(elements) && err == nil; index++ {
		encoded = rest
		rest, err = msgp.Skip(encoded)
		elements[index] = encoded[:len(encoded)-len(rest)]
	}
	if err != nil {
		panic("object: split an encoded array: " + err.Error())
	}
	return elements
}

func appendArray(buffer []byte, elements []msgp.Raw) []byte {
	buffer = msgp.AppendArrayHeader(buffer, uint32(len(elements)))
	for _, element := range elements {
		buffer = append(buffer, element...)
	}
	return buffer
}
