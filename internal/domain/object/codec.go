package object

import (
	"github.com/tinylib/msgp/msgp"
)

// formatVersion is the first byte of every value, command, result, page, manifest and bucket
// configuration document. Version 2 appends fields, which are zero in a message of version 1.
const formatVersion = 2

func encode(message msgp.MarshalSizer) []byte {
	encoded, err := message.MarshalMsg(append(make([]byte, 0, 1+message.Msgsize()), formatVersion))
	if err != nil {
		panic("object: encode: " + err.Error())
	}
	return encoded
}

// decode leaves no alias of encoded in message.
func decode(encoded []byte, message msgp.Unmarshaler) error {
	if len(encoded) == 0 || encoded[0] < 1 || encoded[0] > formatVersion {
		return newError(CodeInternalError, "decode %T: unknown format_version=%.1x", message, encoded)
	}
	if _, err := message.UnmarshalMsg(encoded[1:]); err != nil {
		return newError(CodeInternalError, "decode %T: %v", message, err)
	}
	return nil
}
