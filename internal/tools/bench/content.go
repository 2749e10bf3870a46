package bench

import (
	"bytes"
	"crypto/subtle"
	"math/rand/v2"
	"sync"
)

const (
	contentBlockBytes = 4096
	windowOffsetCount = 1 << 17
)

// getContentTables returns two tables of fixed pseudorandom bytes. Saved states depend on them.
var getContentTables = sync.OnceValue(func() *[2][windowOffsetCount + contentBlockBytes]byte {
	tables := new([2][windowOffsetCount + contentBlockBytes]byte)
	source := rand.NewChaCha8([32]byte{})
	for index := range tables {
		_, _ = source.Read(tables[index][:]) // ChaCha8.Read never fails.
	}
	return tables
})

// content is a byte range of the infinite stream that seed selects. Each block of a stream is the
// XOR of one window of each table, which is incompressible and is generated at the speed of a copy.
type content struct {
	seed           uint64
	offset, length int64
}

// takeBytes moves the first bytes of c into buffer and returns the filled part.
func (c *content) takeBytes(buffer []byte) []byte {
	tables := getContentTables()
	buffer = buffer[:min(int64(len(buffer)), c.length)]
	for remainder := buffer; len(remainder) > 0; {
		windows := rand.NewPCG(c.seed, uint64(c.offset/contentBlockBytes)).Uint64()
		first := tables[0][windows%windowOffsetCount:][c.offset%contentBlockBytes : contentBlockBytes]
		second := tables[1][windows>>32%windowOffsetCount:][c.offset%contentBlockBytes:]
		byteCount := subtle.XORBytes(remainder, first[:min(len(first), len(remainder))], second)
		remainder = remainder[byteCount:]
		c.offset, c.length = c.offset+int64(byteCount), c.length-int64(byteCount)
	}
	return buffer
}

// consumePrefix removes the first len(actual) bytes of c, and returns a wrong answer if they differ
// from actual.
func (c *content) consumePrefix(actual, scratch []byte) error {
	if int64(len(actual)) > c.length {
		return newWrongAnswer(wrongLength, "the body continues after offset=%d", c.offset+c.length)
	}
	for len(actual) > 0 {
		expected := c.takeBytes(scratch[:min(len(scratch), len(actual))])
		if !bytes.HasPrefix(actual, expected) {
			return newWrongAnswer(wrongBytes, "the body differs between offsets %d and %d", c.offset-int64(len(expected)), c.offset)
		}
		actual = actual[len(expected):]
	}
	return nil
}
