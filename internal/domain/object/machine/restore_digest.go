package machine

import "github.com/tinylib/msgp/msgp"

// These are the indexes of Versions and Trash in the tuple of an objectValue.
const (
	versionsFieldIndex = 1
	trashFieldIndex    = 4
)

// encodeForDigest is encode, but omits each descriptor's last fields, ClusterTimeAge and MarkerOrigin, if both are 0. So it equals
// the encoding of a process of cluster version 2, which may compute the digest that this one compares.
func (v *Value) encodeForDigest() []byte {
	fields := splitArray(Encode(v)[1:])
	for fieldIndex, versions := range map[int][]Descriptor{versionsFieldIndex: v.Versions, trashFieldIndex: v.Trash} {
		encoded := splitArray(fields[fieldIndex])
		for index := range versions {
			if versions[index].ClusterTimeAge == 0 && versions[index].MarkerOrigin == MarkerOriginUnknown {
				tuple := splitArray(encoded[index])
				encoded[index] = appendArray(nil, tuple[:len(tuple)-2])
			}
		}
		fields[fieldIndex] = appendArray(nil, encoded)
	}
	return appendArray([]byte{formatVersion}, fields)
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
