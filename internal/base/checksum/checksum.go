// Package checksum implements S3's additional checksums and their combination over multipart uploads.
package checksum

import (
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"hash"
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/minio/crc64nvme"
)

//go:generate go tool msgp -file checksum.go -io=false -tests=false
//msgp:vartuple Value

// Algorithm is a checksum algorithm. The values are part of the disk format.
type Algorithm uint8

// The algorithms.
const (
	None Algorithm = iota
	CRC32
	CRC32C
	CRC64NVME
	SHA1
	SHA256
)

// Algorithms holds every Algorithm except None.
var Algorithms = [...]Algorithm{CRC32, CRC32C, CRC64NVME, SHA1, SHA256}

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

var properties = [...]struct {
	name, header string
	size         int
	newHash      func() hash.Hash
	// polynomial is bit-reversed, and 0 for an algorithm that is not a CRC.
	polynomial uint64
}{
	None:      {},
	CRC32:     {"CRC32", "x-amz-checksum-crc32", 4, func() hash.Hash { return crc32.NewIEEE() }, crc32.IEEE},
	CRC32C:    {"CRC32C", "x-amz-checksum-crc32c", 4, func() hash.Hash { return crc32.New(castagnoliTable) }, crc32.Castagnoli},
	CRC64NVME: {"CRC64NVME", "x-amz-checksum-crc64nvme", 8, func() hash.Hash { return crc64nvme.New() }, 0x9a6c9329ac4bc9b5},
	SHA1:      {"SHA1", "x-amz-checksum-sha1", sha1.Size, sha1.New, 0},
	SHA256:    {"SHA256", "x-amz-checksum-sha256", sha256.Size, sha256.New, 0},
}

// ParseAlgorithm returns the algorithm with S3's name, such as "CRC32C", in any letter case.
func ParseAlgorithm(name string) (Algorithm, bool) {
	for _, algorithm := range Algorithms {
		if strings.EqualFold(name, algorithm.String()) {
			return algorithm, true
		}
	}
	return None, false
}

// String returns S3's name, or "" for None.
func (a Algorithm) String() string { return properties[a].name }

// HeaderName returns the lowercase name of the HTTP header that carries the checksum.
func (a Algorithm) HeaderName() string { return properties[a].header }

// Size returns the length of a digest in bytes.
func (a Algorithm) Size() int { return properties[a].size }

// NewHash returns a hash whose Sum is the digest. a must not be None.
func (a Algorithm) NewHash() hash.Hash { return properties[a].newHash() }

// Type states what the checksum of an object covers. The values are part of the disk format.
type Type uint8

// The checksum types.
const (
	// Unspecified selects Algorithm.DefaultType.
	Unspecified Type = iota
	// FullObject is the checksum of all bytes.
	FullObject
	// Composite is the checksum of the concatenated digests of the parts.
	Composite
)

var typeNames = [...]string{Unspecified: "", FullObject: "FULL_OBJECT", Composite: "COMPOSITE"}

// ParseType returns the type with S3's name, in any letter case. The empty name is Unspecified.
func ParseType(name string) (Type, bool) {
	for index, typeName := range typeNames {
		if strings.EqualFold(name, typeName) {
			return Type(index), true
		}
	}
	return Unspecified, false
}

// String returns S3's name, or "" for Unspecified.
func (t Type) String() string { return typeNames[t] }

// DefaultType returns the type of a multipart upload that names only the algorithm.
func (a Algorithm) DefaultType() Type {
	switch a {
	case None:
		return Unspecified
	case CRC64NVME:
		return FullObject
	default:
		return Composite
	}
}

// IsValid reports whether a is None or one of Algorithms.
func (a Algorithm) IsValid() bool { return int(a) < len(properties) }

// SupportsType reports whether a multipart upload may combine a with checksumType. None goes only
// with Unspecified.
func (a Algorithm) SupportsType(checksumType Type) bool {
	switch {
	case !a.IsValid():
		return false
	case a == None:
		return checksumType == Unspecified
	case checksumType == FullObject:
		return properties[a].polynomial != 0
	}
	return checksumType == Composite && a != CRC64NVME
}

// Value is a checksum. The zero Value is no checksum.
type Value struct {
	Algorithm Algorithm
	Digest    []byte
	// PartCount is positive for a composite checksum.
	PartCount int
}

// Parse decodes S3's text form: base64, followed by "-N" for a composite checksum of N parts.
func Parse(algorithm Algorithm, text string) (Value, error) {
	encoded, suffix, isComposite := strings.Cut(text, "-")
	digest, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil || len(digest) != algorithm.Size() {
		return Value{}, fmt.Errorf("checksum=%.64q is not the base64 form of a %v digest", text, algorithm)
	}
	value := Value{Algorithm: algorithm, Digest: digest}
	if isComposite {
		if value.PartCount, err = strconv.Atoi(suffix); err != nil || value.PartCount < 1 {
			return Value{}, fmt.Errorf("checksum=%.64q has a malformed part count", text)
		}
	}
	return value, nil
}

// String returns the text form that Parse decodes.
func (v Value) String() string {
	text := base64.StdEncoding.EncodeToString(v.Digest)
	if v.PartCount > 0 {
		text += "-" + strconv.Itoa(v.PartCount)
	}
	return text
}

// Type returns Unspecified for the zero Value.
func (v Value) Type() Type {
	switch {
	case v.Algorithm == None:
		return Unspecified
	case v.PartCount > 0:
		return Composite
	}
	return FullObject
}
