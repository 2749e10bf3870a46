// Package enrollment lets a host without credentials join a cluster with an expiring token.
//
// The token authenticates both sides: it pins the cluster's certificate authority, and holds a secret that
// the host sends only after it has verified a controller. The host generates its private keys, and sends
// only the public ones.
package enrollment

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"ringstore/internal/transport/pki"
)

const (
	// A token is tokenPrefix and the base64url form of fingerprint(32) secret(24) address crc32(4).
	tokenPrefix      = "rsjoin1."
	secretSize       = 24
	maxTokenFileSize = 4096
)

// Token is all that a host needs to join.
type Token struct {
	Authority pki.Fingerprint
	Secret    []byte
	// ControllerAddress is that of the controller that created the token.
	ControllerAddress string
}

// Encode returns the text that ReadToken accepts.
func (t Token) Encode() string {
	body := slices.Concat(t.Authority[:], t.Secret, []byte(t.ControllerAddress))
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(body, crc32.ChecksumIEEE(body)))
}

// ReadToken ignores a byte order mark and all white space. Its errors never quote the input.
func ReadToken(reader io.Reader) (Token, error) {
	content, err := io.ReadAll(io.LimitReader(reader, maxTokenFileSize))
	if err != nil {
		return Token{}, err
	}
	content = bytes.Join(bytes.Fields(bytes.TrimPrefix(content, []byte("\uFEFF"))), nil)
	encoded, found := bytes.CutPrefix(content, []byte(tokenPrefix))
	if !found {
		return Token{}, fmt.Errorf("expected UTF-8 text that starts with %q, as `ringstore token create` prints it", tokenPrefix)
	}
	var token Token
	decoded, err := base64.RawURLEncoding.DecodeString(string(encoded))
	addressOffset, checksumOffset := len(token.Authority)+secretSize, len(decoded)-crc32.Size
	if err != nil || checksumOffset <= addressOffset ||
		crc32.ChecksumIEEE(decoded[:checksumOffset]) != binary.BigEndian.Uint32(decoded[checksumOffset:]) {
		return Token{}, errors.New("the token is truncated or altered")
	}
	token.Secret = decoded[copy(token.Authority[:], decoded):addressOffset]
	token.ControllerAddress = string(decoded[addressOffset:checksumOffset])
	return token, nil
}
