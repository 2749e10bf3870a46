package machine

import (
	"github.com/tinylib/msgp/msgp"
)

// formatVersion is the first byte of every value, command, result, page, manifest and bucket
// configuration document. Version 2 appends fields, which are zero in a message of version 1.
const formatVersion = 2

func Encode(message msgp.MarshalSizer) []byte {
	encoded, err := message.MarshalMsg(append(make([]byte, 0, 1+message.Msgsize()), formatVersion))
	if err != nil {
		panic("object: encode: " + err.Error())
	}
	return encoded
}

// Decode leaves no alias of encoded in message.
func Decode(encoded []byte, message msgp.Unmarshaler) error {
	return DecodeWith(encoded, message, message.UnmarshalMsg)
}

// DecodeWith is decode for the request path, where the message should stay on the stack. kind only names its type in an error.
func DecodeWith(encoded []byte, kind any, unmarshal func([]byte) ([]byte, error)) error {
	if len(encoded) == 0 || encoded[0] < 1 || encoded[0] > formatVersion {
		return NewError(CodeInternalError, "decode %T: unknown format_version=%.1x", kind, encoded)
	}
	if _, err := unmarshal(encoded[1:]); err != nil {
		return NewError(CodeInternalError, "decode %T: %v", kind, err)
	}
	return nil
}
