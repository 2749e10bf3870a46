package checksum

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func computeDigest(algorithm Algorithm, data []byte) []byte {
	hasher := algorithm.NewHash()
	hasher.Write(data)
	return hasher.Sum(nil)
}

func TestCheckValues(t *testing.T) {
	for name, expected := range map[string]string{
		"crc32":     "y/Q5Jg==",
		"CRC32C":    "4waSgw==",
		"Crc64Nvme": "rosUhgp5mIg=",
		"SHA1":      "98O8HYCOBHMq32eZZczDTKeuNEE=",
		"SHA256":    "FeKw08M4keuw8e9gnsQZQgwg4yDOlMZfvIwzEkSOsiU=",
	} {
		algorithm, found := ParseAlgorithm(name)
		if !found {
			t.Fatalf("ParseAlgorithm(%q) failed", name)
		}
		if actual := (Value{Algorithm: algorithm, Digest: computeDigest(algorithm, []byte("123456789"))}).String(); actual != expected {
			t.Errorf("%s = %s, expected %s", name, actual, expected)
		}
	}
}

func TestParse(t *testing.T) {
	for text, expected := range map[string]Type{"y/Q5Jg==": FullObject, "y/Q5Jg==-12": Composite} {
		if value, err := Parse(CRC32, text); err != nil || value.String() != text || value.Type() != expected {
			t.Errorf("Parse(%q) = %v (%v), %v, expected type %v", text, value, value.Type(), err, expected)
		}
	}
	for _, text := range []string{"", "y/Q5Jg", "rosUhgp5mIg=", "y/Q5Jg==-", "y/Q5Jg==-0", "y/Q5Jg==--1"} {
		if _, err := Parse(CRC32, text); err == nil {
			t.Errorf("Parse(%q) succeeded", text)
		}
	}
}

func TestCombine(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		chunks := rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 0, 3000), 1, 6).Draw(t, "chunks")
		for _, algorithm := range Algorithms {
			var parts []Part
			var digests []byte
			for _, chunk := range chunks {
				digest := computeDigest(algorithm, chunk)
				parts, digests = append(parts, Part{digest, int64(len(chunk))}), append(digests, digest...)
			}
			for checksumType, input := range map[Type][]byte{FullObject: slices.Concat(chunks...), Composite: digests} {
				if !algorithm.SupportsType(checksumType) {
					continue
				}
				actual, expected := Combine(algorithm, checksumType, parts), computeDigest(algorithm, input)
				if !bytes.Equal(actual.Digest, expected) || actual.Type() != checksumType {
					t.Fatalf("Combine(%v, %v) = %x (%v), expected %x", algorithm, checksumType, actual.Digest, actual.Type(), expected)
				}
			}
		}
	})
}
