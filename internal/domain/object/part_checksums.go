package object

import (
	"errors"
	"hash"
	"io"

	"ringstore/internal/base/checksum"
)

// crcAlgorithms are those whose checksum of a whole object follows from the checksums of its parts.
var crcAlgorithms = [...]checksum.Algorithm{checksum.CRC32, checksum.CRC32C, checksum.CRC64NVME}

// crcReader sets the CRCs of a part when source ends.
type crcReader struct {
	source io.Reader
	stored *part
	hashes [len(crcAlgorithms)]hash.Hash
}

func newCRCReader(source io.Reader, stored *part) *crcReader {
	reader := &crcReader{source: source, stored: stored}
	for index, algorithm := range crcAlgorithms {
		reader.hashes[index] = algorithm.NewHash()
	}
	return reader
}

func (r *crcReader) Read(destination []byte) (int, error) {
	count, err := r.source.Read(destination)
	for _, hasher := range r.hashes {
		hasher.Write(destination[:count])
	}
	if errors.Is(err, io.EOF) {
		r.stored.CRCs = make([]checksum.Value, len(crcAlgorithms))
		for index, algorithm := range crcAlgorithms {
			r.stored.CRCs[index] = checksum.Value{Algorithm: algorithm, Digest: r.hashes[index].Sum(nil)}
		}
	}
	return count, err
}

// findDigest returns nil if the part has no checksum of algorithm.
func (p *part) findDigest(algorithm checksum.Algorithm) []byte {
	for _, value := range p.CRCs {
		if value.Algorithm == algorithm {
			return value.Digest
		}
	}
	if p.Checksum.Algorithm == algorithm {
		return p.Checksum.Digest
	}
	return nil
}
